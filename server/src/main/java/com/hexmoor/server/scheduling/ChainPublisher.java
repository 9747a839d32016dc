package com.hexmoor.server.scheduling;

import com.hexmoor.server.messages.ResultStream;
import java.util.BitSet;
import java.util.function.LongSupplier;

/**
 * Publishes what a replica's graph knows about its undecided operations: the settled reads, and for each account with
 * an unsettled check its queue as a chain.
 *
 * <p>A chain's first link has the exact balance as its delta. Each later link's delta is the committed amounts since
 * the previous link, without any published link's amount, which the receiver adds itself if that link commits.
 */
public final class ChainPublisher {
    private final DependencyGraph graph;

    /** The tags of the accounts whose unordered legs new chains need. */
    private final BitSet neededTags = new BitSet();

    private long linkCount;
    private LongSupplier maxNewEntryBytes = () -> Long.MAX_VALUE;

    public ChainPublisher(DependencyGraph graph) {
        this.graph = graph;
    }

    /** Returns the number of links published so far. */
    public long getLinkCount() {
        return linkCount;
    }

    /**
     * Limits the heap of the entries that one publication's new chains create. An account that exceeds it gets no chain, and the
     * replica settles its checks alone.
     */
    public void setMaxNewEntryBytes(LongSupplier maxBytes) {
        maxNewEntryBytes = maxBytes;
    }

    /** Makes the next publication complete, for a receiver that starts with no reads and no chains. */
    public void restart() {
        graph.unpublishedReads.clear();
        for (Decision decision = graph.getOldest(); decision != null; decision = graph.getNewer(decision)) {
            decision.writeOwnReads(graph.unpublishedReads.continueRecord(decision.position));
        }
        graph.pool.trackers.forEach(QueueTracker::endChain);
    }

    public void publishReads(int ledger, ResultStream out) {
        graph.unpublishedReads.drainTo(out, ledger, graph);
    }

    /** The graph must be drained. */
    public void publishChains(ResultStream out) {
        orderLegsOfNewChains();
        for (int index = 0; index < graph.pool.trackers.size(); index++) {
            publishChain(graph.pool.trackers.get(index), out);
        }
    }

    private void orderLegsOfNewChains() {
        long legCount = 0;
        for (int index = 0; index < graph.pool.trackers.size(); index++) {
            QueueTracker tracker = graph.pool.trackers.get(index);
            if (tracker.unsettledCount > 0
                    && tracker.queue.evicted == null
                    && tracker.queue.unorderedCount > 0
                    && legCount + tracker.queue.unorderedCount
                            <= maxNewEntryBytes.getAsLong() / QueuePool.ENTRY_BYTES) {
                neededTags.set(tracker.queue.tag);
                legCount += tracker.queue.unorderedCount;
            }
        }
        if (legCount > 0) {
            graph.orderLegs(neededTags::get, legCount);
            neededTags.clear();
        }
    }

    private void publishChain(QueueTracker tracker, ResultStream out) {
        AccountQueue queue = tracker.queue;
        if (tracker.unsettledCount > 0) {
            tracker.linksSinceUnsettled = 0;
            if (!tracker.chained && queue.unorderedCount == 0 && queue.evicted == null) {
                tracker.chained = true;
                tracker.firstUnpublished = queue.sentinel.next;
                tracker.linkCorrection = 0;
            }
        } else if (tracker.chained && tracker.linksSinceUnsettled > 2 * queue.entryCount) {
            // By now, continuing has cost more than a restart of the chain would.
            tracker.endChain();
            out.addChainEnd(queue.account);
        }
        while (!tracker.firstUnpublished.isSentinel()) {
            Entry entry = tracker.firstUnpublished;
            if (entry.isUpdate || entry.reservedBounds != null || entry.awaitsHold()) {
                return;
            }
            tracker.linkCorrection += entry.delta;
            if (!entry.isBalanceRead) {
                out.addChainLink(
                        entry.position,
                        queue.account,
                        tracker.linkCorrection,
                        entry.amount,
                        Rank.getSharedRank(entry.rank),
                        entry.rank < Rank.FIRST_LOCAL ? entry.getCode() : Entry.SETTLED,
                        entry.getMinimum(),
                        entry.getMaximum());
                tracker.linkCorrection = 0;
                tracker.linksSinceUnsettled++;
                linkCount++;
            }
            tracker.firstUnpublished = entry.next;
        }
    }
}
