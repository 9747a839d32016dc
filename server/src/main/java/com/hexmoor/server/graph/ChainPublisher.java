package com.hexmoor.server.graph;

import com.hexmoor.server.wire.ResultStream;

/**
 * Publishes what a replica's graph knows about its undecided operations: the settled reads, and for each account with
 * an unsettled check its queue as a chain.
 *
 * <p>A chain's first link has the exact balance as its delta. Each later link's delta is the committed amounts since
 * the previous link, without any published link's amount, which the receiver adds itself if that link commits.
 */
public final class ChainPublisher {
    private final DependencyGraph graph;
    private long linkCount;

    public ChainPublisher(DependencyGraph graph) {
        this.graph = graph;
    }

    /** Returns the number of links published so far. */
    public long getLinkCount() {
        return linkCount;
    }

    /** Makes the next publication complete, for a receiver that starts with no reads and no chains. */
    public void restart() {
        for (Decision decision = graph.getOldest(); decision != null; decision = decision.newer) {
            decision.publishedReadBytes = 0;
            if (!decision.unpublished) {
                decision.unpublished = true;
                graph.unpublishedDecisions.add(decision);
            }
        }
        for (QueuePool pool : graph.pools) {
            pool.trackedQueues.forEach(ChainPublisher::endChain);
        }
    }

    public void publishReads(int ledger, ResultStream out) {
        for (int index = 0; index < graph.unpublishedDecisions.size(); index++) {
            Decision decision = graph.unpublishedDecisions.get(index);
            decision.unpublished = false;
            int offset = decision.publishedReadBytes;
            int length = decision.ownReads.getLength() - offset;
            if (decision.position != 0 && length > 0) {
                out.addReads(decision.position, ledger, decision.ownReads.getArray(), offset, length);
                decision.publishedReadBytes += length;
            }
        }
        graph.unpublishedDecisions.clear();
    }

    public void publishChains(ResultStream out) {
        for (QueuePool pool : graph.pools) {
            for (int index = 0; index < pool.trackedQueues.size(); index++) {
                publishChain(pool.trackedQueues.get(index), out);
            }
        }
    }

    private void publishChain(AccountQueue queue, ResultStream out) {
        if (queue.unsettledCount > 0) {
            queue.linksSinceUnsettled = 0;
            if (!queue.chained) {
                queue.chained = true;
                queue.firstUnpublished = queue.head;
                queue.linkCorrection = 0;
            }
        } else if (queue.chained && queue.linksSinceUnsettled > 2 * queue.entryCount) {
            // By now, continuing has cost more than a restart of the chain would.
            endChain(queue);
            out.addChainEnd(queue.account);
        }
        Entry entry = queue.firstUnpublished;
        for (; entry != null && !entry.closes; entry = entry.next) {
            queue.linkCorrection += entry.delta;
            if (entry.decision != null) {
                out.addChainLink(
                        entry.decision.position,
                        queue.account,
                        queue.linkCorrection,
                        entry.amount,
                        entry.rank,
                        entry.code,
                        entry.minimum,
                        entry.maximum);
                queue.linkCorrection = 0;
                queue.linksSinceUnsettled++;
                linkCount++;
            }
        }
        queue.firstUnpublished = entry;
    }

    private static void endChain(AccountQueue queue) {
        queue.chained = false;
        queue.firstUnpublished = null;
    }
}
