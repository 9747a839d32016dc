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
                : new Revoke(in.readVarint());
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

    record Revoke(long id) implements TokenCommand {
        @Override
        public TokenTable applyTo(TokenTable table) {
            return table.revokeToken(id);
        }

        @Override
        public void encode(ByteWriter out) {
            out.writeBoolean(false).writeVarint(id);
        }
    }
}
