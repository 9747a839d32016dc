package com.hexmoor.server.cluster.tokens;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable version of the replicated tokens and principals. The latest revoked tokens stay in it without their scopes, so that a
 * late resend of their creation cannot restore them. A version shares its memory with the previous one, and remembers the latest commands.
 */
public final class TokenTable {
    public static final long SYSTEM_PRINCIPAL = 0;
    public static final long ADMIN_PRINCIPAL = 1;
    public static final long UNKNOWN_PRINCIPAL = -1;
    public static final int RETAINED_REVOCATION_COUNT = 1024;

    static final List<String> FIRST_PRINCIPALS = List.of("system", "admin");
    private static final int RETAINED_CHANGE_COUNT = 1024;
    private static final int RETAINED_SCOPE_BYTES = 256 << 10;

    /** More than the tokens that a log can create while its archive is unreachable. */
    private static final long LOST_ID_COUNT = 1_000_000_000;

    /** Two restores that create 1,000 tokens each share an id with a probability of 10^-10. Ids keep 18 digits for 50,000 restores. */
    private static final int RESTORE_OFFSET_BIT_COUNT = 44;

    public static final TokenTable EMPTY =
            create(new StoredTokens(0, 0, StoredTokens.NO_CHECKSUM, FIRST_PRINCIPALS, List.of()));

    private record Change(long previousChecksum, TokenCommand command) {
        int countRetainedBytes() {
            return command instanceof TokenCommand.Create creation
                    ? creation.scope().countBytes() + creation.ancestors().countBytes()
                    : 0;
        }
    }

    private final TokenIndex index;
    private final Principals principals;
    private final long creationCount;
    private final long revocationCount;
    private final long checksum;

    /** The oldest first. They are not encoded. */
    private final List<Change> changes;

    private final List<Token> approvalKeys;
    private volatile @Nullable ByteString encoding;

    private TokenTable(
            TokenIndex index,
            Principals principals,
            long creationCount,
            long revocationCount,
            long checksum,
            List<Change> changes) {
        this.index = index;
        this.principals = principals;
        this.creationCount = creationCount;
        this.revocationCount = revocationCount;
        this.checksum = checksum;
        this.changes = changes;
        approvalKeys = index.getValidTokens(SYSTEM_PRINCIPAL).stream()
                .filter(Token::isApprovalKey)
                .toList();
    }

    /** Returns the tokens in id order, including the retained revoked ones. */
    public List<Token> getTokens() {
        return index.byId()
                .streamValues()
                .sorted(Comparator.comparingLong(Token::id))
                .toList();
    }

    /** Returns the valid tokens whose ids exceed afterId, in id order. */
    public Stream<Token> streamValidTokens(long afterId) {
        return index.streamValidTokens(afterId);
    }

    /** Returns the valid tokens of one principal, in id order. */
    public List<Token> getValidTokens(long principalNumber) {
        return index.getValidTokens(principalNumber);
    }

    /** Returns the token whose secret has hash, or null if there is none or it is revoked. */
    public @Nullable Token findValidToken(String hash) {
        Token token = findByHash(hash);
        return token == null || token.revoked() ? null : token;
    }

    public @Nullable Token findByHash(String hash) {
        return index.byHash().get(hash);
    }

    public @Nullable Token findById(long id) {
        return index.byId().get(id);
    }

    public boolean isValid(long id) {
        Token token = findById(id);
        return token != null && !token.revoked();
    }

    /** Returns the valid tokens that name the member_admin token with id, which the table may have evicted, as an ancestor. */
    public List<Token> findDescendants(long id) {
        return streamPossibleDescendants(id)
                .filter(token -> token.ancestors().containsId(id))
                .toList();
    }

    /** Returns the ids of the roots whose valid descendants may have dropped the revoked token with id from their ancestors. */
    public List<Long> findUncertainRoots(long id) {
        return streamPossibleDescendants(id)
                .map(Token::ancestors)
                .filter(ancestors -> ancestors.mayHaveDropped(id))
                .map(Ancestors::getRootId)
                .distinct()
                .toList();
    }

    private Stream<Token> streamPossibleDescendants(long id) {
        Token ancestor = findById(id);
        return ancestor == null
                ? streamValidTokens(id)
                : getValidTokens(findPrincipalNumber(ancestor.principal())).stream();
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
        return index.administratorCount() > 0;
    }

    /** Returns the sum of {@link Token#countBytes} of the valid tokens. */
    public long getTokenBytes() {
        return index.validBytes();
    }

    /** Returns the encoded size of the names of all principals that have ever had a token. */
    public long getPrincipalBytes() {
        return principals.encodedNames().size();
    }

