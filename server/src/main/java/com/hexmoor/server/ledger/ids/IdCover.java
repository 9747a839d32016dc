package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/** Intervals that contain every id that a ledger claimed through position. */
public record IdCover(IdIntervals intervals, long position) {
    public static final long UNKNOWN_POSITION = -1;
    public static final IdCover EMPTY = new IdCover(IdIntervals.EMPTY, 0);

    /** A replica of an earlier release omits unordered ids and the position, which is then UNKNOWN_POSITION. */
    public static IdCover decode(ByteReader in) {
        IdIntervals intervals = IdIntervals.decode(in);
        return new IdCover(intervals, in.hasRemaining() ? in.readVarint() : UNKNOWN_POSITION);
    }

    public void encode(ByteWriter out) {
        intervals.encode(out);
        out.writeVarint(position);
    }
}
