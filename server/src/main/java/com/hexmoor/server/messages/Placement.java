package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/** Where the log has a gateway's chunk. */
public record Placement(long sequenceNumber, long firstPosition, long timeMillis) {
    public void encode(ByteWriter out) {
        out.writeVarint(sequenceNumber).writeVarint(firstPosition).writeVarint(timeMillis);
    }

    public static Placement decode(ByteReader in) {
        return new Placement(in.readVarint(), in.readVarint(), in.readVarint());
    }
}
