package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * The last record of a history, by its position and batch time, and the position through which no other follows. A
 * sibling seldom has a mark at a replica's cursor, so this is how it checks that both have executed the same log.
 */
public record HistoryTip(long position, long timeMillis, long endPosition) {
    /** The tip of a history that has no local record, which every history continues. */
    public static final HistoryTip NONE = new HistoryTip(0, 0, 0);

    public static HistoryTip readTip(History history) {
        long position = Math.max(
                history.tail.blocks.getLastPosition(), history.tail.getWritten().writtenPosition());
        if (position <= history.getLocalPosition()) {
            return NONE;
        }
        var record = new HistoryRecord();
        history.read(position, record);
        return new HistoryTip(position, record.timeMillis, Math.max(position, history.getEndPosition()));
    }

    /** Returns false if the local records of scanner do not cover the tip. It moves the cursor, and blocks. */
    public boolean isContradictedBy(HistoryScanner scanner) {
        if (position <= scanner.getLocalPosition() || endPosition > scanner.getEndPosition()) {
            return false;
        }
        return !scanner.seekPosition(position)
                || scanner.record.position != position
                || scanner.record.timeMillis != timeMillis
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
