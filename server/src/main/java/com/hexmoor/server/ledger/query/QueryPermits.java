package com.hexmoor.server.ledger.query;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Limits the queries that have entered a background queue. The others wait here, where principals take turns, so one
 * principal's backlog delays another's query by one running query at most.
 */
final class QueryPermits {
    private final int permitCount;
    private final List<PendingQuery> holders = new ArrayList<>();

    /** By principal, least recently served first. */
    private final LinkedHashMap<Long, ArrayDeque<PendingQuery>> waiting = new LinkedHashMap<>();

    QueryPermits(int permitCount) {
        this.permitCount = permitCount;
    }

    /** Returns whether pending has a permit, which it keeps until it finishes. The first call queues it for one. */
    boolean tryAcquire(PendingQuery pending) {
        if (!pending.hasRequestedPermit) {
            pending.hasRequestedPermit = true;
            ArrayDeque<PendingQuery> queue = waiting.computeIfAbsent(pending.principal, _ -> new ArrayDeque<>());
            queue.removeIf(PendingQuery::isFinished);
            queue.add(pending);
        }
        holders.forEach(holder -> endTurn(holder.principal));
        holders.removeIf(PendingQuery::isFinished);
        while (!waiting.isEmpty() && holders.size() < permitCount) {
            PendingQuery next = waiting.firstEntry().getValue().poll();
            if (next == null) {
                waiting.pollFirstEntry();
            } else if (!next.isFinished()) {
                holders.add(next);
                endTurn(next.principal);
            }
        }
        return holders.contains(pending);
    }

    /** Takes the permit of pending, which may request one again. */
    void releasePermit(PendingQuery pending) {
        holders.remove(pending);
        pending.hasRequestedPermit = false;
    }

    private void endTurn(long principal) {
        ArrayDeque<PendingQuery> queue = waiting.get(principal);
        if (queue != null) {
            waiting.putLast(principal, queue);
        }
    }
}
