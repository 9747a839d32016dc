package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The outcomes of a window of recent positions, and the operations that are undecided, whatever their age. */
final class OperationTable {
    /** An operation with four participants, and its arrays. */
    private static final int OPERATION_BYTES = 224;

    private static final int PARTICIPANT_BYTES = 20;
    private static final int REPEAT_BYTES = 32;

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    private final @Nullable PendingOperation[] prefetched = new PendingOperation[RecordPrefetcher.GROUP_SIZE];
    private final short[] outcomes;
    private final long maxBytes;

    /** The operations in the window, by the low bits of their positions. */
    private final @Nullable PendingOperation[] slots;

    /** The operations outside the window. */
    private final Long2ObjectHashMap<PendingOperation> expiredOperations = new Long2ObjectHashMap<>();

    private long floorPosition;
    private long headPosition;
    private int operationCount;

    /** slots has no operation at or below this position, which is at least floorPosition. */
    private long emptyThroughPosition;

    /** The bytes of repeats, and of participants after the fourth. */
    private long extraBytes;

    private long evictionBytes;
    private long evictedPosition;

    OperationTable(long startPosition, RelayLimits limits) {
        outcomes = new short[limits.windowPositions()];
        slots = new PendingOperation[outcomes.length];
        maxBytes = limits.operationBytes();
        evictionBytes = maxBytes;
        floorPosition = startPosition;
        headPosition = startPosition;
        emptyThroughPosition = startPosition;
    }

    int getOperationCount() {
        return operationCount;
    }

    boolean isInWindow(long position) {
        return position > floorPosition;
    }

    /** Extends the window through endPosition, with every new position undecided. */
    void advanceTo(long endPosition) {
        floorPosition = Math.max(floorPosition, endPosition - outcomes.length);
        while (emptyThroughPosition < floorPosition) {
            int slot = getSlot(++emptyThroughPosition);
            PendingOperation expired = slots[slot];
            if (expired != null) {
                expiredOperations.put(expired.position, expired);
                slots[slot] = null;
            }
        }
        while (headPosition < endPosition) {
            int index = (int) (headPosition + 1) & (outcomes.length - 1);
            int count = (int) Math.min(endPosition - headPosition, outcomes.length - index);
            Arrays.fill(outcomes, index, index + count, (short) Outcome.UNDECIDED);
            headPosition += count;
        }
    }

    /** Returns UNDECIDED also outside the window, and for an operation that committed as part of a range. */
    int findOutcome(long position) {
        return isInWindow(position) ? outcomes[getSlot(position)] : Outcome.UNDECIDED;
    }

    void setOutcome(long position, int outcome) {
        if (isInWindow(position)) {
            outcomes[getSlot(position)] = (short) outcome;
        }
    }

    @Nullable
    PendingOperation findOperation(long position) {
        return isInWindow(position) ? slots[getSlot(position)] : expiredOperations.get(position);
    }

    /** Loads the operations at the first count positions into the processor's cache. */
    void prefetchOperations(long[] positions, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            prefetched[index] = slots[getSlot(positions[index])];
            sum += outcomes[getSlot(positions[index])];
        }
        for (int index = 0; index < count; index++) {
            PendingOperation operation = prefetched[index];
            if (operation != null) {
                sum += operation.loadLines();
            }
        }
        prefetchSum += sum;
    }

    PendingOperation getOrCreateOperation(long position) {
        PendingOperation operation = findOperation(position);
        if (operation == null) {
            operation = new PendingOperation(position);
            addOperation(operation);
        }
        return operation;
    }

    void addOperation(PendingOperation operation) {
        if (isInWindow(operation.position)) {
            slots[getSlot(operation.position)] = operation;
            emptyThroughPosition = Math.min(emptyThroughPosition, operation.position - 1);
        } else {
            expiredOperations.put(operation.position, operation);
        }
        operationCount++;
        extraBytes += getExtraBytes(operation);
    }

    void addRepeat(PendingOperation original, long position, long originalTimeMillis) {
        if (original.repeats == null) {
            original.repeats = new LongArrayList();
        }
        original.repeats.addLong(position);
        original.repeats.addLong(originalTimeMillis);
        extraBytes += REPEAT_BYTES;
    }

    void removeOperation(PendingOperation operation) {
        if (isInWindow(operation.position)) {
            slots[getSlot(operation.position)] = null;
        } else {
            expiredOperations.remove(operation.position);
        }
        operationCount--;
        extraBytes = Math.max(0, extraBytes - getExtraBytes(operation));
    }

    /** Returns a copy, in no particular order. */
    List<PendingOperation> listOperations() {
        var operations = new ArrayList<PendingOperation>(expiredOperations.values());
        while (emptyThroughPosition < headPosition && slots[getSlot(emptyThroughPosition + 1)] == null) {
            emptyThroughPosition++;
        }
        for (long position = emptyThroughPosition + 1; operations.size() < operationCount; position++) {
            PendingOperation operation = slots[getSlot(position)];
            if (operation != null) {
                operations.add(operation);
            }
        }
        return operations;
    }

    List<PendingOperation> listExpiredOperations() {
        return new ArrayList<>(expiredOperations.values());
    }

    /** Returns a position above which the table has kept every undecided operation. */
    long getEvictedPosition() {
        return Math.max(floorPosition, evictedPosition);
    }

    /** Removes the operations outside the window that no chain names. */
    void evictExpired() {
        for (PendingOperation operation : listExpiredOperations()) {
            if (operation.firstLink == null) {
                removeOperation(operation);
            }
        }
    }

    /** Above the budget, removes the oldest operations that no chain names until half of the budget is free. */
    void evictIfFull() {
        if (getByteCount() <= evictionBytes) {
            return;
        }
        List<PendingOperation> operations = listOperations();
        operations.sort(Comparator.comparingLong(operation -> operation.position));
        for (int index = 0; index < operations.size() && getByteCount() > maxBytes / 2; index++) {
            PendingOperation operation = operations.get(index);
            removeOperation(operation);
            evictedPosition = Math.max(evictedPosition, operation.position);
            if (operation.firstLink != null) {
                operation.repeats = null;
                addOperation(operation);
            }
        }
        // The operations that chains name count toward the limit on links.
        evictionBytes = Math.max(maxBytes, getByteCount() + maxBytes / 2);
    }

    private long getByteCount() {
        return (long) operationCount * OPERATION_BYTES + extraBytes;
    }

    private static long getExtraBytes(PendingOperation operation) {
        long repeatCount = operation.repeats == null ? 0 : operation.repeats.size() / 2;
        return Math.max(0L, operation.ledgers.length - 4) * PARTICIPANT_BYTES + repeatCount * REPEAT_BYTES;
    }

    private int getSlot(long position) {
        return (int) position & (slots.length - 1);
    }
}
