package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CacheLines;
import com.hexmoor.server.storage.history.History;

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

        // A reader of this thread's own shares no cache line with another thread's.
        var in = new ByteReader().wrap(input.bytes, items.getOffset(), items.getRemaining());
        // Each item's offset depends on the one before, so the loop below would miss the cache once at a time.
        input.prefetchSum = CacheLines.load(input.bytes, in.getOffset(), in.getOffset() + in.getRemaining());
        long lastPosition = position;
        int itemOffset = in.getOffset();
        for (; in.hasRemaining(); itemOffset = in.getOffset()) {
            long positionDelta = in.readShortVarint();
            if (positionDelta == 0) {
                timeMillis = in.readVarint();
            } else if (lastPosition + positionDelta < limitPosition) {
                lastPosition += positionDelta;
                int length = Math.clamp(in.readShortVarint(), -1, Integer.MAX_VALUE);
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
}
