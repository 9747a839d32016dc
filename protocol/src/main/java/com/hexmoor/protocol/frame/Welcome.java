package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;

/**
 * Accepts a connection, and describes its token. The gateway sends it again when the ledgers or gateways change.
 *
 * @param ledgers the ledger codes; all other frames name a ledger by its index in this list
 * @param gateways every gateway's binary port, as host:port
 */
public record Welcome(
        List<String> ledgers, String principal, TokenRole role, List<ScopeRange> scope, List<String> gateways) {
    public Welcome(List<String> ledgers, String principal, TokenRole role, List<ScopeRange> scope) {
        this(ledgers, principal, role, scope, List.of());
    }

    public void encode(ByteWriter out) {
        out.writeByte(FrameType.WELCOME);
        Lists.encode(ledgers, out, out::writeString);
        out.writeString(principal).writeByte(role.getWireValue());
        ScopeRange.encodeList(scope, out);
        Lists.encode(gateways, out, out::writeString);
    }

    /** Decodes the frame after its type byte. */
    public static Welcome decode(ByteReader in) {
        return new Welcome(
                Lists.decode(in, in::readString),
                in.readString(),
                TokenRole.decode(in),
                ScopeRange.decodeList(in),
                in.hasRemaining() ? Lists.decode(in, in::readString) : List.of());
    }
}
