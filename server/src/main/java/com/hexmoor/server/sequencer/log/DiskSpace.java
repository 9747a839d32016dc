package com.hexmoor.server.sequencer.log;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;

/** How much room a sequencer's disk has. */
public enum DiskSpace {
    SUFFICIENT,
    /** No new chunks should be admitted, but entries that are already in the log are still written. */
    LOW,
    /** The leader sends no entries to this node. */
    EXHAUSTED;

    public void encode(ByteWriter out) {
        out.writeByte(
                switch (this) {
                    case SUFFICIENT -> 0;
                    case LOW -> 1;
                    case EXHAUSTED -> 2;
                });
    }

    public static DiskSpace decode(ByteReader in) {
        int value = in.readByte();
        return switch (value) {
            case 0 -> SUFFICIENT;
            case 1 -> LOW;
            case 2 -> EXHAUSTED;
            default -> throw new MalformedDataException("unknown diskSpace=" + value);
        };
    }
}
