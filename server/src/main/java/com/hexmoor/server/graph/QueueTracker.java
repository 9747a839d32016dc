package com.hexmoor.server.graph;

import static com.hexmoor.server.graph.IdAllocator.NONE;

/** The cursor and the published chain of a queue. Only a queue that recently had unsettled checks or closes has one. */
final class QueueTracker {
    /** A second without progress outlasts every failover, so the queue waits for a ledger that has no replica left. */
    private static final int LONG_STALL_RESCANS = 100;

    private static final int MIN_STALLED_CHECKS = 16;

    final AccountQueue queue;
    int unsettledCount;
    int closeCount;

    /** The first entry that may be unsettled. */
    int cursorId;

    /** The bounds just before the cursor. They never apply to a later entry. */
    final Bounds cursorBounds = new Bounds();

    private long cursorPositionAtRescan = -1;
    private boolean changedSinceRescan;

    /** The number of consecutive rescans that found the cursor where it was. */
    int stalledRescanCount;

    // The published chain: the entries before firstUnpublishedId, or all entries if that is NONE.
    boolean chained;
    int firstUnpublishedId;

    /** Cancels the published entries' amounts that were folded into the next link's delta. */
    long linkCorrection;

    int linksSinceUnsettled;

    QueueTracker(AccountQueue queue) {
        this.queue = queue;
    }

    boolean isBlocked() {
        return unsettledCount > 0 || closeCount > 0;
    }

    /** Called before the queue's bounds include entry. */
    void onAppend(Entry entry) {
        if (chained && firstUnpublishedId == NONE) {
            firstUnpublishedId = entry.id;
        }
        if (entry.code != Entry.SETTLED || entry.closes) {
            unsettledCount += entry.code != Entry.SETTLED ? 1 : 0;
            closeCount += entry.closes ? 1 : 0;
            changedSinceRescan = true;
            if (cursorId == NONE) {
                cursorId = entry.id;
                cursorBounds.copyFrom(queue);
            }
        }
    }

    void onAmountDecided(long position, long amount, boolean committed) {
        if (cursorId != NONE) {
            changedSinceRescan = true;
            // Positions suffice: of one operation's entries in a queue, only the last has an amount.
            if (position < queue.pool.getEntry(cursorId).position) {
                cursorBounds.decide(amount, committed);
            }
        }
    }

    /** Called before entry is folded into its successor. */
    void onResolve(Entry entry, long appliedAmount) {
        if (entry.id == cursorId) {
            cursorId = entry.nextId;
            cursorBounds.addCommitted(appliedAmount + getNextDelta(entry));
        }
        if (entry.id == firstUnpublishedId) {
            firstUnpublishedId = entry.nextId;
        } else if (chained && entry.nextId == firstUnpublishedId) {
            linkCorrection -= entry.delta + appliedAmount;
        }
        unsettledCount -= entry.code != Entry.SETTLED ? 1 : 0;
        closeCount -= entry.closes ? 1 : 0;
        if (!isBlocked()) {
            cursorId = NONE;
        }
    }

    /** Settles checks from the cursor on. */
    void advanceCursor(DependencyGraph graph) {
        while (cursorId != NONE) {
            Entry entry = queue.pool.getEntry(cursorId);
            if (!settleCheck(entry, cursorBounds, graph) || entry.closes) {
                return;
            }
            cursorId = isBlocked() ? stepOver(entry, cursorBounds) : NONE;
        }
    }

    /**
     * If the cursor has not moved since the last call and visitsEntries is set, settles what the bounds allow behind it.
     * Returns the number of entries visited.
     */
    int rescan(Bounds bounds, DependencyGraph graph, boolean visitsEntries) {
        long cursorPosition = cursorId == NONE ? -1 : queue.pool.getEntry(cursorId).position;
        boolean stalled = cursorId != NONE && cursorPosition == cursorPositionAtRescan;
        cursorPositionAtRescan = cursorPosition;
        stalledRescanCount = stalled ? stalledRescanCount + 1 : 0;
        if (!stalled || !changedSinceRescan || !visitsEntries) {
            return 0;
        }
        changedSinceRescan = false;
        bounds.copyFrom(cursorBounds);
        int visitedCount = 0;
        for (int id = cursorId; id != NONE; visitedCount++) {
            Entry entry = queue.pool.getEntry(id);
            settleCheck(entry, bounds, graph);
            id = entry.closes ? NONE : stepOver(entry, bounds);
        }
        return visitedCount;
    }

    /**
     * Returns whether a further debit is likely to stall too. Each stalled debit widens the bounds and so stalls later
     * ones; refusing debits until credits have raised the lower bound stops that. See journal/stalled-ledgers.md.
     */
    boolean risksMoreStalledChecks() {
        if (cursorId == NONE || stalledRescanCount < LONG_STALL_RESCANS || unsettledCount < MIN_STALLED_CHECKS) {
            return false;
        }
        Entry stalled = queue.pool.getEntry(cursorId);
        // A debit's minimum plus its amount is the lowest balance that the overdraft limit allows.
        return queue.isWithinWidthOf((double) stalled.getMinimum() + stalled.amount);
    }

    void endChain() {
        chained = false;
        firstUnpublishedId = NONE;
    }

    private boolean settleCheck(Entry entry, Bounds bounds, DependencyGraph graph) {
        if (entry.code == Entry.SETTLED) {
            return true;
        }
        long read = bounds.evaluate(entry.minimum, entry.maximum, entry.code, queue.pool.exactOnly);
        if (read == LegRead.UNSETTLED) {
            return false;
        }
        entry.code = Entry.SETTLED;
        unsettledCount--;
        graph.addOwnRead(graph.getDecision(entry), entry.rank, read);
        return true;
    }

    private int stepOver(Entry entry, Bounds bounds) {
        bounds.addUndecided(entry.amount);
        bounds.addCommitted(getNextDelta(entry));
        return entry.nextId;
    }

    private long getNextDelta(Entry entry) {
        return entry.nextId == NONE ? 0 : queue.pool.getEntry(entry.nextId).delta;
    }
}
