package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CacheLines;
import com.hexmoor.server.storage.history.History;

/** Splits a slice into the operations of an input, and reserves their records in the history. */
public final class SliceParser {
    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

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

    /** Loads the items, for a worker whose core has not received them. */
    public void prefetchItems() {
        prefetchSum = CacheLines.load(input.bytes, items.getOffset(), items.getOffset() + items.getRemaining());
    }

    /** Adds the operations before limitPosition to the empty input. It may run on a worker. */
    public void parseBefore(long limitPosition) {

        // A reader of this thread's own shares no cache line with another thread's.
        var in = new ByteReader().wrap(input.bytes, items.getOffset(), items.getRemaining());
        long lastPosition = position;
        int itemOffset = in.getOffset();
        for (; in.hasRemaining(); itemOffset = in.getOffset()) {
            long positionDelta = readShortVarint(in);
            if (positionDelta == 0) {
                timeMillis = in.readVarint();
            } else if (lastPosition + positionDelta < limitPosition) {
                lastPosition += positionDelta;
                int length = Math.clamp(readShortVarint(in), -1, Integer.MAX_VALUE);
                int offset = in.skip(length);
                input.addOperation(
                        lastPosition,
                        timeMillis,
                        history.reserve(lastPosition, timeMillis, length),
                        Outcome.UNDECIDED,
                        offset,
                        length);
            } else {
                break;
            }
        }
        position = lastPosition;
        items.skip(itemOffset - items.getOffset());
    }

    /** Each item's offset depends on these values, so a predicted branch is faster than the reader's arithmetic. */
    private static long readShortVarint(ByteReader in) {
        int first = in.readByte();
        return first < 0x80 ? first : in.readVarint() << 7 | (first & 0x7F);
    }
}
