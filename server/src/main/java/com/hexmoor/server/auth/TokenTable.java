package com.hexmoor.server.auth;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.TokenRole;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable version of the replicated tokens and principals. Revoked tokens stay in it, so that a late resend of
 * their creation cannot restore them.
 */
public final class TokenTable {
    public static final long SYSTEM_PRINCIPAL = 0;
    public static final long ADMIN_PRINCIPAL = 1;
    public static final long UNKNOWN_PRINCIPAL = -1;

    public static final TokenTable EMPTY = new TokenTable(List.of());

    private final List<Token> tokens;
    private final List<String> principalNames = new ArrayList<>(List.of("system", "admin"));
    private final Map<String, Token> tokensByHash = new HashMap<>();

    private final long version;

    private TokenTable(List<Token> tokens) {
        this.tokens = List.copyOf(tokens);
        version = tokens.size() + tokens.stream().filter(Token::revoked).count();
        for (Token token : tokens) {
            tokensByHash.put(token.hash(), token);
            if (token.principalNumber() == principalNames.size()) {
                principalNames.add(token.principal());
            }
        }
    }

    /** Returns every token in id order, including the revoked ones. */
    public List<Token> getTokens() {
        return tokens;
    }

    /** Returns the token whose secret has hash, or null if there is none or it is revoked. */
    public @Nullable Token findValidToken(String hash) {
        Token token = findByHash(hash);
        return token == null || token.revoked() ? null : token;
    }

    public @Nullable Token findById(long id) {
        return id >= 1 && id <= tokens.size() ? tokens.get((int) id - 1) : null;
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
        return version;
    }

    public @Nullable Token findByHash(String hash) {
        return tokensByHash.get(hash);
    }

    /** Returns the table with the new token, or this table if it already has hash. */
    TokenTable addToken(String hash, String principal, TokenRole role, Scope scope) {
        if (tokensByHash.containsKey(hash)) {
            return this;
        }
        long knownNumber = findPrincipalNumber(principal);
        long principalNumber = knownNumber == UNKNOWN_PRINCIPAL ? principalNames.size() : knownNumber;
        var changed = new ArrayList<>(tokens);
        changed.add(new Token(tokens.size() + 1L, hash, principal, principalNumber, role, scope, false));
        return new TokenTable(changed);
    }

    /** Returns the table with id revoked, or this table if id is unknown or already revoked. */
    TokenTable revokeToken(long id) {
        Token token = findById(id);
        if (token == null || token.revoked()) {
            return this;
        }
        var changed = new ArrayList<>(tokens);
        changed.set(
                (int) id - 1,
                new Token(
                        id,
                        token.hash(),
                        token.principal(),
                        token.principalNumber(),
                        token.role(),
                        token.scope(),
                        true));
        return new TokenTable(changed);
    }

    public void encode(ByteWriter out) {
        out.writeVarint(tokens.size());
        tokens.forEach(token -> token.encode(out));
    }

    public static TokenTable decode(ByteReader in) {
        var tokens = new ArrayList<Token>();
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            tokens.add(Token.decode(in));
        }
        return new TokenTable(tokens);
    }
}
