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

    /** More positions than are normally in flight, and few enough for the processor's cache. */
    private static final int MAX_SLOTS = 1 << 18;

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    private final @Nullable PendingOperation[] prefetched = new PendingOperation[RecordPrefetcher.GROUP_SIZE];
    private final short[] outcomes;
    private final long maxBytes;

    /** By the low bits of the position. An operation that a later one displaces moves to overflow. */
    private final @Nullable PendingOperation[] slots;

    private final Long2ObjectHashMap<PendingOperation> overflow = new Long2ObjectHashMap<>();
    private long floorPosition;
    private long headPosition;
    private int operationCount;

    /** The bytes of repeats, and of participants after the fourth. */
    private long extraBytes;

    private long evictionBytes;

    OperationTable(long startPosition, RelayLimits limits) {
        outcomes = new short[limits.windowPositions()];
        slots = new PendingOperation[Math.min(outcomes.length, MAX_SLOTS)];
        maxBytes = limits.operationBytes();
        evictionBytes = maxBytes;
        floorPosition = startPosition;
        headPosition = startPosition;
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
        while (headPosition < endPosition) {
            int index = (int) (headPosition + 1) & (outcomes.length - 1);
            int count = (int) Math.min(endPosition - headPosition, outcomes.length - index);
            Arrays.fill(outcomes, index, index + count, (short) Outcome.UNDECIDED);
            headPosition += count;
        }
    }

    /** Returns UNDECIDED also outside the window, and for an operation that committed as part of a range. */
    int findOutcome(long position) {
        return isInWindow(position) ? outcomes[(int) position & (outcomes.length - 1)] : Outcome.UNDECIDED;
    }

    void setOutcome(long position, int outcome) {
        if (isInWindow(position)) {
            outcomes[(int) position & (outcomes.length - 1)] = (short) outcome;
        }
    }

    @Nullable
    PendingOperation findOperation(long position) {
        PendingOperation operation = slots[getSlot(position)];
        if (operation != null && operation.position == position) {
            return operation;
        }
        return overflow.isEmpty() ? null : overflow.get(position);
    }

    /** Loads the operations at the first count positions into the processor's cache. */
    void prefetchOperations(long[] positions, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            prefetched[index] = slots[getSlot(positions[index])];
            sum += outcomes[(int) positions[index] & (outcomes.length - 1)];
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
        int slot = getSlot(operation.position);
        PendingOperation displaced = slots[slot];
        if (displaced != null) {
            overflow.put(displaced.position, displaced);
        }
        slots[slot] = operation;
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
        int slot = getSlot(operation.position);
        if (operation.equals(slots[slot])) {
            slots[slot] = null;
        } else {
            overflow.remove(operation.position);
        }
        operationCount--;
        extraBytes = Math.max(0, extraBytes - getExtraBytes(operation));
    }

    /** Returns a copy, in no particular order. */
    List<PendingOperation> listOperations() {
        var operations = new ArrayList<PendingOperation>(overflow.values());
        for (int slot = 0; slot < slots.length && operations.size() < operationCount; slot++) {
            PendingOperation operation = slots[slot];
            if (operation != null) {
                operations.add(operation);
            }
        }
        return operations;
    }

    /** Removes the operations outside the window that no chain names. */
    void evictExpired() {
        for (PendingOperation operation : listOperations()) {
            if (!isInWindow(operation.position) && operation.firstLink == null) {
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
