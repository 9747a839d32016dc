package com.hexmoor.server.cluster.tokens;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.TokenRole;

/**
 * An access token without its secret.
 *
 * @param id assigned from 1 in order of creation
 * @param hash the hex SHA-256 of the secret
 * @param principalNumber the number that stands for principal in records; UNKNOWN_PRINCIPAL in a revoked admin token that may
 *     leave the table
 * @param expiresAtMillis from this time on gateways refuse the token, and then revoke it
 */
public record Token(
        long id,
        String hash,
        String principal,
        long principalNumber,
        TokenRole role,
        Scope scope,
        boolean revoked,
        long expiresAtMillis,
        Ancestors ancestors) {
    public static final long NO_EXPIRY = Reply.TokenInfo.NO_EXPIRY;
    private static final int REVOKED = 1;
    private static final int HAS_EXPIRY = 2;
    private static final long FIXED_BYTES = 170;

    public boolean isExpired(long nowMillis) {
        return nowMillis >= expiresAtMillis;
    }

    /** Returns whether hash is a key of approvals. Such an entry has no secret, so no client can authenticate as it. */
    public boolean isApprovalKey() {
        return principalNumber == TokenTable.SYSTEM_PRINCIPAL && role == TokenRole.MONITOR;
    }

    /** Returns what this token counts toward the table's limit. It bounds both its memory and its encoding. */
    public long countBytes() {
        return FIXED_BYTES + scope.countBytes() + ancestors.countBytes();
    }

    Token toRevoked(long newPrincipalNumber) {
        return new Token(
                id,
                hash,
                principal,
                newPrincipalNumber,
                role,
                Scope.UNRESTRICTED,
                true,
                NO_EXPIRY,
                ancestors.retainRoot());
    }

    /** Reads the encoding of formats 1 to 3. */
    static Token decode(ByteReader in) {
        long id = in.readVarint();
        String hash = in.readString();
        String principal = in.readString();
        long principalNumber = in.readVarint();
        TokenRole role = TokenRole.decode(in);
        Scope scope = Scope.decode(in);
        int flags = in.readByte();
        return new Token(
                id,
                hash,
                principal,
                principalNumber,
                role,
                scope,
                (flags & REVOKED) != 0,
                (flags & HAS_EXPIRY) == 0 ? NO_EXPIRY : in.readSignedVarint(),
                Ancestors.NONE);
    }
}
