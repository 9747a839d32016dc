package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * A request to post or void the hold that has the id idHigh, idLow and the position holdPosition on ledger.
 *
 * @param amount the part of a two-leg hold to post, or 0 for the whole hold
 */
public record ResolutionItem(int ledger, long holdPosition, long idHigh, long idLow, boolean isPost, long amount) {
    void encode(ByteWriter out) {
        out.writeVarint(ledger).writeVarint(holdPosition).writeLong(idHigh).writeLong(idLow);
        out.writeBoolean(isPost).writeVarint(amount);
    }

    static ResolutionItem decode(ByteReader in) {
        return new ResolutionItem(
                in.readVarintAsInt(), in.readVarint(), in.readLong(), in.readLong(), in.readBoolean(), in.readVarint());
    }
}
