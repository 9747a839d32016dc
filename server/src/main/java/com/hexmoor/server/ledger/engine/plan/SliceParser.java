package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.Varints;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.runtime.CacheLines;
import java.util.Objects;

/** Splits a slice into the operations of an input, and reserves their records in the history. */
public final class SliceParser {

    private final ByteReader items;
    private final PlanInput input;
    private final History history;
    private long position;
    private long timeMillis;

    public SliceParser(ByteReader items, long startPosition, PlanInput input, History history) {
        this.items = items;
        this.input = input;
        this.history = history;
        position = startPosition;
    }

    public boolean hasRemaining() {
        return items.hasRemaining();
    }

    /** Returns the position of the operation at which {@link #parseBefore} has stopped. */
    public long getNextPosition() {
        return position
                + new ByteReader()
                        .wrap(input.bytes, items.getOffset(), items.getRemaining())
                        .readVarint();
    }

    /** Adds the operations before limitPosition to the empty input. It may run on a worker. */
    public void parseBefore(long limitPosition) {

        byte[] bytes = input.bytes;
        int offset = items.getOffset();
        int limit = offset + items.getRemaining();
        // Each item's offset depends on the one before, so the loop below would miss the cache once at a time.
        input.prefetchSum = CacheLines.load(bytes, offset, limit);
        long lastPosition = position;
        while (offset < limit) {
            long positionDelta = Varints.decodeShort(bytes, offset);
            int valueOffset = Varints.findShortEnd(bytes, offset);
            if (positionDelta == 0) {
                timeMillis = Varints.decode(bytes, valueOffset);
                offset = Varints.findEnd(bytes, valueOffset);
            } else if (lastPosition + positionDelta < limitPosition) {
                lastPosition += positionDelta;
                int length = Math.toIntExact(Varints.decodeShort(bytes, valueOffset));
                int payloadOffset = Objects.checkFromIndexSize(Varints.findShortEnd(bytes, valueOffset), length, limit);
                input.addOperation(lastPosition, timeMillis, Outcome.UNDECIDED, payloadOffset, length);
                offset = payloadOffset + length;
            } else {
                break;
            }
        }
        position = lastPosition;
        items.skip(offset - items.getOffset());
        input.reserveRecords(history);
    }
}
