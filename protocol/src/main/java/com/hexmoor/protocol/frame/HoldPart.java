package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/** One account's net amount in the open hold at holdPosition: negative if it is held, and positive if it is incoming. */
public record HoldPart(long holdPosition, long untilMicros, long amount) {
    void encode(ByteWriter out) {
        out.writeVarint(holdPosition).writeLong(untilMicros).writeSignedVarint(amount);
    }

    static HoldPart decode(ByteReader in) {
        return new HoldPart(in.readVarint(), in.readLong(), in.readSignedVarint());
    }
}
