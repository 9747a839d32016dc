package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.rpc.FairBudget;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** The threads for one kind of storage, and the checks that wait for them. Operations precede lookups. */
final class ColdCheckPool {
    private static final int MIN_PURGE_COUNT = 512;

    /** Puts checks whose reads are adjacent in one batch: searches by file and key, and then matches by position. */
    private static final Comparator<ColdCheck> READ_ORDER = Comparator.<ColdCheck>comparingLong(
                    check -> check.state == ColdCheck.State.MATCH
                            ? check.getOldestCandidate()
                            : Long.MIN_VALUE + check.archivedFilePosition)
            .thenComparingLong(check -> check.key.hash() >>> IdSource.KEY_SHIFT);

    /**
     * @param lookupThreadCount the threads that lookups may occupy
     * @param minSplitCount the batches into which waiting lookups are split even if fewer threads are idle
     * @param intervalNanos the time between the starts of batches below minBatchSize
     */
    record Policy(
            int threadCount,
            int lookupThreadCount,
            int minSplitCount,
            int minBatchSize,
            int maxBatchSize,
            long intervalNanos,
            boolean sortsChecks) {
        /** Waking a thread costs as much as dozens of reads from the page cache. */
        static final Policy LOCAL = new Policy(4, 2, 1, 256, 1024, 2_000_000, false);

        /** The records of retries must delay neither execution nor the searches of fresh ids. */
        static final Policy RETRIES = new Policy(2, 2, 1, 256, 2048, 2_000_000, true);

        /** Latency dominates a request to the archive, and a batch makes its requests in turn, so checks are spread over all threads. */
        static final Policy ARCHIVE = new Policy(40, 32, 32, 1, 1024, 0, true);
    }

    record Worker(BackgroundQueue queue, ColdSearch search) {}

    /** The checks of one task, which are all operations or all lookups. */
    static final class Batch {
        final Worker worker;
        final List<ColdCheck> checks;
        final boolean hasLookups;
        private final long queuedNanos;

        private Batch(Worker worker, List<ColdCheck> checks) {
            this.worker = worker;
            this.checks = checks;
            hasLookups = !checks.getFirst().isUrgent();
            queuedNanos = checks.getFirst().queuedNanos;
        }
    }

    private final Policy policy;
    private final IdCheckQueues.LookupBudget budget;
    private final ArrayDeque<Worker> idleWorkers;
    private final ArrayDeque<ColdCheck> operations = new ArrayDeque<>();
    private final ArrayDeque<ColdCheck> lookups = new ArrayDeque<>();

    /** The batches of the last split of lookups that have no thread yet. */
    private final ArrayDeque<List<ColdCheck>> splitLookups = new ArrayDeque<>();

    /** Oldest first. */
    private final List<Batch> operationBatches = new ArrayList<>();

    private int operationCount;
    private int lookupBatchCount;
    private long lookupBytes;
    private long nextStartNanos;
    private int nextPurgeCount = MIN_PURGE_COUNT;

    ColdCheckPool(Policy policy, List<Worker> workers, IdCheckQueues.LookupBudget budget) {
        this.policy = policy;
        idleWorkers = new ArrayDeque<>(workers);
        this.budget = budget;
    }

    /** Returns false for a retry's lookup above the memory limit. Queries have a limit of their own. */
    boolean tryAdd(ColdCheck check) {
        if (check.isUrgent()) {
            operationCount++;
            return operations.add(check);
        }
        if (FairBudget.computeAvailableAmount(lookupBytes, budget.freeBytes) <= 0 && check.isRetryLookup()) {
            return false;
        }
        chargeBudget(ColdCheck.estimateBytes(check.payload));
        return lookups.add(check);
    }

