package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * The last record of a history, by its position and batch time, and the position through which no other follows. A
 * sibling seldom has a mark at a replica's cursor, so this is how it checks that both have executed the same log.
 */
public record HistoryTip(long position, long timeMillis, long endPosition) {
    /** The tip of a history that has no record, which every history continues. */
    public static final HistoryTip NONE = new HistoryTip(0, 0, 0);

    private static final long UNKNOWN_TIME = 0;

    public static HistoryTip readTip(History history) {
        long position = Math.max(
                history.tail.blocks.getLastPosition(), history.tail.getWritten().writtenPosition());
        return position == 0
                ? NONE
                : new HistoryTip(position, readTime(history, position), Math.max(position, history.getEndPosition()));
    }

    /** If the last record is only in the archive, its time is in the catalog, unless that cache is lost. */
    private static long readTime(History history, long position) {
        SegmentPrefix deleted = history.store.deleted;
        if (position <= deleted.lastPosition()) {
            SegmentRange entry = history.store.catalog.findRange(deleted.segmentCount() - 1);
            SegmentRange range = entry == null ? history.store.catalog.findHint(deleted.segmentCount() - 1) : entry;
            return range != null && range.lastPosition() == position ? range.lastTimeMillis() : UNKNOWN_TIME;
        }
        var record = new HistoryRecord();
        history.read(position, record);
        return record.timeMillis;
    }

    /** Returns whether the last record may be from a batch of batchTimeMillis, which is 0 if it is unknown. */
    public boolean matchesTime(long batchTimeMillis) {
        return timeMillis == UNKNOWN_TIME || batchTimeMillis == UNKNOWN_TIME || timeMillis == batchTimeMillis;
    }

    /** Returns false if the local records of scanner do not cover the tip. It moves the cursor, and blocks. */
    public boolean isContradictedBy(HistoryScanner scanner) {
        if (position <= scanner.getLocalPosition() || endPosition > scanner.getEndPosition()) {
            return false;
        }
        return !scanner.seekPosition(position)
                || scanner.record.position != position
                || !matchesTime(scanner.record.timeMillis)
                || (scanner.next() && scanner.record.position <= endPosition);
    }

    public ByteWriter encode(ByteWriter out) {
        return out.writeVarint(position).writeVarint(timeMillis).writeVarint(endPosition);
    }

    /** A request of an earlier release ends before the tip. */
    public static HistoryTip decode(ByteReader in) {
        return in.hasRemaining() ? new HistoryTip(in.readVarint(), in.readVarint(), in.readVarint()) : NONE;
    }
}
