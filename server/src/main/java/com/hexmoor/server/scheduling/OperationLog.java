package com.hexmoor.server.scheduling;

import static com.hexmoor.server.scheduling.IdAllocator.NONE;

import java.util.Arrays;

/**
 * The undecided operations in order of creation, in flat arrays with a chained hash index by position. Removing an
 * operation only clears its position, and a full log is compacted, so all memory is written sequentially. An index is
 * valid until the next append of an operation or {@link #compactIfSparse}.
 *
 * <p>A search first tries the last operation found and its successor. Operations are hashed in bulk, when that fails.
 */
final class OperationLog {
    /** Marks an item among the checks whose amount packs further participants. It has no handle. */
    static final int PARTICIPANTS_RANK = 0xFF;

    // An operation's fields.
    private static final int POSITION = 0;

    /** The index of its first check in the high half, and the next index in its bucket in the low half. */
    private static final int LINKS = 1;

    /** Its shape in the high half, and its decision's id in the low half. */
    private static final int STATE = 2;

    private static final int REPAIR_NANOS = 3;
    private static final int PARTICIPANTS = 4;
    private static final int HISTORY_SLOT = 5;
    private static final int STRIDE = 6;

    private static final int MIN_CAPACITY = 16;
    private static final int MIN_SPARSE_COUNT = 256;

    private long[] operations = new long[MIN_CAPACITY * STRIDE];
    private int[] buckets = new int[2 * MIN_CAPACITY];

    /** The operations' passed checks in the same order, each as its amount and then (handle << 8 | rank). */
    private long[] checks = new long[2 * MIN_CAPACITY];

    private int[] prefetchIndexes = {};

    // Index NONE is never used.
    private int firstIndex = 1;
    private int limitIndex = 1;
    private int checkCount;
    private int liveCheckCount;
    private int operationCount;
    private int firstUnhashedIndex = 1;
    private int lastFoundIndex = NONE;
    private long lastPosition;

    /** Returns the position of the operation that was appended last, which may have been removed. */
    long getLastPosition() {
        return lastPosition;
    }

    int getOperationCount() {
        return operationCount;
    }

    /** Returns the number of checks of the operations that are not removed. */
    int getLiveCheckCount() {
        return liveCheckCount;
    }

    int getLimitIndex() {
        return limitIndex;
    }

    /** Returns the index of the oldest operation, or NONE. */
    int findOldest() {
        int index = operationCount == 0 ? NONE : findNewer(firstIndex - 1);
        firstIndex = index == NONE ? limitIndex : index;
        return index;
    }

    /** Returns the index of the first operation after index, or NONE. */
    int findNewer(int index) {
        for (int newer = index + 1; newer < limitIndex; newer++) {
            if (getPosition(newer) != 0) {
                return newer;
            }
        }
        return NONE;
    }

    /** Returns the index of the operation at position, or NONE. */
    int findOperation(long position) {
        if (position == 0 || operationCount == 0) {
            return NONE;
        }
        if (hasOperationAt(lastFoundIndex + 1, position)) {
            return ++lastFoundIndex;
        }
        return hasOperationAt(lastFoundIndex, position) ? lastFoundIndex : findByHash(position);
    }

    /**
     * Loads the operations at the first count positions, and their checks. Each step of a search depends on the one before,
     * so each has a loop in which the cache misses overlap. The caller must consume the result.
     */
    long prefetchOperations(long[] positions, int count) {
        hashNewOperations();
        if (prefetchIndexes.length < count) {
            prefetchIndexes = new int[positions.length];
        }
        int[] indexes = prefetchIndexes;
        for (int item = 0; item < count; item++) {
            indexes[item] = buckets[getBucket(positions[item])];
        }
        long sum = 0;
        for (int item = 0; item < count; item++) {
            sum += getPosition(indexes[item]) + getCheckLimit(indexes[item]);
        }
        for (int item = 0; item < count; item++) {
            int offset = Math.min(2 * getFirstCheck(indexes[item]), checks.length - 4);
            sum += checks[offset] + checks[offset + 3];
        }
        return sum;
    }

    /** Returns the decision's id of the operation that {@link #prefetchOperations} has loaded for item, or NONE. */
    int getPrefetchedDecisionId(int item) {
        return getPosition(prefetchIndexes[item]) == 0 ? NONE : getDecisionId(prefetchIndexes[item]);
    }

    private void hashNewOperations() {
        for (; firstUnhashedIndex < limitIndex; firstUnhashedIndex++) {
            addToBucket(firstUnhashedIndex);
        }
    }

    private int findByHash(long position) {
        hashNewOperations();
        int index = buckets[getBucket(position)];
        while (index != NONE && getPosition(index) != position) {
            index = (int) operations[index * STRIDE + LINKS];
        }
        lastFoundIndex = index == NONE ? lastFoundIndex : index;
        return index;
    }

    /** Returns the index of a new operation that has a decision. */
    int appendDecision(long position, int decisionId) {
        return appendOperation(position, decisionId);
    }

    private int appendOperation(long position, long state) {
        if (limitIndex * STRIDE == operations.length) {
            compactOperations();
        }
        int index = limitIndex++;
        int offset = index * STRIDE;
        operations[offset + POSITION] = position;
        operations[offset + STATE] = state;
        operations[offset + LINKS] = (long) checkCount << 32;
        operationCount++;
        lastPosition = position;
        return index;
    }

