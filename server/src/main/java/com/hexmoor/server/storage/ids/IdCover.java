package com.hexmoor.server.storage.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/** Intervals that contain every id that a ledger claimed through position. */
public record IdCover(IdIntervals intervals, long position) {
    public static final IdCover EMPTY = new IdCover(IdIntervals.EMPTY, 0);

    /** A replica of an earlier release sends no position, and reports the intervals' id count instead. */
    public static IdCover decode(ByteReader in) {
        IdIntervals intervals = IdIntervals.decode(in);
        return new IdCover(intervals, in.hasRemaining() ? in.readVarint() : intervals.getIdCount());
    }

    public void encode(ByteWriter out) {
        intervals.encode(out);
        out.writeVarint(position);
    }
}
