package com.hexmoor.server.cluster.tokens;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.TokenRole;

/** A change of the token table. Commands are idempotent, so a gateway resends them after a failover. */
public sealed interface TokenCommand {
    TokenTable applyTo(TokenTable table);

    void encode(ByteWriter out);

    static TokenCommand decode(ByteReader in) {
        int type = in.readByte();
        return switch (type) {
            case Create.TYPE ->
                new Create(
                        in.readString(),
                        in.readString(),
                        TokenRole.decode(in),
                        Scope.decode(in),
                        in.hasRemaining() ? in.readSignedVarint() : Token.NO_EXPIRY,
                        in.hasRemaining() ? Ancestors.decode(in) : Ancestors.NONE);
            case Revoke.TYPE ->
                new Revoke(
                        in.readVarint(),
                        in.hasRemaining() && in.readBoolean(),
                        in.hasRemaining() ? in.readVarint() : 0);
            case RevokeWithDescendants.TYPE -> new RevokeWithDescendants(in.readVarint());
            default -> throw new MalformedDataException("token command has the unknown type=" + type);
        };
    }

    /** Returns the creation of an approval key, which is 64 random hexadecimal digits. */
    static Create createApprovalKey(String key) {
        return new Create(key, "system", TokenRole.MONITOR, Scope.UNRESTRICTED);
    }

    record Create(String hash, String principal, TokenRole role, Scope scope, long expiresAtMillis, Ancestors ancestors)
            implements TokenCommand {
        private static final int TYPE = 1;

        public Create(String hash, String principal, TokenRole role, Scope scope, long expiresAtMillis) {
            this(hash, principal, role, scope, expiresAtMillis, Ancestors.NONE);
        }

        public Create(String hash, String principal, TokenRole role, Scope scope) {
            this(hash, principal, role, scope, Token.NO_EXPIRY);
        }

        @Override
        public TokenTable applyTo(TokenTable table) {
            return table.addToken(this);
        }

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(TYPE).writeString(hash).writeString(principal).writeByte(role.getWireValue());
            scope.encode(out);
            if (expiresAtMillis != Token.NO_EXPIRY || !ancestors.isEmpty()) {
                out.writeSignedVarint(expiresAtMillis);
            }
            if (!ancestors.isEmpty()) {
                ancestors.encode(out);
            }
        }
    }

    /**
     * The leader sets isEvictable for an admin token other than that of admin_token_hash. Earlier releases omit it, so a
     * configuredId other than 0, the id of that hash's token, also marks the tokens that they revoked.
     */
    record Revoke(long id, boolean isEvictable, long configuredId) implements TokenCommand {
        private static final int TYPE = 0;

        public Revoke(long id) {
            this(id, false, 0);
        }

        @Override
        public TokenTable applyTo(TokenTable table) {
            return table.revokeToken(this);
        }

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(TYPE).writeVarint(id).writeBoolean(isEvictable);
            if (configuredId != 0) {
                out.writeVarint(configuredId);
            }
        }
    }

    /** Revokes the member_admin token with id, which may be revoked or evicted already, and every token that was created through it. */
    record RevokeWithDescendants(long id) implements TokenCommand {
        private static final int TYPE = 2;

        @Override
        public TokenTable applyTo(TokenTable table) {
            return table.revokeWithDescendants(this);
        }

        @Override
        public void encode(ByteWriter out) {
            out.writeByte(TYPE).writeVarint(id);
        }
    }
}
