package com.hexmoor.server.cluster.tokens;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.TokenRole;

/**
 * An access token without its secret.
 *
 * @param id assigned from 1 in order of creation
 * @param hash the hex SHA-256 of the secret
 * @param principalNumber the number that stands for principal in records; UNKNOWN_PRINCIPAL in a revoked admin token that may
 *     leave the table
 */
public record Token(
        long id, String hash, String principal, long principalNumber, TokenRole role, Scope scope, boolean revoked) {
    /** Returns whether hash is a key of approvals. Such an entry has no secret, so no client can authenticate as it. */
    public boolean isApprovalKey() {
        return principalNumber == TokenTable.SYSTEM_PRINCIPAL && role == TokenRole.MONITOR;
    }

    public void encode(ByteWriter out) {
        out.writeVarint(id).writeString(hash).writeString(principal).writeVarint(principalNumber);
        out.writeByte(role.getWireValue());
        scope.encode(out);
        out.writeBoolean(revoked);
    }

    public static Token decode(ByteReader in) {
        return new Token(
                in.readVarint(),
                in.readString(),
                in.readString(),
                in.readVarint(),
                TokenRole.decode(in),
                Scope.decode(in),
                in.readBoolean());
    }
}
