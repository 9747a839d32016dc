package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.ledger.ids.ReadAheadChecks;
import com.hexmoor.server.scheduling.rules.IdKeys;
import java.util.ArrayDeque;
import java.util.Arrays;

/** Passes the ids of received slices to the index's {@link ReadAheadChecks} while those are enabled, on the node thread. */
public final class SliceIdSearch {
    private static final long MAX_RETAINED_BYTES = 16 << 10;

    private record WaitingSlice(ByteReader items, long startPosition) {}

    private final IdIndex index;
    private final ReadAheadChecks checks;
    private final History history;
    private final IdKeys idKeys;
    private final ArrayDeque<WaitingSlice> waitingSlices = new ArrayDeque<>();
    private final PlanInput input = new PlanInput();
    private final ByteReader payload = new ByteReader();
    private final Operation operation = new Operation();

    public SliceIdSearch(IdIndex index, History history) {
        this.index = index;
        this.history = history;
        checks = index.getReadAhead();
        idKeys = new IdKeys(index.getHasher());
    }

    /** items has the operations after startPosition. */
    public void addSlice(ByteReader items, long startPosition) {
        if (checks.isEnabled() && items.hasRemaining()) {
            waitingSlices.add(new WaitingSlice(
                    new ByteReader().wrap(items.getArray(), items.getOffset(), items.getRemaining()), startPosition));
        }
    }

    /** Starts the searches for which the index has capacity. */
    public void startSearches(long executedPosition) {
        while (!waitingSlices.isEmpty() && waitingSlices.element().startPosition < executedPosition) {
            waitingSlices.remove();
        }
        while (checks.hasCapacity(executedPosition) && !waitingSlices.isEmpty()) {
            searchSlice(waitingSlices.remove());
        }
    }

    /** Returns whether the slice that ends at endPosition must wait, at most until {@link #getTimeoutNanos}. */
    public boolean delaysSlice(long endPosition, long nowNanos) {
        return (checks.isSearchingThrough(endPosition)
                        || (!waitingSlices.isEmpty() && waitingSlices.element().startPosition < endPosition))
                && nowNanos < checks.getTimeoutNanos();
    }

    public long getTimeoutNanos() {
        return checks.getTimeoutNanos();
    }

    private void searchSlice(WaitingSlice slice) {
        byte[] bytes = slice.items.getArray();
        // An input from the history reserves no records.
        new SliceParser(slice.items, slice.startPosition, input.reset(bytes, true, 0), history)
                .parseBefore(Long.MAX_VALUE);
        for (int item = 0; item < input.count; item++) {
            int offset = input.payloadOffsets[item];
            int length = input.payloadLengths[item];
            long space = IdKeys.getSpace(
                    RecordPayload.decodeOperation(payload.wrap(bytes, offset, length), operation), operation);
            long high = IdKeys.getHigh(operation);
            long low = IdKeys.getLow(operation);
            index.startReadAhead(
                    new IdKey(idKeys.hashKey(space, high, low), space, high, low),
                    input.positions[item],
                    () -> Arrays.copyOfRange(bytes, offset, offset + length));
        }
        input.count = 0;
        input.releaseBytes();
        input.trimArrays(MAX_RETAINED_BYTES);
    }
}
