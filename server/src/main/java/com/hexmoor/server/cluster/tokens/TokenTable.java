package com.hexmoor.server.cluster.tokens;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable version of the replicated tokens and principals. The latest revoked tokens stay in it without their
 * scopes, so that a late resend of their creation cannot restore them.
 */
public final class TokenTable {
    public static final long SYSTEM_PRINCIPAL = 0;
    public static final long ADMIN_PRINCIPAL = 1;
    public static final long UNKNOWN_PRINCIPAL = -1;
    public static final int RETAINED_REVOCATION_COUNT = 1024;
    private static final List<String> FIRST_PRINCIPALS = List.of("system", "admin");
    public static final TokenTable EMPTY = new TokenTable(List.of(), FIRST_PRINCIPALS, 0, 0);

    /** In the order of their last change. */
    private final Map<Long, Token> tokensById = new LinkedHashMap<>();

    private final Map<String, Token> tokensByHash = new HashMap<>();
    private final List<String> principalNames;
    private final long creationCount;
    private final long revocationCount;
    private final List<Token> approvalKeys;

    private TokenTable(List<Token> tokens, List<String> principalNames, long creationCount, long revocationCount) {
        this.principalNames = List.copyOf(principalNames);
        this.creationCount = creationCount;
        this.revocationCount = revocationCount;
        long excessCount = tokens.stream().filter(TokenTable::isEvictable).count() - RETAINED_REVOCATION_COUNT;
        for (Token token : tokens) {
            if (!isEvictable(token) || excessCount-- <= 0) {
                tokensById.put(token.id(), token);
                tokensByHash.put(token.hash(), token);
            }
        }
        approvalKeys = tokens.stream()
                .filter(token -> token.isApprovalKey() && !token.revoked())
                .toList();
    }

    /** Returns the tokens in id order, including the retained revoked ones. */
    public List<Token> getTokens() {
        return tokensById.values().stream()
                .sorted(Comparator.comparingLong(Token::id))
                .toList();
    }

    /** Returns the token whose secret has hash, or null if there is none or it is revoked. */
    public @Nullable Token findValidToken(String hash) {
        Token token = findByHash(hash);
        return token == null || token.revoked() ? null : token;
    }

    public @Nullable Token findByHash(String hash) {
        return tokensByHash.get(hash);
    }

    public @Nullable Token findById(long id) {
        return tokensById.get(id);
    }

    public boolean isValid(long id) {
        Token token = findById(id);
        return token != null && !token.revoked();
    }

    /** Returns the valid approval keys, oldest first. There are several only if gateways created them concurrently. */
    public List<Token> getApprovalKeys() {
        return approvalKeys;
    }

    /** Returns whether id is unassigned in this version of the table, so that a later version may have it. */
    public boolean isUnassigned(long id) {
        return id > creationCount;
    }

    /** Returns whether a valid token without an expiry may administer tokens. */
    public boolean hasAdministrator() {
        return tokensById.values().stream()
                .anyMatch(token -> !token.revoked()
                        && token.expiresAtMillis() == Token.NO_EXPIRY
                        && token.role() == TokenRole.ADMIN
                        && token.scope().isUnrestricted());
    }

    /** Returns the encoded size of the valid tokens of one principal. */
    public int countBytes(long principalNumber) {
        var out = new ByteWriter();
        tokensById.values().stream()
                .filter(token -> !token.revoked() && token.principalNumber() == principalNumber)
                .forEach(token -> token.encode(out));
        return out.getLength();
    }

    /** Returns the name of principalNumber, or null if this version of the table does not have it. */
    public @Nullable String findPrincipalName(long principalNumber) {
        return principalNumber >= 0 && principalNumber < principalNames.size()
                ? principalNames.get((int) principalNumber)
                : null;
    }

    /** Returns the number of the principal with name, or {@link #UNKNOWN_PRINCIPAL}. */
    public long findPrincipalNumber(String name) {
        return principalNames.indexOf(name);
    }

    /** Returns the number of creations and revocations that the table reflects. */
    public long getVersion() {
        return creationCount + revocationCount;
    }

    public long getRevocationCount() {
        return revocationCount;
    }

    /** Returns the table with the new token, or this table if it already has that hash. */
    TokenTable addToken(TokenCommand.Create creation) {
        String hash = creation.hash();
        String principal = creation.principal();
        if (tokensByHash.containsKey(hash)) {
            return this;
        }
        var names = new ArrayList<>(principalNames);
        if (!names.contains(principal)) {
            names.add(principal);
        }
        var tokens = new ArrayList<>(tokensById.values());
        tokens.add(new Token(
                creationCount + 1,
                hash,
                principal,
                names.indexOf(principal),
                creation.role(),
                creation.scope(),
                false,
                creation.expiresAtMillis()));
        return new TokenTable(tokens, names, creationCount + 1, revocationCount);
    }