    /** Returns the name of principalNumber, or null if this version of the table does not have it. */
    public @Nullable String findPrincipalName(long principalNumber) {
        return principals.namesByNumber().get(principalNumber);
    }

    /** Returns the number of the principal with name, or {@link #UNKNOWN_PRINCIPAL}. */
    public long findPrincipalNumber(String name) {
        return principals.findNumber(name);
    }

    /** Returns the number of creations and revocations that the table reflects. */
    public long getVersion() {
        return creationCount + revocationCount;
    }

    public long getRevocationCount() {
        return revocationCount;
    }

    /** Returns a hash of the commands that led to this table. Unlike the version, it differs after a rollback and other commands. */
    public long getChecksum() {
        return checksum;
    }

    /** Returns the commands that turn the table with baseChecksum into this one, or null if that is no recent predecessor. */
    public @Nullable List<TokenCommand> findChangesSince(long baseChecksum) {
        if (baseChecksum == checksum) {
            return List.of();
        }
        for (int first = changes.size() - 1; first >= 0; first--) {
            if (changes.get(first).previousChecksum == baseChecksum) {
                return changes.subList(first, changes.size()).stream()
                        .map(Change::command)
                        .toList();
            }
        }
        return null;
    }

    /** Returns the table with the new token, or this table if it already has that hash. */
    TokenTable addToken(TokenCommand.Create creation) {
        if (findByHash(creation.hash()) != null) {
            return this;
        }
        Principals names = principals.addIfAbsent(creation.principal());
        long number = names.findNumber(creation.principal());
        var token = new Token(
                creationCount + 1,
                creation.hash(),
                creation.principal(),
                number,
                creation.role(),
                creation.scope(),
                false,
                creation.expiresAtMillis(),
                creation.ancestors());
        return createSuccessor(creation, index.addToken(token), names, creationCount + 1, revocationCount);
    }

    /** Returns the table after revocation, or this table if it changes nothing. */
    TokenTable revokeToken(TokenCommand.Revoke revocation) {
        Token token = findById(revocation.id());
        boolean isValid = token != null && !token.revoked();
        TokenIndex changed = index;
        if (token != null && isValid) {
            changed = index.revokeToken(
                    token, token.toRevoked(revocation.isEvictable() ? UNKNOWN_PRINCIPAL : token.principalNumber()));
        }
        long configuredId = revocation.configuredId();
        if (configuredId != 0) {
            changed = TokenIndex.copyOf(changed.listTokens().stream()
                    .map(other -> lacksEvictableMark(other, configuredId) ? other.toRevoked(UNKNOWN_PRINCIPAL) : other)
                    .toList());
        }
        return isValid || configuredId != 0
                ? createSuccessor(revocation, changed, principals, creationCount, revocationCount + (isValid ? 1 : 0))
                : this;
    }

    /** Returns the table after revocation, or this table if it changes nothing. */
    TokenTable revokeWithDescendants(TokenCommand.RevokeWithDescendants revocation) {
        List<Token> tokens = Stream.concat(
                        findDescendants(revocation.id()).stream(), Stream.ofNullable(findById(revocation.id())))
                .filter(token -> !token.revoked())
                .toList();
        TokenIndex changed = index;
        for (Token token : tokens) {
            changed = changed.revokeToken(token, token.toRevoked(token.principalNumber()));
        }
        return tokens.isEmpty()
                ? this
                : createSuccessor(revocation, changed, principals, creationCount, revocationCount + tokens.size());
    }

    /** Returns the command with which a leader whose admin_token_hash is configuredHash starts its term, if it needs one. */
    public @Nullable TokenCommand findInitialCommand(String configuredHash) {
        Token configured = findByHash(configuredHash);
        if (configured == null) {
            return new TokenCommand.Create(configuredHash, "admin", TokenRole.ADMIN, Scope.UNRESTRICTED);
        }
        return index.revokedTokens().stream()
                .filter(token -> lacksEvictableMark(token, configured.id()))
                .findFirst()
                .map(token -> new TokenCommand.Revoke(token.id(), true, configured.id()))
                .orElse(null);
    }

    /** Returns the table without access to the ledger indexes from ledgerCount on. A token for only those is revoked. */
    public TokenTable retainLedgers(int ledgerCount) {
        return replaceTokens(token -> {
            var scope = new Scope(token.scope().ranges().stream()
                    .filter(range -> range.ledger() < ledgerCount || range.ledger() == ScopeRange.EVERY_LEDGER)
                    .toList());
            return scope.isUnrestricted() && !token.scope().isUnrestricted()
                    ? token.toRevoked(token.principalNumber())
                    : new Token(
                            token.id(),
                            token.hash(),
                            token.principal(),
                            token.principalNumber(),
                            token.role(),
                            scope,
                            token.revoked(),
                            token.expiresAtMillis(),
                            token.ancestors());
        });
    }

