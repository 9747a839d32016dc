package com.hexmoor.server.ledger.recovery;

import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.HashSet;
import java.util.Set;

/**
 * Deletes the files that a rebuild has replaced, once the new ones are durable. If the disk cannot hold both, it deletes
 * them as soon as two siblings are ready, because the files are then not the last copy of anything.
 */
public final class GenerationCleanup {
    private static final long POLL_INTERVAL_NANOS = 1_000_000_000;
    private static final int MIN_READY_SIBLINGS = 2;

    private final int ledger;
    private final ReplicaDirectory directory;
    private final ReplicaClient siblings;

    private final BackgroundQueue queue;

    /** The node indexes of the siblings that have reported themselves ready since the last poll. */
    private final Set<Integer> readySiblings = new HashSet<>();

    private long nextPollNanos;

    public GenerationCleanup(int ledger, ReplicaDirectory directory, ReplicaClient siblings, BackgroundQueue queue) {
        this.ledger = ledger;
        this.directory = directory;
        this.siblings = siblings;

        this.queue = queue;
    }

    public void onSiblingReady(int node) {
        readySiblings.add(node);
    }

    /** The node's housekeeping calls this often enough, so it returns no deadline. */
    public void doWork(long nowNanos, boolean isDurable, boolean isDiskLow) {
        if (!directory.hasEarlierGenerations()) {
            return;
        }
        if (isDiskLow && nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
            readySiblings.clear();
            SiblingPositions.requestStatuses(siblings, ledger);
        }
        if (isDurable || (isDiskLow && readySiblings.size() >= MIN_READY_SIBLINGS)) {
            queue.execute(directory.takeDeletionTask(), () -> {});
        }
    }
}
