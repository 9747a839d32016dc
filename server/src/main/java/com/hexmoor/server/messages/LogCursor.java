package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * The end of a batch. The checksum chain covers every earlier batch and the log's random epoch, so equal cursors mean
 * equal log prefixes.
 */
public record LogCursor(long position, long checksum) {
    /** The empty log; the first operation has position 1. */
    public static final LogCursor START = new LogCursor(0, 0);

    public void encode(ByteWriter out) {
        out.writeVarint(position).writeLong(checksum);
    }

    public static LogCursor decode(ByteReader in) {
        return new LogCursor(in.readVarint(), in.readLong());
    }
}
