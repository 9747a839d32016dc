package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.List;
import java.util.stream.Stream;

/** The threads that a node's indexes share for small batches of cached reads, so that one wake-up serves many ledgers, and their memory for lookups. */
public final class IdCheckQueues {
    private static final int MAX_QUEUE_COUNT = 3;

    /** The heap that the lookups in one kind of pool may still take. For the node thread. */
    static final class LookupBudget {
        long freeBytes;

        LookupBudget(NodeRuntime runtime) {
            freeBytes = Math.clamp(runtime.getMemoryBytes() / 128, 1 << 20, 16 << 20);
        }
    }

    final LookupBudget searchBudget;
    final LookupBudget retryBudget;
    final LookupBudget archiveBudget;

    private final List<BackgroundQueue> operationQueues;
    private final List<BackgroundQueue> lookupQueues;

    public IdCheckQueues(NodeRuntime runtime) {
        searchBudget = new LookupBudget(runtime);
        retryBudget = new LookupBudget(runtime);
        archiveBudget = new LookupBudget(runtime);
        operationQueues = createQueues(runtime, "id-check");
        lookupQueues = createQueues(runtime, "id-lookup");
    }

    BackgroundQueue getQueue(int ledger, boolean hasLookups) {
        return (hasLookups ? lookupQueues : operationQueues).get(ledger % operationQueues.size());
    }

    private static List<BackgroundQueue> createQueues(NodeRuntime runtime, String name) {
        return Stream.generate(() -> runtime.createBackgroundQueue(name))
                .limit(Math.min(MAX_QUEUE_COUNT, runtime.getWorkers().getWorkerCount()))
                .toList();
    }
}
