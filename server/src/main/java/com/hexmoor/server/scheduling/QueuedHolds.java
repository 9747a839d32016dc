package com.hexmoor.server.scheduling;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The undecided {@link HoldChange}s in one queue. The store has an account's held and incoming with exactly the committed changes, in
 * whatever order those were decided. A waiting check or read therefore copies them when it is appended, and then follows only the changes
 * before it.
 */
final class QueuedHolds {
    /** The bounds of the sum of the changes to the reserved amount. */
    final Bounds undecidedChanges = new Bounds();

    private final AccountQueue queue;

    /** The entries that have {@link ReservedBounds}. */
    int dependentCheckCount;

    /** Null until a resolution has had to wait. */
    @Nullable
    WaitingResolutions waitingResolutions;

    QueuedHolds(AccountQueue queue) {
        this.queue = queue;
    }

    WaitingResolutions getWaitingResolutions() {
        if (waitingResolutions == null) {
            waitingResolutions = new WaitingResolutions();
        }
        return waitingResolutions;
    }

    /** entry must be the queue's tail. */
    void addChange(Entry entry, HoldChange change) {
        entry.holdChange = change;
        undecidedChanges.addUndecided(change.getReservedChange());
        queue.pool.unstoredSum += change.getHeldChange();
        queue.pool.holdChangeCount++;
    }

    /** The reserved amount's part of {@link AccountQueue#replaceEvicted}. */
    void replaceEvicted(Bounds previous, Bounds current, long committedChange) {
        undecidedChanges.replaceAmounts(previous, current, 0);
        for (Entry entry = queue.sentinel.next; !entry.isSentinel() && dependentCheckCount > 0; entry = entry.next) {
            if (entry.reservedBounds != null) {
                entry.reservedBounds.replaceAmounts(previous, current, committedChange);
                entry.bindReservedAmount();
            }
        }
    }

    /** Stores or drops the change of entry, which is still linked. */
    void decideChange(Entry entry, boolean committed) {
        HoldChange change = Objects.requireNonNull(entry.holdChange);
        entry.holdChange = null;
        undecidedChanges.decide(change.getReservedChange(), false);
        queue.pool.unstoredSum -= change.getHeldChange();
        queue.pool.holdChangeCount--;
        if (committed) {
            Objects.requireNonNull(queue.pool.terms).applyHoldChange(queue.account, change);
        }
        if (waitingResolutions != null && change.opens()) {
            waitingResolutions.onHoldDecided(change.computePartHash(queue.account), committed);
        }
        boolean updatesReads = committed && queue.getObserverCount() > 0;
        for (Entry later = entry.next;
                !later.isSentinel() && (updatesReads || dependentCheckCount > 0);
                later = later.next) {
            if (later.isBalanceRead && committed) {
                later.getDetail().held += change.getHeldChange();
                later.getDetail().incoming += change.getIncomingChange();
            } else if (later.reservedBounds != null) {
                later.reservedBounds.decide(change.getReservedChange(), committed);
                later.bindReservedAmount();
            }
        }
    }
}
