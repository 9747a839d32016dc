package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import java.util.List;

/**
 * Accepts a connection, and describes its token. The gateway sends it again when the ledgers or gateways change.
 *
 * @param ledgers the ledger codes; all other frames name a ledger by its index in this list
 * @param gateways every gateway's binary port, as host:port
 * @param clusterId empty from gateways of release 3.0.0 and earlier
 */
public record Welcome(
        List<String> ledgers,
        String principal,
        TokenRole role,
        List<ScopeRange> scope,
        List<String> gateways,
        String clusterId) {
    public Welcome(List<String> ledgers, String principal, TokenRole role, List<ScopeRange> scope) {
        this(ledgers, principal, role, scope, List.of(), "");
    }

    public void encode(ByteWriter out) {
        out.writeByte(FrameType.WELCOME);
        Lists.encode(ledgers, out, out::writeString);
        out.writeString(principal).writeByte(role.toReleasedRole().getWireValue());
        ScopeRange.encodeList(ScopeRange.expandLedgers(scope, ledgers.size()), out);
        Lists.encode(gateways, out, out::writeString);
        ScopeRange.encodeList(scope, out);
        out.writeByte(role.getWireValue()).writeString(clusterId);
    }

    /** Decodes the frame after its type byte. */
    public static Welcome decode(ByteReader in) {
        List<String> ledgers = Lists.decode(in, in::readString);
        String principal = in.readString();
        TokenRole role = TokenRole.decode(in);
        List<ScopeRange> expandedScope = ScopeRange.decodeList(in);
        List<String> gateways = in.hasRemaining() ? Lists.decode(in, in::readString) : List.of();
        List<ScopeRange> scope = in.hasRemaining() ? ScopeRange.decodeList(in) : expandedScope;
        TokenRole exactRole = in.hasRemaining() ? TokenRole.decode(in) : role;
        return new Welcome(ledgers, principal, exactRole, scope, gateways, in.hasRemaining() ? in.readString() : "");
    }
}
