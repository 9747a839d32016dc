package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.LogCursor;

/** The end of a batch, with the log's checksum there. */
public record LegacyCursor(long position, long checksum) {
    static LegacyCursor decode(ByteReader in) {
        return new LegacyCursor(in.readVarint(), in.readLong());
    }

    public LogCursor toLogCursor() {
        return new LogCursor(position, checksum);
    }
}
