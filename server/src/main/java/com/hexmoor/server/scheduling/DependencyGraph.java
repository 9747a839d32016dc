package com.hexmoor.server.scheduling;

import static com.hexmoor.server.scheduling.IdAllocator.NONE;
import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.OutcomeConflictException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Joins account queues to decisions and propagates between them: a read may decide an operation, which resolves its
 * entries, which may settle further checks. Changes take effect in {@link #drain}.
 */
public final class DependencyGraph {
    // The heap of an operation with its decision and id check, and of an unordered leg with its sums, spare capacity
    // included.
    public static final int OPERATION_BYTES = 576;
    public static final int UNORDERED_LEG_BYTES = 64;

    private static final long RESCAN_INTERVAL_NANOS = 10_000_000;
    private static final int UNTHROTTLED_ENTRY_COUNT = 16_384;
    private static final long VISIT_INTERVAL_NANOS_PER_ENTRY = 10_000;

    /** Receives the outcomes of legs; see {@link #observeLoggedLegs}. */
    @FunctionalInterface
    public interface LegObserver {
        /** Returns whether the observer needs no further legs. */
        boolean onLegDecided(long account, long amount, boolean committed);
    }

    private record LegObservation(long lastPosition, LegObserver observer) {}

    /** Receives the graph's results. */
    public interface Listener {
        /** decision is recycled when this returns. */
        void onDecided(Decision decision, int outcome);

        /** Reports {@link #decidePassedOperation}. A published chain may name an operation that had entries. */
        default void onPassedDecided(long position, long historySlot, int outcome, boolean hadEntries) {}

        /** The update at position has committed, and is about to change account. */
        default void onUpdateCommitted(long position, long account) {}

        /** A queue that {@link ChainPublisher} has published has become empty. */
        default void onChainEnd(long account) {}
    }

    final QueuePool pool;
    final ReadBuffer unpublishedReads = new ReadBuffer();

    private final Listener listener;

    private final DecisionTable decisions = new DecisionTable();
    final OperationLog log = decisions.log;

    private final ClampedBounds rescanBounds = new ClampedBounds();
    private final List<LegObservation> legObservations = new ArrayList<>();

    /** The decisions whose known outcomes wait, within one drain, for their checks to settle. */
    private final IntArrayList postponedIds = new IntArrayList();

    private int[] readyIds = new int[16];
    private int readyCount;
    private long nextRescanNanos;
    private long nextVisitNanos;

    /** pool must have no entries yet. */
    public DependencyGraph(QueuePool pool, Listener listener) {
        this.pool = pool;
        this.listener = listener;
    }

    public int getUndecidedCount() {
        return decisions.getCount();
    }

    /** Returns the positions of the undecided operations, the evicted ones included, in the order of their creation. */
    public long[] listUndecidedPositions() {
        long[] resident = listResidentPositions();
        return pool.evicted == null
                ? resident
                : LongStream.concat(pool.evicted.streamPositions(), Arrays.stream(resident))
                        .toArray();
    }

    /** Like {@link #listUndecidedPositions}, without the evicted operations. */
    public long[] listResidentPositions() {
        var positions = new long[getUndecidedCount()];
        for (int index = log.findOldest(), count = 0; index != NONE; index = log.findNewer(index)) {
            positions[count++] = log.getPosition(index);
        }
        return positions;
    }

    /** Returns the heap that the undecided operations take. */
    public long estimateBytes() {
        return (long) OPERATION_BYTES * getUndecidedCount()
                + (long) UNORDERED_LEG_BYTES * log.getLiveCheckCount()
                + pool.estimateBytes();
    }

    /** Returns the most heap that the operation at position takes in an {@link EvictionWindow}. */
    long estimateOperationBytes(long position) {
        long byteCount = OPERATION_BYTES;
        for (Entry entry = requireNonNull(findDecision(position)).firstEntry;
                entry != null;
                entry = entry.nextInDecision) {
            byteCount += QueuePool.WAITING_ENTRY_BYTES;
        }
        int index = log.findOperation(position);
        for (int check = log.getFirstCheck(index); check < log.getCheckLimit(index); check++) {
            byteCount += log.getHandle(check) > 0 ? QueuePool.WAITING_ENTRY_BYTES : 2 * UNORDERED_LEG_BYTES;
        }
        return byteCount;
    }

    /** Returns false if an operation waits for its id check. That is reported only once, and so must find it in memory. */
    public boolean isEvictable() {
        for (Decision decision = getOldest(); decision != null; decision = getNewer(decision)) {
            if (decision.pendingIdRank >= 0) {
                return false;
            }
        }
        return true;
    }

    /** Removes every operation without an outcome or an effect, cancels the clients' reads, and drops those of captures. The graph must be drained. */
    void removeAllOperations() {
        legObservations.clear();
        unpublishedReads.clear();
        for (int tag : requireNonNull(pool.sums).streamTags(true).toArray()) {
            requireNonNull(pool.sums.findQueue(tag)).removeAllReads();
        }
        for (Decision decision = getOldest(); decision != null; decision = getOldest()) {
            decideLoggedChecks(decisions.findIndex(decision), false);
            for (Entry entry = decision.firstEntry; entry != null; entry = entry.nextInDecision) {
                pool.decideEntry(entry, false);
            }
            decision.firstEntry = null;
            decisions.removeDecision(decision);
        }
        drain();
    }

    /** Frees the records that a past backlog left, as far as they exceed about maxSpareBytes. The graph must be drained. */
    public void trimSpare(long maxSpareBytes) {
        decisions.trimSpare(maxSpareBytes / OPERATION_BYTES);
        pool.trimSpare(maxSpareBytes);
    }

    /** Returns the position of {@link #getOldest}, or 0. Unlike that method, it gives the operation no {@link Decision}. */
    public long getOldestPosition() {
        return log.getPosition(log.findOldest());
    }

    /** Like {@link #getOldestPosition}, but includes the evicted operations. */
    public long getOldestUndecidedPosition() {
        return pool.evicted == null ? getOldestPosition() : pool.evicted.getOldestPosition();
    }

    /** Returns the {@link Decision#repairNanos} of the oldest operation, which must exist. */
    public long getOldestRepairNanos() {
        int index = log.findOldest();
        int decisionId = log.getDecisionId(index);
        return decisionId == NONE ? log.getRepairNanos(index) : decisions.getById(decisionId).repairNanos;
    }

    /** Returns the undecided operation that was created first. */
    public @Nullable Decision getOldest() {
        return decisions.getOldest();
    }

    /** Returns the undecided operation that was created next after decision. */
    public @Nullable Decision getNewer(Decision decision) {
        return decisions.getNewer(decision);
    }

    public @Nullable Decision findDecision(long position) {
        return decisions.findDecision(position);
    }

    /** Creates a decision that waits for every rank until it is given a shape. */
    public Decision createDecision(long position) {
        return decisions.createDecision(position);
    }

    /**
     * Adds an operation on several ledgers whose id check, at idRank, and other own checks all passed. The caller
     * publishes that, and adds each of the other checks by {@link #addPassedCheck}.
     */
    public void addPassedOperation(
            long position, long repairNanos, int shape, int idRank, long packedParticipants, long historySlot) {
        log.appendPassed(position, repairNanos, packedParticipants, shape << Byte.SIZE | idRank, historySlot);
    }

    /** Must follow {@link #addPassedOperation} if its packedParticipants lacks some of the first count ledgers. */
    public void addUnpackedParticipants(int[] ledgers, int count) {
        for (int start = Decision.MAX_PACKED_PARTICIPANTS; start < count; start += Decision.MAX_PACKED_PARTICIPANTS) {
            log.appendCheck(OperationLog.PARTICIPANTS_RANK, NONE, Decision.packParticipants(ledgers, start, count));
        }
    }

    /** handle is from {@link PendingSums#addPassedLeg}, or 0 for a check without an amount. */
    public void addPassedCheck(int rank, int handle, long amount) {
        log.appendCheck(rank, handle, amount);
    }

    /** Loads what deciding the operations at the first count positions needs into the cache. */
    public void prefetchOperations(long[] positions, int count) {
        pool.prefetchSum += decisions.prefetchOperations(positions, count);
    }

    /** Decides an operation from {@link #addPassedOperation}. Returns false if it is unknown or has a {@link Decision}. */
    public boolean decidePassedOperation(long position, int outcome) {
        int index = log.findOperation(position);
        if (index == NONE || log.getDecisionId(index) != NONE) {
            return false;
        }
        if (outcome != Outcome.COMMITTED) {
            checkRejection(index, outcome);
        }
        boolean hadEntries = decideLoggedChecks(index, outcome == Outcome.COMMITTED);
        log.removeOperation(index);
        listener.onPassedDecided(position, log.getHistorySlot(index), outcome, hadEntries);
        return true;
    }

    /** Makes an entry, by the handle that its queue returned, part of decision. */
    public void attach(Decision decision, int entryHandle) {
        decision.addEntry(pool.getEntry(entryHandle));
        if (decision.failure != Decision.NO_FAILURE) {
            markReady(decision);
        }
    }

    /** Like {@link #attach} for a handle that may be an unordered leg's. decision must be the newest. */
    public void attachCheck(Decision decision, int rank, int handle, long amount) {
        if (handle > 0) {
            attach(decision, handle);
        } else {
            log.appendCheck(Rank.getSharedRank(rank), handle, amount);
            decision.hasLoggedChecks = true;
        }
    }

    /** Has the next drain resolve an entry or an unordered leg, if handle is not 0. It must belong to no decision. */
    private void decideCheck(int handle, long amount, boolean committed) {
        if (handle < 0) {
            requireNonNull(pool.sums).decideLeg(~handle, amount, committed);
        } else if (handle != NONE) {
            pool.decideEntry(pool.getEntry(handle), committed);
        }
    }

    /** Adds a read of this node's own state. */
    public void addOwnRead(Decision decision, int rank, long read) {
        decision.addOwnRead(rank, read);
        if (decision.needsUpdate()) {
            markReady(decision);
        }
        if (rank < Rank.FIRST_LOCAL) {
            Decision.writeRead(unpublishedReads.continueRecord(decision.position), rank, read);
        }
    }

    /** Adds the body of a reads record. Repeated reads, from any replica, change nothing. */
    public void addRemoteReads(Decision decision, byte[] bytes, int offset, int length) {
        decision.addReads(new ByteReader(bytes).wrap(bytes, offset, length));
        if (decision.hasEntries() || decision.needsUpdate()) {
            markReady(decision);
        }
    }

    /** Adds every read that decision lacks, given the smallest of them. */
    public void addRemainingReads(Decision decision, long tightestRead) {
        decision.pendingLow = 0;
        decision.pendingHigh = 0;
        decision.addRead(Rank.ACCOUNT, tightestRead);
        markReady(decision);
    }

    /** Decides an operation by an outcome that was computed elsewhere. */
    public void addOutcome(Decision decision, int outcome) {
        decision.knownOutcome = outcome;
        markReady(decision);
    }

    /** Ends the wait for decision's id check. The caller adds its read, or the outcome of a repeated id. */
    public void completeIdCheck(Decision decision) {
        decision.pendingIdRank = -1;
        markReady(decision);
    }

    /** Propagates until nothing more can be settled or decided. */
    public void drain() {
        propagateChanges();
        for (int index = 0; index < postponedIds.size(); index++) {
            Decision decision = decisions.getById(postponedIds.getInt(index));
            if (decision.position != 0) {
                decision.hasAwaitedChecks = true;
                markReady(decision);
                propagateChanges();
            }
        }
        postponedIds.clear();
        log.compactIfSparse();
    }

    /** Does the part of a drain that follows from {@link #decidePassedOperation}, and calls no listener. */
    public void resolveDecidedChecks() {
        pool.resolveDecidedEntries();
    }

    /** Rescans at intervals while operations are undecided, and returns when to call again. */
    public long rescanIfDue(long nowNanos) {
        if (getUndecidedCount() == 0) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextRescanNanos) {
            nextRescanNanos = nowNanos + RESCAN_INTERVAL_NANOS;
            // Long queues are visited rarely, or a node with many such replicas would do little else.
            long excessCount = rescan(nowNanos >= nextVisitNanos) - UNTHROTTLED_ENTRY_COUNT;
            nextVisitNanos = Math.max(nextVisitNanos, nowNanos + excessCount * VISIT_INTERVAL_NANOS_PER_ENTRY);
        }
        return nextRescanNanos;
    }

    /** Settles what it can behind the checks that have not moved since the last call, and drains. */
    void rescan() {
        rescan(true);
    }

    /** Returns the number of entries visited. */
    private long rescan(boolean visitsEntries) {
        drain();
        long visitedCount = 0;
        for (QueueTracker tracker : pool.trackers) {
            visitedCount += tracker.rescan(rescanBounds, this, visitsEntries);
            if (!tracker.isBlocked() && !tracker.chained) {
                tracker.queue.tracker = null;
            }
        }
        pool.trackers.removeIf(tracker -> tracker.queue.tracker == null);
        drain();
        return visitedCount;
    }

    /**
     * Adds the stalled accounts that have limit unsettled checks, or risk more. An account on which credits wait too is added
     * as its complement. Returns the number of stalled checks, counting at most limit for an account, because one account is
     * no reason to refuse the others.
     */
    public int findSaturatedAccounts(int limit, List<Long> accounts) {
        int stalledCheckCount = 0;
        for (QueueTracker tracker : pool.trackers) {
            // A queue that is merely long, and moves, is no reason to refuse work.
            if (tracker.stalledRescanCount >= 20) {
                stalledCheckCount += Math.min(tracker.unsettledCount, limit);
                if (tracker.unsettledCount >= limit || tracker.risksMoreStalledChecks()) {
                    accounts.add(tracker.stallsEveryCheck() ? ~tracker.queue.account : tracker.queue.account);
                }
            }
        }
        return stalledCheckCount;
    }

    /**
     * Tells observer when each leg commits or is certain to be rejected that is unordered now, even if it gets an entry later.
     * It may also be told of legs that have entries now.
     */
    public void observeLoggedLegs(LegObserver observer) {
        legObservations.add(new LegObservation(log.getLastPosition(), observer));
    }

    /** Makes entries of the legCount unordered legs whose tags satisfy isSelected. The graph must be drained. */
    void orderLegs(IntPredicate isSelected, long legCount) {
        long remainingCount = legCount;
        // The newest come first, so that a stalled backlog is searched only for an account that has legs in it.
        for (int index = log.getLimitIndex() - 1; remainingCount > 0; index--) {
            int checkLimit = log.getPosition(index) == 0 ? 0 : log.getCheckLimit(index);
            for (int check = log.getFirstCheck(index); check < checkLimit; check++) {
                int handle = log.getHandle(check);
                if (handle < 0 && isSelected.test(~handle)) {
                    int entryHandle = requireNonNull(pool.sums)
                            .orderLeg(~handle, log.getPosition(index), log.getRank(check), log.getAmount(check));
                    log.setHandle(check, entryHandle);
                    remainingCount--;
                }
            }
        }
    }

    /** Returns whether any of them is an entry. */
    private boolean decideLoggedChecks(int index, boolean committed) {
        if (!legObservations.isEmpty()) {
            legObservations.removeIf(observation -> log.getPosition(index) <= observation.lastPosition
                    && reportLegs(index, committed, observation.observer));
        }
        boolean hasEntries = false;
        for (int check = log.getFirstCheck(index), limit = log.getCheckLimit(index); check < limit; check++) {
            hasEntries |= log.getHandle(check) > 0;
            decideCheck(log.getHandle(check), log.getAmount(check), committed);
        }
        return hasEntries;
    }

    /** Returns whether observer needs no further legs. */
    private boolean reportLegs(int index, boolean committed, LegObserver observer) {
        for (int check = log.getFirstCheck(index), limit = log.getCheckLimit(index); check < limit; check++) {
            int handle = log.getHandle(check);
            if (handle != NONE) {
                long account = handle < 0
                        ? requireNonNull(pool.sums).getAccount(~handle)
                        : pool.getEntry(handle).queue.account;
                if (observer.onLegDecided(account, log.getAmount(check), committed)) {
                    return true;
                }
            }
        }
        return false;
    }

    private void markReady(Decision decision) {
        if (!decision.ready) {
            decision.ready = true;
            if (readyCount == readyIds.length) {
                readyIds = Arrays.copyOf(readyIds, 2 * readyCount);
            }
            readyIds[readyCount++] = decision.id;
        }
    }

    /** Throws if outcome names one of the passed checks of the operation at index. */
    private void checkRejection(int index, int outcome) {
        int failedRank = Rank.findFailedRank(outcome);
        for (int check = log.getFirstCheck(index), limit = log.getCheckLimit(index); check < limit; check++) {
            if (log.getRank(check) == failedRank) {
                throw new OutcomeConflictException(
                        log.getPosition(index), outcome, "elsewhere, but rank=" + failedRank + " passed here");
            }
        }
    }

    private void propagateChanges() {
        do {
            updateReadyDecisions();
            pool.resolveDecidedEntries();
            advanceDirtyQueues();
        } while (readyCount > 0);
    }

    private void updateReadyDecisions() {
        for (int index = 0; index < readyCount; index++) {
            update(decisions.getById(readyIds[index]));
        }
        readyCount = 0;
    }

    private void update(Decision decision) {

        boolean hasKnownOutcome = decision.hasKnownOutcome();
        boolean dependsOnChecks = !hasKnownOutcome || Outcome.isFirstUse(decision.knownOutcome);
        if (dependsOnChecks) {
            settleChecksAtCursors(decision);
        }
        if (dependsOnChecks && Rank.isWide(decision.shape)) {
            decision.combineLocalReads();
        }
        decision.ready = false;
        if (hasKnownOutcome && dependsOnChecks && !decision.hasAwaitedChecks && decision.hasUnsettledCheck()) {
            // The other results of this drain may settle the check, which the outcome must then agree with.
            postponedIds.addInt(decision.id);
            return;
        }
        int outcome = hasKnownOutcome ? decision.checkKnownOutcome() : decision.decide();
        boolean committed = outcome == Outcome.COMMITTED;
        Entry firstEntry = decision.firstEntry;
        if (committed && firstEntry != null && firstEntry.isUpdate) {
            if (firstEntry.getCode() == Entry.UNBOUND) {
                // An account's updates apply in order. Settling this one's check makes the decision ready again.
                return;
            }
            listener.onUpdateCommitted(decision.position, firstEntry.queue.account);
        }
        if (decision.hasLoggedChecks && (outcome != Outcome.UNDECIDED || decision.failure != Decision.NO_FAILURE)) {
            int index = decisions.findIndex(decision);
            decideLoggedChecks(index, committed);
            log.clearHandles(index);
        }
        if (outcome != Outcome.UNDECIDED) {
            for (Entry entry = decision.firstEntry; entry != null; entry = entry.nextInDecision) {
                if (!entry.queue.resolveIfBlocked(entry, committed)) {
                    entry.queue.pool.decideEntry(entry, committed);
                }
            }
            decision.firstEntry = null;
            // The record of a reused id names the first use, which only the id check can find.
            if (decision.pendingIdRank < 0 || Outcome.isFirstUse(outcome)) {
                listener.onDecided(decision, outcome);
                decisions.removeDecision(decision);
            }
        } else if (decision.failure != Decision.NO_FAILURE) {
            releaseAmounts(decision);
        }
    }

    /**
     * Reads mostly arrive in position order, in which each decision moves the cursors to the next one's entries. Settling
     * those here decides a whole chain in one pass over the ready decisions, instead of one pass for each link.
     */
    private void settleChecksAtCursors(Decision decision) {
        for (Entry entry = decision.firstEntry; entry != null; entry = entry.nextInDecision) {
            if (entry.getCode() != Entry.SETTLED) {
                requireNonNull(entry.queue.tracker).settleIfAtCursor(entry, this);
            }
        }
    }

    /** The operation cannot commit, so it keeps only the unsettled checks that could change the reported code. */
    private static void releaseAmounts(Decision decision) {
        Entry entry = decision.firstEntry;
        decision.firstEntry = null;
        while (entry != null) {
            Entry next = entry.nextInDecision;
            AccountQueue queue = entry.queue;
            if (entry.getCode() != Entry.SETTLED && entry.rank < decision.getFailedRank()) {
                queue.abortAmount(entry);
                queue.pool.markDirty(queue);
                decision.addEntry(entry);
            } else {
                queue.pool.decideEntry(entry, false);
            }
            entry = next;
        }
    }

    private void advanceDirtyQueues() {
        while (!pool.dirtyIds.isEmpty()) {
            AccountQueue queue = pool.getQueue(pool.dirtyIds.popInt());
            queue.dirty = false;
            queue.advance(this);
            if (queue.isEmpty()) {
                if (queue.tracker != null && queue.tracker.chained) {
                    queue.tracker.endChain();
                    listener.onChainEnd(queue.account);
                }
                pool.owner.onEmpty(queue);
            }
        }
    }
}
