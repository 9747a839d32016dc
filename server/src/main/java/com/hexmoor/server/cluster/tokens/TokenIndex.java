package com.hexmoor.server.cluster.tokens;

import com.hexmoor.protocol.frame.TokenRole;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An immutable set of tokens. A change takes about the same time at any size.
 *
 * @param validByPrincipal by principal number, in id order
 * @param revokedTokens in the order of their revocation
 * @param validBytes the sum of {@link Token#countBytes} of the valid tokens
 * @param administratorCount the valid unscoped admin tokens without an expiry
 */
record TokenIndex(
        CopyOnWriteMap<Long, Token> byId,
        CopyOnWriteMap<String, Token> byHash,
        CopyOnWriteMap<Long, List<Token>> validByPrincipal,
        List<Token> revokedTokens,
        long validBytes,
        long administratorCount) {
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

    /** Returns the valid tokens in id order, and then revokedTokens. */
    List<Token> listTokens() {
        return Stream.concat(
                        byId.streamValues()
                                .filter(token -> !token.revoked())
                                .sorted(Comparator.comparingLong(Token::id)),
                        revokedTokens.stream())
                .toList();
    }

    TokenIndex addToken(Token token) {
        var owned = new ArrayList<>(getValidTokens(token.principalNumber()));
        owned.add(token);
        return new TokenIndex(
                byId.withValue(token.id(), token),
                byHash.withValue(token.hash(), token),
                validByPrincipal.withValue(token.principalNumber(), owned),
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
                        allRevoked,
                        validBytes - valid.countBytes(),
                        administratorCount - (isAdministrator(valid) ? 1 : 0))
                .evictExcess();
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
        return new TokenIndex(keptById, keptByHash, validByPrincipal, keptRevoked, validBytes, administratorCount);
    }

    private static boolean isAdministrator(Token token) {
        return token.expiresAtMillis() == Token.NO_EXPIRY
                && token.role() == TokenRole.ADMIN
                && token.scope().isUnrestricted();
    }
}