    /** Returns the table with id revoked, or this table if id is unknown or already revoked. */
    TokenTable revokeToken(long id, boolean isEvictable) {
        Token token = findById(id);
        if (token == null || token.revoked()) {
            return this;
        }
        var tokens = new ArrayList<>(tokensById.values());
        tokens.removeIf(other -> other.id() == id);
        tokens.add(createRevoked(token, isEvictable ? UNKNOWN_PRINCIPAL : token.principalNumber()));
        return new TokenTable(tokens, principalNames, creationCount, revocationCount + 1);
    }

    /** Returns the command with which a leader whose admin_token_hash is configuredHash starts its term, if it needs one. */
    public @Nullable TokenCommand findInitialCommand(String configuredHash) {
        Token configured = findByHash(configuredHash);
        if (configured == null) {
            return new TokenCommand.Create(configuredHash, "admin", TokenRole.ADMIN, Scope.UNRESTRICTED);
        }
        return tokensById.values().stream()
                .filter(token -> lacksEvictableMark(token, configured.id()))
                .findFirst()
                .map(token -> new TokenCommand.Revoke(token.id(), true, configured.id()))
                .orElse(null);
    }

    /** Returns the table in which every revoked token is evictable, except the first and that of configuredId. */
    TokenTable markEvictable(long configuredId) {
        List<Token> tokens = tokensById.values().stream()
                .map(token -> lacksEvictableMark(token, configuredId) ? createRevoked(token, UNKNOWN_PRINCIPAL) : token)
                .toList();
        return new TokenTable(tokens, principalNames, creationCount, revocationCount);
    }

    private static boolean lacksEvictableMark(Token token, long configuredId) {
        return token.revoked() && !isEvictable(token) && token.id() != 1 && token.id() != configuredId;
    }

    /** Returns the table without access to the ledger indexes from ledgerCount on. A token for only those is revoked. */
    public TokenTable retainLedgers(int ledgerCount) {
        var tokens = new ArrayList<Token>();
        long newRevocationCount = revocationCount;
        for (Token token : tokensById.values()) {
            var scope = new Scope(token.scope().ranges().stream()
                    .filter(range -> range.ledger() < ledgerCount || range.ledger() == ScopeRange.EVERY_LEDGER)
                    .toList());
            boolean losesAllAccess = scope.isUnrestricted() && !token.scope().isUnrestricted();
            newRevocationCount += losesAllAccess ? 1 : 0;
            tokens.add(new Token(
                    token.id(),
                    token.hash(),
                    token.principal(),
                    token.principalNumber(),
                    token.role(),
                    scope,
                    token.revoked() || losesAllAccess,
                    token.expiresAtMillis()));
        }
        return new TokenTable(tokens, principalNames, creationCount, newRevocationCount);
    }

    /** Returns the table with the same principals, and no valid token. */
    public TokenTable revokeAllTokens() {
        long validCount =
                tokensById.values().stream().filter(token -> !token.revoked()).count();
        List<Token> tokens = tokensById.values().stream()
                .map(token -> createRevoked(token, token.principalNumber()))
                .toList();
        return new TokenTable(tokens, principalNames, creationCount, revocationCount + validCount);
    }

    public ByteWriter encode(ByteWriter out) {
        out.writeVarint(tokensById.size());
        tokensById.values().forEach(token -> token.encode(out));
        out.writeVarint(principalNames.size());
        principalNames.forEach(out::writeString);
        return out.writeVarint(creationCount).writeVarint(revocationCount);
    }

    public static TokenTable decode(ByteReader in) {
        var tokens = new ArrayList<Token>();
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            Token token = Token.decode(in);
            tokens.add(token.revoked() ? createRevoked(token, token.principalNumber()) : token);
        }
        if (in.hasRemaining()) {
            return new TokenTable(
                    tokens,
                    Stream.generate(in::readString).limit(in.readCount()).toList(),
                    in.readVarint(),
                    in.readVarint());
        }
        // A snapshot of format version 1 ends here, and has every token ever created.
        List<String> names = Stream.concat(
                        FIRST_PRINCIPALS.stream(), tokens.stream().map(Token::principal))
                .distinct()
                .toList();
        return new TokenTable(
                tokens,
                names,
                tokens.size(),
                tokens.stream().filter(Token::revoked).count());
    }

    private static Token createRevoked(Token token, long principalNumber) {
        return new Token(
                token.id(),
                token.hash(),
                token.principal(),
                principalNumber,
                token.role(),
                Scope.UNRESTRICTED,
                true,
                Token.NO_EXPIRY);
    }

    /** A leader creates the token of admin_token_hash whenever the table lacks it, so any that may be one stays. */
    private static boolean isEvictable(Token token) {
        return token.revoked() && (token.principalNumber() != ADMIN_PRINCIPAL || token.role() != TokenRole.ADMIN);
    }
}
