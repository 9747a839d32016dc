package com.hexmoor.server.scheduling;

import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.Outcome;

/** The cursor and the published chain of a queue. Only a queue that recently had unsettled checks or updates has one. */
final class QueueTracker {
    /** A second without progress outlasts every failover, so the queue waits for a ledger that has no replica left. */
    private static final int LONG_STALL_RESCANS = 100;

    private static final int MIN_STALLED_CHECKS = 16;

    final AccountQueue queue;
    int unsettledCount;
    int updateCount;
    /** Whether a credit has had to wait for its overflow check since the cursor was set. */
    private boolean hasStalledCredit;

    /** The first entry that may be unsettled, or the queue's sentinel. */
    private Entry cursor;

    /** The bounds just before the cursor. They never apply to a later entry. */
    final Bounds cursorBounds = new Bounds();

    private long cursorPositionAtRescan = -1;
    private boolean changedSinceRescan;

    /** The number of consecutive rescans that found the cursor where it was. */
    int stalledRescanCount;
    /** By how much the last rescan's lower bound at the tail exceeded the queue's, modulo 2^64. */
    long lowerBoundGain;

    boolean hasLowerBoundGain;

    // The published chain: the entries before firstUnpublished, which may be the sentinel.
    boolean chained;
    Entry firstUnpublished;

    /** Cancels the published entries' amounts that were folded into the next link's delta. */
    long linkCorrection;

    int linksSinceUnsettled;

    QueueTracker(AccountQueue queue) {
        this.queue = queue;
        cursor = queue.sentinel;
        firstUnpublished = queue.sentinel;
    }

    boolean hasCursor() {
        return !cursor.isSentinel();
    }

    boolean isBlocked() {
        return unsettledCount > 0 || updateCount > 0;
    }

    /** Called before the queue's bounds include entry. */
    void onAppend(Entry entry) {
        if (chained && firstUnpublished.isSentinel()) {
            firstUnpublished = entry;
        }
        if (entry.getCode() != Entry.SETTLED || entry.isUpdate) {
            unsettledCount += entry.getCode() != Entry.SETTLED ? 1 : 0;
            updateCount += entry.isUpdate ? 1 : 0;
            changedSinceRescan = true;
            if (!hasCursor()) {
                cursor = entry;
                cursorBounds.copyFrom(queue);
                hasStalledCredit = false;
            }
            hasStalledCredit |= entry.getCode() == Outcome.BALANCE_OVERFLOW;
        }
    }

    void onAmountDecided(long position, long amount, boolean committed) {
        if (hasCursor()) {
            changedSinceRescan = true;
            // Positions suffice: of one operation's entries in a queue, only the last has an amount.
            if (position < cursor.position) {
                cursorBounds.decide(amount, committed);
            }
        }
    }

    void onEvictedReplaced(Bounds previous, Bounds current, long committedAmount) {
        changedSinceRescan = true;
        cursorBounds.replaceAmounts(previous, current, committedAmount);
    }

    /** Called before entry is folded into its successor. */
    void onResolve(Entry entry, long appliedAmount) {
        if (entry.id == cursor.id) {
            cursor = entry.next;
            cursorBounds.addCommitted(appliedAmount + entry.next.delta);
        }
        if (chained && entry.id == firstUnpublished.id) {
            firstUnpublished = entry.next;
        } else if (chained && entry.next.id == firstUnpublished.id) {
            linkCorrection -= entry.delta + appliedAmount;
        }
        unsettledCount -= entry.getCode() != Entry.SETTLED ? 1 : 0;
        updateCount -= entry.isUpdate ? 1 : 0;
        if (!isBlocked()) {
            cursor = queue.sentinel;
        }
    }

    void settleIfAtCursor(Entry entry, DependencyGraph graph) {
        if (entry.id == cursor.id) {
            settleCheck(entry, cursorBounds, graph);
        }
    }

    /** Settles checks from the cursor on. */
    void advanceCursor(DependencyGraph graph) {
        while (hasCursor() && settleCheck(cursor, cursorBounds, graph) && !cursor.isUpdate) {
            cursor = isBlocked() ? stepOver(cursor, cursorBounds) : queue.sentinel;
        }
    }

