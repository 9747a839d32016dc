package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;

/**
 * Accepts a connection, and describes its token.
 *
 * @param ledgers the ledger codes; all other frames name a ledger by its index in this list
 */
public record Welcome(List<String> ledgers, String principal, TokenRole role, List<ScopeRange> scope) {
    public void encode(ByteWriter out) {
        out.writeByte(FrameType.WELCOME);
        Lists.encode(ledgers, out, out::writeString);
        out.writeString(principal).writeByte(role.getWireValue());
        ScopeRange.encodeList(scope, out);
    }

    /** Decodes the frame after its type byte. */
    public static Welcome decode(ByteReader in) {
        return new Welcome(
                Lists.decode(in, in::readString), in.readString(), TokenRole.decode(in), ScopeRange.decodeList(in));
    }
}
