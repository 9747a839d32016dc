package com.hexmoor.server.auth;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.TokenRole;

/** A change of the token table. Commands are idempotent, so a gateway resends them after a failover. */
public sealed interface TokenCommand {
    TokenTable applyTo(TokenTable table);

    void encode(ByteWriter out);

    static TokenCommand decode(ByteReader in) {
        boolean isCreation = in.readBoolean();
        return isCreation
                ? new Create(in.readString(), in.readString(), TokenRole.decode(in), Scope.decode(in))
                : new Revoke(in.readVarint(), in.hasRemaining() && in.readBoolean());
    }

    record Create(String hash, String principal, TokenRole role, Scope scope) implements TokenCommand {
        @Override
        public TokenTable applyTo(TokenTable table) {
            return table.addToken(hash, principal, role, scope);
        }

        @Override
        public void encode(ByteWriter out) {
            out.writeBoolean(true).writeString(hash).writeString(principal).writeByte(role.getWireValue());
            scope.encode(out);
        }
    }

    /** The leader sets isEvictable for an admin token other than that of admin_token_hash. Earlier releases omit it. */
    record Revoke(long id, boolean isEvictable) implements TokenCommand {
        public Revoke(long id) {
            this(id, false);
        }

        @Override
        public TokenTable applyTo(TokenTable table) {
            return table.revokeToken(id, isEvictable);
        }

        @Override
        public void encode(ByteWriter out) {
            out.writeBoolean(false).writeVarint(id).writeBoolean(isEvictable);
        }
    }
}
