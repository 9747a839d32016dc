package com.hexmoor.server.graph;

import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Joins account queues to decisions and propagates between them: a read may decide an operation, which resolves its
 * entries, which may settle further checks. Changes take effect in {@link #drain}.
 */
public final class DependencyGraph {
    /** The interval at which the owner should call {@link #rescan} while operations are undecided. */
    public static final long RESCAN_INTERVAL_NANOS = 10_000_000;

    /** Receives the graph's results. */
    public interface Listener {
        /** decision is recycled when this returns. */
        void onDecided(Decision decision, int outcome);

        /** A queue that {@link ChainPublisher} has published has become empty. */
        default void onChainEnd(long account) {}
    }

    final List<QueuePool> pools;

    /** The decisions that may have own reads that are not yet published. */
    final ArrayList<Decision> unpublishedDecisions = new ArrayList<>();

    private final Listener listener;
    private final boolean publishesReads;
    private final Long2ObjectHashMap<Decision> decisions = new Long2ObjectHashMap<>(16, 0.4f);
    private final ArrayList<Decision> freeDecisions = new ArrayList<>();
    private final ArrayList<Decision> readyDecisions = new ArrayList<>();
    private final ByteReader readsReader = new ByteReader();
    private final Bounds rescanBounds = new Bounds();
    private @Nullable Decision oldest;
    private @Nullable Decision newest;

    public DependencyGraph(List<QueuePool> pools, boolean publishesReads, Listener listener) {
        this.pools = pools;
        this.publishesReads = publishesReads;
        this.listener = listener;
    }

    public int getUndecidedCount() {
        return decisions.size();
    }

    /** Returns the undecided operation that was created first. */
    public @Nullable Decision getOldest() {
        return oldest;
    }

    public @Nullable Decision findDecision(long position) {
        return decisions.get(position);
    }

    /** Creates a decision that waits for every rank until it is given a shape. */
    public Decision createDecision(long position) {
        Decision decision = freeDecisions.isEmpty() ? new Decision() : freeDecisions.removeLast();
        decision.reset(position);
        decisions.put(position, decision);
        if (newest == null) {
            oldest = decision;
        } else {
            newest.newer = decision;
            decision.older = newest;
        }
        newest = decision;
        return decision;
    }

    public void attach(Decision decision, Entry entry) {
        entry.decision = decision;
        entry.nextOfDecision = decision.firstEntry;
        decision.firstEntry = entry;
        if (decision.failure != Decision.NO_FAILURE) {
            markReady(decision);
        }
    }

    /** Has the next drain evaluate the checks that were appended to queue without evaluation. */
    public void scheduleAdvance(AccountQueue queue) {
        queue.pool.markDirty(queue);
    }

    /** Adds a read of this node's own state. */
    public void addOwnRead(Decision decision, int rank, long read) {
        decision.ownReads.writeByte(rank).writeSignedVarint(read);
        decision.addRead(rank, read);
        markReady(decision);
        if (publishesReads && !decision.unpublished) {
            decision.unpublished = true;
            unpublishedDecisions.add(decision);
        }
    }

    /** Adds the body of a reads record. Repeated reads, from any replica, change nothing. */
    public void addRemoteReads(Decision decision, byte[] bytes, int offset, int length) {
        decision.addReads(readsReader.wrap(bytes, offset, length));
        markReady(decision);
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

    /** Propagates until nothing more can be settled or decided. */
    public void drain() {
        boolean advanced = true;
        while (advanced) {
            for (int index = 0; index < readyDecisions.size(); index++) {
                update(readyDecisions.get(index));
            }
            readyDecisions.clear();
            advanced = false;
            for (int index = 0; index < pools.size(); index++) {
                advanced |= advanceDirtyQueues(pools.get(index));
            }
        }
    }

    /** Settles what it can behind the checks that have not moved since the last call, and drains. */
    public void rescan() {
        drain();
        for (QueuePool pool : pools) {
            pool.trackedQueues.removeIf(queue -> {
                queue.rescan(rescanBounds, this);
                queue.tracked = queue.unsettledCount > 0 || queue.chained;
                return !queue.tracked;
            });
        }
        drain();
    }

    /** Adds the accounts that have been stalled with at least limit unsettled checks; returns all stalled checks. */
    public int findSaturatedAccounts(int limit, List<Long> accounts) {
        int stalledCheckCount = 0;
        for (QueuePool pool : pools) {
            for (AccountQueue queue : pool.trackedQueues) {
                // A queue that is merely long, and moves, is no reason to refuse work.
                if (queue.stalledRescanCount >= 20) {
                    stalledCheckCount += queue.unsettledCount;
                    if (queue.unsettledCount >= limit) {
                        accounts.add(queue.account);
                    }
                }
            }
        }
        return stalledCheckCount;
    }

    /** Removes every entry of a queue without deciding its operations. */
    public void discardEntries(AccountQueue queue) {
        for (Entry entry = queue.head; entry != null; entry = queue.head) {
            Decision decision = requireNonNull(entry.decision);
            if (decision.firstEntry == entry) {
                decision.firstEntry = entry.nextOfDecision;
            } else {
                Entry previous = requireNonNull(decision.firstEntry);
                while (previous.nextOfDecision != entry) {
                    previous = requireNonNull(previous.nextOfDecision);
                }
                previous.nextOfDecision = entry.nextOfDecision;
            }
            queue.resolve(entry, false);
        }
    }

    /** Recycles a decision that has no entries. The graph must be drained. */
    public void removeDecision(Decision decision) {
        decisions.remove(decision.position);
        if (decision.older == null) {
            oldest = decision.newer;
        } else {
            decision.older.newer = decision.newer;
        }
        if (decision.newer == null) {
            newest = decision.older;
        } else {
            decision.newer.older = decision.older;
        }
        decision.older = null;
        decision.newer = null;
        decision.position = 0;
        freeDecisions.add(decision);
    }

    private void markReady(Decision decision) {
        if (!decision.ready) {
            decision.ready = true;
            readyDecisions.add(decision);
        }
    }

    private void update(Decision decision) {
        decision.ready = false;
        int outcome = decision.decide();
        if (decision.knownOutcome != Outcome.UNDECIDED) {
            boolean contradicted = outcome == Outcome.UNDECIDED
                    ? decision.knownOutcome == Outcome.COMMITTED && decision.failure != Decision.NO_FAILURE
                    : outcome != decision.knownOutcome;
            if (contradicted) {
                throw new CorruptDataException("position=%d has outcome=%d elsewhere, but failure=%d here"
                        .formatted(decision.position, decision.knownOutcome, decision.failure));
            }
            outcome = decision.knownOutcome;
        }
        if (outcome != Outcome.UNDECIDED) {
            resolveEntries(decision, outcome == Outcome.COMMITTED, 0);
            listener.onDecided(decision, outcome);
            removeDecision(decision);
        } else if (decision.failure != Decision.NO_FAILURE) {
            // The operation cannot commit, so its amounts stop widening bounds; only the reported code is open.
            resolveEntries(decision, false, decision.getFailedRank());
        }
    }

    /** Resolves decision's entries, except that unsettled checks below keptRankLimit stay without their amounts. */
    private static void resolveEntries(Decision decision, boolean committed, int keptRankLimit) {
        Entry entry = decision.firstEntry;
        decision.firstEntry = null;
        while (entry != null) {
            Entry next = entry.nextOfDecision;
            AccountQueue queue = entry.getQueue();
            if (entry.code != Entry.SETTLED && entry.rank < keptRankLimit) {
                queue.abortAmount(entry);
                entry.nextOfDecision = decision.firstEntry;
                decision.firstEntry = entry;
            } else {
                if (entry.closes && committed) {
                    queue.pool.owner.onClosed(queue, entry);
                }
                queue.resolve(entry, committed);
            }
            if (queue.needsAdvance()) {
                queue.pool.markDirty(queue);
            }
            entry = next;
        }
    }

    private boolean advanceDirtyQueues(QueuePool pool) {
        boolean advanced = !pool.dirtyIds.isEmpty();
        while (!pool.dirtyIds.isEmpty()) {
            AccountQueue queue = pool.getQueue(pool.dirtyIds.popInt());
            queue.dirty = false;
            queue.advance(this);
            if (queue.isEmpty()) {
                if (queue.chained) {
                    queue.chained = false;
                    listener.onChainEnd(queue.account);
                }
                pool.owner.onEmpty(queue);
            }
        }
        return advanced;
    }
}
