package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.HoldState;
import java.util.List;

/**
 * A committed hold and its state.
 *
 * @param legs the legs that the token may see
 * @param resolutionPosition 0 while the state is HELD
 * @param partialAmount the amount of a partial post, otherwise 0
 */
public record HoldDetails(
        long idHigh,
        long idLow,
        String principal,
        String resolver,
        long untilMicros,
        List<Terms.NetAmount> legs,
        HoldState state,
        long resolutionPosition,
        long partialAmount) {
    void encode(ByteWriter out) {
        out.writeLong(idHigh)
                .writeLong(idLow)
                .writeString(principal)
                .writeString(resolver)
                .writeLong(untilMicros);
        Lists.encode(
                legs,
                out,
                leg -> out.writeVarint(leg.ledger()).writeVarint(leg.account()).writeSignedVarint(leg.amount()));
        out.writeByte(state.getWireValue()).writeVarint(resolutionPosition).writeVarint(partialAmount);
    }

    static HoldDetails decode(ByteReader in) {
        return new HoldDetails(
                in.readLong(),
                in.readLong(),
                in.readString(),
                in.readString(),
                in.readLong(),
                Lists.decode(
                        in, () -> new Terms.NetAmount(in.readVarintAsInt(), in.readVarint(), in.readSignedVarint())),
                HoldState.decode(in),
                in.readVarint(),
                in.readVarint());
    }
}