    /**
     * Returns the table for a restored log, whose new tokens get no id that the old log may have assigned after this version. The random
     * half of clusterId, that of the new cluster, separates those ids from the ones of other restores of the same source.
     */
    public TokenTable skipLostIds(UUID clusterId) {
        long offset = new SplittableRandom(clusterId.getMostSignificantBits()).nextLong(1L << RESTORE_OFFSET_BIT_COUNT);
        return create(
                index, principals, creationCount + LOST_ID_COUNT + offset, revocationCount, StoredTokens.NO_CHECKSUM);
    }

    /** Returns the table with the same principals, and no valid token. */
    public TokenTable revokeAllTokens() {
        return replaceTokens(token -> token.toRevoked(token.principalNumber()));
    }

    /** Returns the encoding, which is computed once. */
    public ByteString toBytes() {
        ByteString bytes = encoding;
        if (bytes == null) {
            bytes = StoredTokens.encode(creationCount, revocationCount, checksum, principals, index);
            encoding = bytes;
        }
        return bytes;
    }

    public ByteWriter encode(ByteWriter out) {
        return StoredTokens.appendBytes(toBytes(), out);
    }

    public static TokenTable decode(ByteReader in) {
        return create(StoredTokens.decode(in));
    }

    /** Returns {@link #getVersion} of an encoded table, without building it. */
    public static long decodeVersion(ByteReader in) {
        return StoredTokens.decodeVersion(in);
    }

    private static TokenTable create(StoredTokens stored) {
        return create(
                TokenIndex.copyOf(stored.tokens()),
                Principals.copyOf(stored.principalNames()),
                stored.creationCount(),
                stored.revocationCount(),
                stored.checksum());
    }

    private static TokenTable create(
            TokenIndex index, Principals principals, long creationCount, long revocationCount, long storedChecksum) {
        long checksum = storedChecksum != StoredTokens.NO_CHECKSUM
                ? storedChecksum
                : computeChecksum(StoredTokens.encode(creationCount, revocationCount, storedChecksum, principals, index)
                        .toByteArray());
        return new TokenTable(index, principals, creationCount, revocationCount, checksum, List.of());
    }

    private TokenTable createSuccessor(
            TokenCommand command,
            TokenIndex newIndex,
            Principals names,
            long newCreationCount,
            long newRevocationCount) {
        var input = new ByteWriter().writeLong(checksum);
        command.encode(input);
        return new TokenTable(
                newIndex,
                names,
                newCreationCount,
                newRevocationCount,
                computeChecksum(input.toByteArray()),
                appendChange(new Change(checksum, command)));
    }

    /** A retained creation keeps its scope and ancestors after the token's revocation, so their bytes are limited too. */
    private List<Change> appendChange(Change change) {
        int firstIndex = changes.size();
        long scopeBytes = change.countRetainedBytes();
        while (firstIndex > 0 && changes.size() - firstIndex + 1 < RETAINED_CHANGE_COUNT) {
            scopeBytes += changes.get(firstIndex - 1).countRetainedBytes();
            if (scopeBytes > RETAINED_SCOPE_BYTES) {
                break;
            }
            firstIndex--;
        }
        var retained = new ArrayList<>(changes.subList(firstIndex, changes.size()));
        retained.add(change);
        return retained;
    }

    private TokenTable replaceTokens(UnaryOperator<Token> replacement) {
        List<Token> tokens = index.listTokens();
        List<Token> replaced = Stream.concat(
                        index.revokedTokens().stream(), tokens.stream().filter(token -> !token.revoked()))
                .map(replacement)
                .toList();
        long newlyRevokedCount = replaced.stream().filter(Token::revoked).count()
                - index.revokedTokens().size();
        return replaced.stream().allMatch(token -> token.equals(findById(token.id())))
                ? this
                : create(
                        TokenIndex.copyOf(replaced),
                        principals,
                        creationCount,
                        revocationCount + newlyRevokedCount,
                        StoredTokens.NO_CHECKSUM);
    }

    /** The first token and that of configuredId are never evicted. */
    private static boolean lacksEvictableMark(Token token, long configuredId) {
        return token.revoked() && !TokenIndex.isEvictable(token) && token.id() != 1 && token.id() != configuredId;
    }

    private static long computeChecksum(byte[] input) {
        return ByteBuffer.wrap(TokenSecrets.computeSha256(input)).getLong() | 1;
    }
}
