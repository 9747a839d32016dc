package com.hexmoor.server.relay.evaluation;

import static com.hexmoor.server.relay.evaluation.RecordPool.NONE;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.Publication;
import com.hexmoor.server.relay.limits.RelayLimits;
import com.hexmoor.server.scheduling.VerdictQuorum;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The outcomes of a window of recent positions, and the operations that are undecided, whatever their age. */
public final class OperationTable {
    /** A record, and the spare capacity of its pool. */
    private static final int RECORD_BUDGET_BYTES = 2 * PendingOperations.RECORD_BYTES;

    private static final int REPEAT_BYTES = 32;

    /** Marks an outcome that two computations have produced. */
    private static final int CONFIRMED = 1 << 30;

    public final PendingOperations operations = new PendingOperations();

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    private final int[] prefetched = new int[RecordPrefetcher.GROUP_SIZE];
    private final long maxBytes;

    /** By the low bits of a position in the window: its operation if that is positive, or else the negation of its outcome and CONFIRMED flag. */
    private final int[] slots;

    /** The operations outside the window, by position. */
    private final Long2LongHashMap expiredOperations = new Long2LongHashMap(NONE);

    /** By operation: the position of each repeat that waits for its outcome, and then the operation's batch time. */
    private final Int2ObjectHashMap<LongArrayList> repeats = new Int2ObjectHashMap<>();

    private final Int2ObjectHashMap<CopyVotes> votesByOperation = new Int2ObjectHashMap<>();

    private long voteBytes;
    private long floorPosition;
    private long headPosition;
    private int operationCount;
    private long repeatCount;

    /** slots has no operation at or below this position, which is at least floorPosition. */
    private long emptyThroughPosition;

    private long evictionBytes;
    private long evictedPosition;

    public OperationTable(long startPosition, RelayLimits limits) {
        slots = new int[limits.windowPositions()];
        maxBytes = limits.operationBytes();
        evictionBytes = maxBytes;
        floorPosition = startPosition;
        headPosition = startPosition;
        emptyThroughPosition = startPosition;
    }

    public int getOperationCount() {
        return operationCount;
    }

    long getMaxBytes() {
        return maxBytes;
    }

    boolean isInWindow(long position) {
        return position > floorPosition;
    }

    /** Extends the window through endPosition, with every new position undecided. */
    void advanceTo(long endPosition) {
        skipEmptySlots();
        floorPosition = Math.max(floorPosition, endPosition - slots.length);
        while (emptyThroughPosition < floorPosition) {
            int slot = getSlot(++emptyThroughPosition);
            if (slots[slot] > 0) {
                expiredOperations.put(emptyThroughPosition, slots[slot]);
                slots[slot] = NONE;
            }
        }
        while (headPosition < endPosition) {
            int slot = getSlot(headPosition + 1);
            int count = (int) Math.min(endPosition - headPosition, slots.length - slot);
            Arrays.fill(slots, slot, slot + count, NONE);
            headPosition += count;
        }
    }

    /** Returns UNDECIDED also outside the window, and for an operation that committed as part of a range. */
    int findOutcome(long position) {
        return findFlaggedOutcome(position) & ~CONFIRMED;
    }

    /** Returns the outcome at position if replicas may store it, or else UNDECIDED. */
    public int findConfirmedOutcome(long position) {
        int flaggedOutcome = findFlaggedOutcome(position);
        return (flaggedOutcome & CONFIRMED) == 0 ? Outcome.UNDECIDED : flaggedOutcome & ~CONFIRMED;
    }

    private int findFlaggedOutcome(long position) {
        return isInWindow(position) ? Math.max(-slots[getSlot(position)], Outcome.UNDECIDED) : Outcome.UNDECIDED;
    }

    /** The table must have no operation at position. */
    void setOutcome(long position, int outcome) {
        if (isInWindow(position)) {
            slots[getSlot(position)] = -outcome;
        }
    }

    /** Like {@link #setOutcome}, for an outcome that two computations have produced. */
    void setConfirmedOutcome(long position, int outcome) {
        setOutcome(position, outcome | CONFIRMED);
    }

    /** Forgets the outcome at position, so that the replicas that still lack it publish their reads again. */
    void evictOutcome(long position) {
        if (findOutcome(position) != Outcome.UNDECIDED) {
            setOutcome(position, Outcome.UNDECIDED);
            evictedPosition = Math.max(evictedPosition, position);
        }
    }

    /** Forgets everything but the confirmed outcomes. No chain may name an operation. */
    void evictUnconfirmed() {
        listOperations().forEachInt(this::removeOperation);
        Arrays.setAll(slots, slot -> (-slots[slot] & CONFIRMED) == 0 ? NONE : slots[slot]);
        evictedPosition = headPosition;
    }

    /** Returns whether operation is known to have one participant. The relay decodes the record of every other one. */
    boolean isSingleLedger(int operation) {
        return operations.getParticipantCount(operation) <= 1
                && (operations.getPosition(operation) > getEvictedPosition()
                        || operations.getShapeParticipantCount(operation) == 1);
    }

    CopyVotes getOrCreateVotes(int operation) {
        CopyVotes votes = votesByOperation.get(operation);
        if (votes == null) {
            votes = new CopyVotes();
            votesByOperation.put(operation, votes);
            voteBytes += votes.getByteCount();
        }
        return votes;
    }

