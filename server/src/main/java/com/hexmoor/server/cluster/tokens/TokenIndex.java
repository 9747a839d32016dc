package com.hexmoor.server.cluster.tokens;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.TokenRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * An immutable set of tokens. A change takes about the same time at any size.
 *
 * @param validByPrincipal by principal number, in id order
 * @param pages by id / PAGE_ID_COUNT, the encoding of those valid tokens. Encoding 30,000 at once would stall a leader for 50 ms.
 * @param revokedTokens in the order of their revocation
 * @param validBytes the sum of {@link Token#countBytes} of the valid tokens
 * @param administratorCount the valid unscoped admin tokens without an expiry
 */
record TokenIndex(
        CopyOnWriteMap<Long, Token> byId,
        CopyOnWriteMap<String, Token> byHash,
        CopyOnWriteMap<Long, List<Token>> validByPrincipal,
        CopyOnWriteMap<Long, Page> pages,
        List<Token> revokedTokens,
        long validBytes,
        long administratorCount) {
    private static final int PAGE_ID_COUNT = 32;

    /** The valid tokens of one range of ids. */
    record Page(long number, int tokenCount, ByteString encoding) {
        static Page create(List<Token> tokens) {
            var out = new ByteWriter();
            tokens.forEach(token -> StoredTokens.encodeToken(token, token.principalNumber(), out));
            return new Page(
                    tokens.getFirst().id() / PAGE_ID_COUNT,
                    tokens.size(),
                    ByteString.copyFrom(out.getArray(), 0, out.getLength()));
        }
    }

    /** The revoked ones among tokens are in the order of their revocation. */
    static TokenIndex copyOf(List<Token> tokens) {
        List<Token> valid = tokens.stream()
                .filter(token -> !token.revoked())
                .sorted(Comparator.comparingLong(Token::id))
                .toList();
        return new TokenIndex(
                        CopyOnWriteMap.copyOf(tokens.stream().collect(Collectors.toMap(Token::id, token -> token))),
                        CopyOnWriteMap.copyOf(tokens.stream().collect(Collectors.toMap(Token::hash, token -> token))),
                        CopyOnWriteMap.copyOf(valid.stream().collect(Collectors.groupingBy(Token::principalNumber))),
                        CopyOnWriteMap.copyOf(valid.stream()
                                .collect(Collectors.groupingBy(
                                        token -> token.id() / PAGE_ID_COUNT,
                                        Collectors.collectingAndThen(Collectors.toList(), Page::create)))),
                        tokens.stream().filter(Token::revoked).toList(),
                        valid.stream().mapToLong(Token::countBytes).sum(),
                        valid.stream().filter(TokenIndex::isAdministrator).count())
                .evictExcess();
    }

    /** A leader creates the token of admin_token_hash whenever the table lacks it, so any that may be one stays. */
    static boolean isEvictable(Token token) {
        return token.revoked()
                && (token.principalNumber() != TokenTable.ADMIN_PRINCIPAL || token.role() != TokenRole.ADMIN);
    }

    List<Token> getValidTokens(long principalNumber) {
        return Collections.unmodifiableList(
                Objects.requireNonNullElse(validByPrincipal.get(principalNumber), List.of()));
    }

    /** Returns the valid tokens whose ids exceed afterId, in id order. It sorts only the pages. */
    Stream<Token> streamValidTokens(long afterId) {
        return pages.streamValues()
                .mapToLong(Page::number)
                .filter(number -> number >= afterId / PAGE_ID_COUNT)
                .sorted()
                .flatMap(number -> LongStream.range(number * PAGE_ID_COUNT, (number + 1) * PAGE_ID_COUNT))
                .boxed()
                .flatMap(id -> Stream.ofNullable(byId.get(id)))
                .filter(token -> !token.revoked() && token.id() > afterId);
    }

    /** Returns the valid tokens in id order, and then revokedTokens. */
    List<Token> listTokens() {
        return Stream.concat(streamValidTokens(0), revokedTokens.stream()).toList();
    }

    TokenIndex addToken(Token token) {
        var owned = new ArrayList<>(getValidTokens(token.principalNumber()));
        owned.add(token);
        return new TokenIndex(
                byId.withValue(token.id(), token),
                byHash.withValue(token.hash(), token),
                validByPrincipal.withValue(token.principalNumber(), owned),
                replacePage(token),
                revokedTokens,
                validBytes + token.countBytes(),
                administratorCount + (isAdministrator(token) ? 1 : 0));
    }

    /** Replaces valid with revoked, which has the same id and hash. */
    TokenIndex revokeToken(Token valid, Token revoked) {
        var owned = new ArrayList<>(getValidTokens(valid.principalNumber()));
        owned.removeIf(token -> token.id() == valid.id());
        var allRevoked = new ArrayList<>(revokedTokens);
        allRevoked.add(revoked);
        return new TokenIndex(
                        byId.withValue(valid.id(), revoked),
                        byHash.withValue(valid.hash(), revoked),
                        validByPrincipal.withValue(valid.principalNumber(), owned.isEmpty() ? null : owned),
                        replacePage(revoked),
                        allRevoked,
                        validBytes - valid.countBytes(),
                        administratorCount - (isAdministrator(valid) ? 1 : 0))
                .evictExcess();
    }

    /** Returns the pages after changed has been added or has replaced the token with its id. */
    private CopyOnWriteMap<Long, Page> replacePage(Token changed) {
        long number = changed.id() / PAGE_ID_COUNT;
        List<Token> valid = LongStream.range(number * PAGE_ID_COUNT, (number + 1) * PAGE_ID_COUNT)
                .boxed()
                .flatMap(id -> Stream.ofNullable(id == changed.id() ? changed : byId.get(id)))
                .filter(token -> !token.revoked())
                .toList();
        return pages.withValue(number, valid.isEmpty() ? null : Page.create(valid));
    }

    private TokenIndex evictExcess() {
        long excessCount =
                revokedTokens.stream().filter(TokenIndex::isEvictable).count() - TokenTable.RETAINED_REVOCATION_COUNT;
        CopyOnWriteMap<Long, Token> keptById = byId;
        CopyOnWriteMap<String, Token> keptByHash = byHash;
        var keptRevoked = new ArrayList<Token>();
        for (Token token : revokedTokens) {
            if (isEvictable(token) && excessCount-- > 0) {
                keptById = keptById.withValue(token.id(), null);
                keptByHash = keptByHash.withValue(token.hash(), null);
            } else {
                keptRevoked.add(token);
            }
        }
        return new TokenIndex(
                keptById, keptByHash, validByPrincipal, pages, keptRevoked, validBytes, administratorCount);
    }

    private static boolean isAdministrator(Token token) {
        return token.expiresAtMillis() == Token.NO_EXPIRY
                && token.role() == TokenRole.ADMIN
                && token.scope().isUnrestricted();
    }
}