    /** Passes the cancelled lookups to onRemoved whenever the queue has doubled, as it does while the archive hangs. */
    void purgeCancelled(Consumer<ColdCheck> onRemoved) {
        if (lookups.size() < nextPurgeCount) {
            return;
        }
        for (int remaining = lookups.size(); remaining > 0; remaining--) {
            ColdCheck check = lookups.remove();
            if (check.lookup != null && check.lookup.isCancelled()) {
                chargeBudget(-ColdCheck.estimateBytes(check.payload));
                check.hasFailed = true;
                onRemoved.accept(check);
            } else {
                lookups.add(check);
            }
        }
        nextPurgeCount = Math.max(MIN_PURGE_COUNT, 2 * lookups.size());
    }

    void removeDelivered() {
        operationCount -= operations.size();
        operations.removeIf(check -> check.isDelivered);
        operationCount += operations.size();
    }

    /** Returns the number of waiting and running operations. */
    int getOperationCount() {
        return operationCount;
    }

    /** Returns how long the oldest operation has been in this pool. */
    long getDelayNanos(long nowNanos) {
        if (!operationBatches.isEmpty()) {
            return nowNanos - operationBatches.getFirst().queuedNanos;
        }
        return operations.isEmpty() ? 0 : nowNanos - operations.getFirst().queuedNanos;
    }

    /** Passes the batches that are due to startBatch, and returns when to call again. */
    long startBatches(long nowNanos, Consumer<Batch> startBatch) {
        int waitingCount = operations.size() + lookups.size();
        if (waitingCount == 0 && splitLookups.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextStartNanos && waitingCount < policy.minBatchSize) {
            return nextStartNanos;
        }
        // Rounded, so that the indexes of a node start their batches together.
        nextStartNanos = nowNanos + policy.intervalNanos - Math.floorMod(nowNanos, Math.max(1, policy.intervalNanos));
        takeBatches(operations, idleWorkers.size()).forEach(checks -> startBatch.accept(createBatch(checks)));
        while (countIdleLookupThreads() > 0 && !(splitLookups.isEmpty() && lookups.isEmpty())) {
            if (splitLookups.isEmpty()) {
                splitLookups.addAll(takeBatches(lookups, Math.max(countIdleLookupThreads(), policy.minSplitCount)));
            }
            startBatch.accept(createBatch(splitLookups.remove()));
        }
        return Long.MAX_VALUE;
    }

    private int countIdleLookupThreads() {
        return Math.min(idleWorkers.size(), policy.lookupThreadCount - lookupBatchCount);
    }

    /** Removes the oldest checks from waiting, and splits them into at most maxBatchCount batches. */
    private List<List<ColdCheck>> takeBatches(ArrayDeque<ColdCheck> waiting, int maxBatchCount) {
        int checkCount = Math.min(waiting.size(), maxBatchCount * policy.maxBatchSize);
        if (checkCount == 0) {
            return List.of();
        }
        List<ColdCheck> taken = new ArrayList<>(checkCount);
        while (taken.size() < checkCount) {
            taken.add(waiting.remove());
        }
        if (policy.sortsChecks) {
            taken.sort(READ_ORDER);
        }
        int batchSize = Math.ceilDiv(checkCount, Math.clamp(checkCount / policy.minBatchSize, 1, maxBatchCount));
        List<List<ColdCheck>> batches = new ArrayList<>();
        for (int start = 0; start < checkCount; start += batchSize) {
            batches.add(new ArrayList<>(taken.subList(start, Math.min(checkCount, start + batchSize))));
        }
        return batches;
    }

    private Batch createBatch(List<ColdCheck> checks) {
        var batch = new Batch(idleWorkers.pop(), checks);
        if (batch.hasLookups) {
            lookupBatchCount++;
        } else {
            operationBatches.add(batch);
        }
        return batch;
    }

    void finishBatch(Batch batch) {
        idleWorkers.push(batch.worker);
        if (batch.hasLookups) {
            lookupBatchCount--;
            batch.checks.forEach(check -> chargeBudget(-ColdCheck.estimateBytes(check.payload)));
        } else {
            operationBatches.remove(batch);
            operationCount -= batch.checks.size();
        }
    }

    /** No other call may follow. */
    void close() {
        chargeBudget(-lookupBytes);
    }

    private void chargeBudget(long byteCount) {
        lookupBytes += byteCount;
        budget.freeBytes -= byteCount;
    }
}
