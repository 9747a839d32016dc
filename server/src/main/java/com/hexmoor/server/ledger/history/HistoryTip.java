package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * The last record of a history, by its position and batch time, and the position through which no other follows. A
 * sibling seldom has a mark at a replica's cursor, so this is how it checks that both have executed the same log.
 */
public record HistoryTip(long position, long timeMillis, long endPosition) {
    /** The tip of a history that has no record, which every history continues. */
    public static final HistoryTip NONE = new HistoryTip(0, 0, 0);

    static final long UNKNOWN_TIME = 0;

    public static HistoryTip readTip(History history) {
        long position = Math.max(
                history.tail.blocks.getLastPosition(), history.tail.getWritten().writtenPosition());
        return position == 0
                ? NONE
                : new HistoryTip(position, readTime(history, position), Math.max(position, history.getEndPosition()));
    }

    private static long readTime(History history, long position) {
        SegmentPrefix deleted = history.store.deleted;
        if (position <= deleted.lastPosition()) {
            return position == deleted.lastPosition()
                    ? deleted.resolveTime(history.store.catalog).lastTimeMillis()
                    : UNKNOWN_TIME;
        }
        var record = new HistoryRecord();
        history.read(position, record);
        return record.timeMillis;
    }

    public boolean hasTime() {
        return timeMillis != UNKNOWN_TIME;
    }

    /** Returns whether the last record may be from a batch of batchTimeMillis, which is 0 if it is unknown. */
    public boolean matchesTime(long batchTimeMillis) {
        return timeMillis == UNKNOWN_TIME || batchTimeMillis == UNKNOWN_TIME || timeMillis == batchTimeMillis;
    }

    /**
     * Returns false if scanner ends before the tip. It moves the cursor, and blocks. It reads the archive only if endPosition
     * precedes the local records, so that the records after the tip are there too.
     */
    public boolean isContradictedBy(HistoryScanner scanner) {
        if (position == 0 || endPosition > scanner.getEndPosition()) {
            return false;
        }
        SegmentPrefix deleted = scanner.store.deleted;
        boolean coversDeletedEnd = position <= deleted.lastPosition() && deleted.lastPosition() <= endPosition;
        boolean hasRecord = coversDeletedEnd
                ? position == deleted.lastPosition()
                        && matchesTime(
                                deleted.resolveTime(scanner.store.catalog).lastTimeMillis())
                : scanner.seekPosition(position)
                        && scanner.record.position == position
                        && matchesTime(scanner.record.timeMillis);
        return !hasRecord || (scanner.seekPosition(position + 1) && scanner.record.position <= endPosition);
    }

    public ByteWriter encode(ByteWriter out) {
        return out.writeVarint(position).writeVarint(timeMillis).writeVarint(endPosition);
    }

    /** A request of an earlier release ends before the tip. */
    public static HistoryTip decode(ByteReader in) {
        return in.hasRemaining() ? new HistoryTip(in.readVarint(), in.readVarint(), in.readVarint()) : NONE;
    }
}