    VerdictQuorum.Vote getOrAddVote(int operation, Publication.Origin origin) {
        CopyVotes votes = getOrCreateVotes(operation);
        voteBytes -= votes.getByteCount();
        VerdictQuorum.Vote vote = votes.verdicts.getOrAddVote(origin.computation(), origin.ledger());
        voteBytes += votes.getByteCount();
        return vote;
    }

    /** Returns the operation at position, or NONE. */
    public int findOperation(long position) {
        return isInWindow(position) ? Math.max(slots[getSlot(position)], NONE) : (int) expiredOperations.get(position);
    }

    /** Loads the operations at the first count positions into the processor's cache. */
    void prefetchOperations(long[] positions, int count) {
        for (int index = 0; index < count; index++) {
            prefetched[index] = Math.max(slots[getSlot(positions[index])], NONE);
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += operations.loadLines(prefetched[index]);
        }
        prefetchSum += sum;
    }

    /** Returns NONE if the table has an outcome at position. */
    int getOrCreateOperation(long position) {
        int operation = findOperation(position);
        if (operation == NONE && findOutcome(position) == Outcome.UNDECIDED) {
            operation = operations.createOperation(position);
            addOperation(operation);
        }
        return operation;
    }

    void addOperation(int operation) {
        long position = operations.getPosition(operation);
        if (isInWindow(position)) {
            slots[getSlot(position)] = operation;
            emptyThroughPosition = Math.min(emptyThroughPosition, position - 1);
        } else {
            expiredOperations.put(position, operation);
        }
        operationCount++;
    }

    void addRepeat(int original, long position, long originalTimeMillis) {
        operations.setRepeats(original, true);
        LongArrayList waiting = repeats.computeIfAbsent(original, (int _) -> new LongArrayList());
        waiting.addLong(position);
        waiting.addLong(originalTimeMillis);
        repeatCount++;
    }

    /** Removes and returns the position of each repeat of operation, each followed by the operation's batch time. */
    @Nullable
    LongArrayList removeRepeats(int operation) {
        if (!operations.hasRepeats(operation)) {
            return null;
        }
        operations.setRepeats(operation, false);
        LongArrayList removed = Objects.requireNonNull(repeats.remove(operation));
        repeatCount -= removed.size() / 2;
        return removed;
    }

    /** Ends the validity of the handle operation. */
    void removeOperation(int operation) {
        long position = operations.getPosition(operation);
        if (isInWindow(position)) {
            slots[getSlot(position)] = NONE;
        } else {
            expiredOperations.remove(position);
        }
        operationCount--;
        CopyVotes votes = voteBytes == 0 ? null : votesByOperation.remove(operation);
        if (votes != null) {
            voteBytes -= votes.getByteCount();
        }
        removeRepeats(operation);
        operations.releaseOperation(operation);
    }

    /** Returns the operations in position order. */
    IntArrayList listOperations() {
        IntArrayList listed = listExpiredOperations();
        skipEmptySlots();
        for (long position = emptyThroughPosition + 1; listed.size() < operationCount; position++) {
            if (slots[getSlot(position)] > 0) {
                listed.addInt(slots[getSlot(position)]);
            }
        }
        return listed;
    }

    /** Returns the operations outside the window, in position order. */
    IntArrayList listExpiredOperations() {
        var listed = new IntArrayList();
        expiredOperations.keySet().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .forEach(position -> listed.addInt(findOperation(position)));
        return listed;
    }

    /** Returns a position above which the table has kept every undecided operation. */
    public long getEvictedPosition() {
        return Math.max(floorPosition, evictedPosition);
    }

    /** Removes the operations outside the window that no chain names. */
    void evictExpired() {
        listExpiredOperations().forEachInt(operation -> {
            if (operations.getFirstLink(operation) == NONE) {
                removeOperation(operation);
            }
        });
    }

    /** Above the budget, removes the oldest operations that no chain names until half of the budget is free. */
    void evictIfFull() {
        if (getByteCount() <= evictionBytes) {
            return;
        }
        IntArrayList listed = listOperations();
        for (int index = 0; index < listed.size() && getByteCount() > maxBytes / 2; index++) {
            int operation = listed.getInt(index);
            evictedPosition = Math.max(evictedPosition, operations.getPosition(operation));
            removeRepeats(operation);
            if (operations.getFirstLink(operation) == NONE) {
                removeOperation(operation);
            }
        }
        // The operations that chains name count toward the limit on links.
        evictionBytes = Math.max(maxBytes, getByteCount() + maxBytes / 2);
    }

    /** Visits slots while they are still in the processor's cache, so that their expiry need not. */
    private void skipEmptySlots() {
        long position = emptyThroughPosition;
        while (position < headPosition && slots[getSlot(position + 1)] <= 0) {
            position++;
        }
        emptyThroughPosition = position;
    }

    private long getByteCount() {
        return (long) operations.getRecordCount() * RECORD_BUDGET_BYTES + repeatCount * REPEAT_BYTES + voteBytes;
    }

    private int getSlot(long position) {
        return (int) position & (slots.length - 1);
    }
}
