package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/** Intervals that contain every id that a ledger claimed through position. */
public record IdCover(IdIntervals intervals, long position) {
    public static final IdCover EMPTY = new IdCover(IdIntervals.EMPTY, 0);

    public static IdCover decode(ByteReader in) {
        IdIntervals intervals = IdIntervals.decode(in);
        return new IdCover(intervals, in.readVarint());
    }

    public void encode(ByteWriter out) {
        intervals.encode(out);
        out.writeVarint(position);
    }
}
