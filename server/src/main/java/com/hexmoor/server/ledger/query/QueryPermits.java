package com.hexmoor.server.ledger.query;

import com.hexmoor.server.rpc.FairQueue;
import java.util.ArrayList;
import java.util.List;

/**
 * Limits the queries that have entered a background queue. The others wait here, where principals take turns, so one
 * principal's backlog delays another's query by one running query at most.
 */
final class QueryPermits {
    private final int permitCount;
    private final List<PendingQuery> holders = new ArrayList<>();
    private final FairQueue<Long, PendingQuery> queue = new FairQueue<>(Long.MAX_VALUE);

    QueryPermits(int permitCount) {
        this.permitCount = permitCount;
    }

    /** Returns whether pending has a permit, which it keeps until it finishes. The first call queues it for one. */
    boolean tryAcquire(PendingQuery pending) {
        // A query can be cancelled while it searches the id index, and would then never return a permit.
        if (pending.isFinished()) {
            return false;
        }
        if (!pending.hasRequestedPermit()) {
            FairQueue.Entry<Long, PendingQuery> entry = queue.addTask(pending.principal, pending, 1);
            pending.permitRelease = () -> {
                queue.removeEntry(entry);
                holders.remove(pending);
            };
        }
        while (holders.size() < permitCount) {
            FairQueue.Entry<Long, PendingQuery> next = queue.startNextTask();
            if (next == null) {
                break;
            }
            holders.add(next.getTask());
        }
        return holders.contains(pending);
    }
}