    /** Appends an operation that has no decision, with what one would need. */
    void appendPassed(long position, long repairNanos, long packedParticipants, int shape, long historySlot) {
        int offset = appendOperation(position, (long) shape << 32) * STRIDE;
        operations[offset + PARTICIPANTS] = packedParticipants;

        operations[offset + REPAIR_NANOS] = repairNanos;
        operations[offset + HISTORY_SLOT] = historySlot;
    }

    boolean hasOperationAt(int index, long position) {
        return index < limitIndex && getPosition(index) == position;
    }

    /** Compacts while that is cheap, which keeps the part of the arrays that is in use small enough for the cache. */
    void compactIfSparse() {
        if (limitIndex > 32 * operationCount
                && 8 * STRIDE * limitIndex > operations.length
                && limitIndex > MIN_SPARSE_COUNT) {
            compactOperations();
        }
    }

    /** Halves the capacity if more than maxSpareCount operations of it are not needed. */
    void trimSpare(long maxSpareCount) {
        int capacity = operations.length / STRIDE;
        if (capacity - 8L * (operationCount + MIN_CAPACITY) > maxSpareCount) {
            compactOperations();
            checks = Arrays.copyOf(checks, 2 * Math.max(MIN_CAPACITY, checkCount));
            setCapacity(capacity / 2);
        }
    }

    /** Adds a check to the newest operation. */
    void appendCheck(int rank, int handle, long amount) {
        int check = checkCount++;
        liveCheckCount++;
        if (2 * check == checks.length) {
            checks = Arrays.copyOf(checks, 2 * checks.length);
        }
        checks[2 * check] = amount;
        checks[2 * check + 1] = (long) handle << Byte.SIZE | rank;
    }

    void removeOperation(int index) {
        operations[index * STRIDE + POSITION] = 0;
        operationCount--;
        liveCheckCount -= getCheckLimit(index) - getFirstCheck(index);
    }

    long getPosition(int index) {
        return operations[index * STRIDE + POSITION];
    }

    long getRepairNanos(int index) {
        return operations[index * STRIDE + REPAIR_NANOS];
    }

    long getPackedParticipants(int index) {
        return operations[index * STRIDE + PARTICIPANTS];
    }

    long getHistorySlot(int index) {
        return operations[index * STRIDE + HISTORY_SLOT];
    }

    int getShape(int index) {
        return (int) (operations[index * STRIDE + STATE] >>> 32);
    }

    int getDecisionId(int index) {
        return (int) operations[index * STRIDE + STATE];
    }

    /** Discards the shape. */
    void setDecisionId(int index, int decisionId) {
        operations[index * STRIDE + STATE] = decisionId;
    }

    int getFirstCheck(int index) {
        return (int) (operations[index * STRIDE + LINKS] >>> 32);
    }

    int getCheckLimit(int index) {
        return index + 1 == limitIndex ? checkCount : getFirstCheck(index + 1);
    }

    long getAmount(int check) {
        return checks[2 * check];
    }

    int getRank(int check) {
        return (int) checks[2 * check + 1] & 0xFF;
    }

    int getHandle(int check) {
        return (int) (checks[2 * check + 1] >> Byte.SIZE);
    }

    void setHandle(int check, int handle) {
        checks[2 * check + 1] = (long) handle << Byte.SIZE | getRank(check);
    }

    void clearHandles(int index) {
        for (int check = getFirstCheck(index); check < getCheckLimit(index); check++) {
            setHandle(check, NONE);
        }
    }

    /** Near positions get near buckets; adding the upper bits spreads positions whose stride is a power of two. */
    private int getBucket(long position) {
        return (int) (position + (position >>> Integer.numberOfTrailingZeros(buckets.length))) & (buckets.length - 1);
    }

    private void addToBucket(int index) {
        long position = getPosition(index);
        if (position != 0) {
            int bucket = getBucket(position);
            operations[index * STRIDE + LINKS] |= buckets[bucket];
            buckets[bucket] = index;
        }
    }

    private void compactOperations() {
        int target = 1;
        int targetCheck = 0;
        for (int index = findOldest(); index != NONE; index = findNewer(index)) {
            int firstCheck = getFirstCheck(index);
            int count = getCheckLimit(index) - firstCheck;
            for (int field = 0; field < 2 * count; field++) {
                checks[2 * targetCheck + field] = checks[2 * firstCheck + field];
            }
            for (int field = 0; field < STRIDE; field++) {
                operations[target * STRIDE + field] = operations[index * STRIDE + field];
            }
            operations[target++ * STRIDE + LINKS] = (long) targetCheck << 32;
            targetCheck += count;
        }
        checkCount = targetCheck;
        firstIndex = 1;
        limitIndex = target;
        fitCapacity();
        firstUnhashedIndex = 1;
        lastFoundIndex = NONE;
    }

    /** Leaves two thirds of the capacity free, which amortizes a compaction, and empties the buckets. */
    private void fitCapacity() {
        int capacity = operations.length / STRIDE;
        if (3 * limitIndex > capacity) {
            setCapacity(2 * capacity);
        } else if (firstUnhashedIndex > 1) {
            Arrays.fill(buckets, NONE);
        }
    }

    private void setCapacity(int capacity) {
        operations = Arrays.copyOf(operations, capacity * STRIDE);
        buckets = new int[2 * capacity];
    }
}