    /**
     * If the cursor has not moved since the last call and visitsEntries is set, settles what the bounds allow behind it.
     * Returns the number of entries visited.
     */
    int rescan(ClampedBounds bounds, DependencyGraph graph, boolean visitsEntries) {
        long cursorPosition = hasCursor() ? cursor.position : -1;
        boolean stalled = hasCursor() && cursorPosition == cursorPositionAtRescan;
        cursorPositionAtRescan = cursorPosition;
        stalledRescanCount = stalled ? stalledRescanCount + 1 : 0;
        hasLowerBoundGain &= stalled;
        if (!stalled || !changedSinceRescan || !visitsEntries || queue.hasEvictedBarrier()) {
            return 0;
        }
        changedSinceRescan = false;
        bounds.copyWithGain(cursorBounds, queue);
        int visitedCount = 0;
        for (Entry entry = cursor; !entry.isSentinel(); visitedCount++) {
            if (entry.getCode() != Entry.SETTLED) {
                applyRead(entry, entry.evaluateCheck(bounds), graph);
            }
            bounds.addConditional(entry.amount, entry.getMinimum());
            bounds.addCommitted(entry.next.delta);
            entry = entry.isUpdate ? queue.sentinel : entry.next;
        }
        lowerBoundGain = bounds.getLow() - queue.getLow();
        hasLowerBoundGain = updateCount == 0 && bounds.getLow() != Long.MIN_VALUE;
        return visitedCount;
    }

    /**
     * Returns whether a further debit is likely to stall too. Each stalled debit widens the bounds and so stalls later
     * ones; refusing debits until credits have raised the lower bound stops that. See journal/stalled-ledgers.md.
     */
    boolean risksMoreStalledChecks() {
        if (!hasCursor() || stalledRescanCount < LONG_STALL_RESCANS || unsettledCount < MIN_STALLED_CHECKS) {
            return false;
        }
        if (stallsEveryCheck()) {
            return true;
        }
        // A debit's minimum plus its amount is the lowest balance that the overdraft limit allows.
        return queue.isWithinWidthOf((double) cursor.getMinimum() + cursor.amount);
    }

    /** Returns whether credits would wait too, so that no further operation can help the queue. */
    boolean stallsEveryCheck() {
        return updateCount > 0 || hasStalledCredit;
    }

    /** Returns {@link EvictedSums#lowerBoundGain} for the entries through lastPosition. The queue must have a cursor. */
    long computeGainThrough(long lastPosition) {
        var plain = new Bounds();
        var clamped = new ClampedBounds();
        plain.copyFrom(cursorBounds);
        clamped.copyWithGain(cursorBounds, queue);
        for (Entry entry = cursor;
                !entry.isSentinel() && entry.position <= lastPosition;
                entry = stepOver(entry, plain)) {
            clamped.addConditional(
                    entry.amount, entry.getCode() == Entry.UNBOUND ? Long.MIN_VALUE : entry.getMinimum());
            clamped.addCommitted(entry.next.delta);
        }
        return plain.isInterval() && clamped.getLow() > plain.getLow()
                ? Math.max(0, clamped.getLow() - plain.getLow())
                : 0;
    }

    void endChain() {
        chained = false;
        firstUnpublished = queue.sentinel;
    }

    private boolean settleCheck(Entry entry, Bounds bounds, DependencyGraph graph) {
        return entry.getCode() == Entry.SETTLED
                || (!queue.hasEvictedBarrier() && applyRead(entry, entry.evaluateCheck(bounds), graph));
    }

    /** Returns whether read settles the check of entry. */
    boolean applyRead(Entry entry, long read, DependencyGraph graph) {
        if (read == LegRead.UNSETTLED) {
            return false;
        }
        entry.markSettled();
        unsettledCount--;
        graph.addOwnRead(requireNonNull(entry.decision), entry.rank, read);
        return true;
    }

    private static Entry stepOver(Entry entry, Bounds bounds) {
        bounds.addUndecided(entry.amount);
        bounds.addCommitted(entry.next.delta);
        return entry.next;
    }
}
