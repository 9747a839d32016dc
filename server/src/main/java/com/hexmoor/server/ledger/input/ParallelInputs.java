package com.hexmoor.server.ledger.input;

import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.WorkerPool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Executes the inputs of a node's replicas side by side. Replicas share no state, so this costs only the wakeups. */
public final class ParallelInputs {
    /** If one replica has more than this share of the input, its own pipeline makes better use of the workers. */
    private static final double MAX_LARGEST_SHARE = 0.7;

    private final WorkerPool workers;
    private final long bytesPerWorker;
    private final List<InputRunner> runners = new ArrayList<>();
    private long totalBytes;
    private long largestBytes;

    public ParallelInputs(NodeRuntime runtime) {
        workers = runtime.getWorkers();
        bytesPerWorker =
                (long) LedgerEngine.getParallelThreshold(runtime.getCluster().settings())
                        * LedgerEngine.TYPICAL_ITEM_BYTES;
    }

    public void addRunner(InputRunner runner) {
        long byteCount = runner.getReadyBytes();
        if (byteCount > 0) {
            runners.add(runner);
            totalBytes += byteCount;
            largestBytes = Math.max(largestBytes, byteCount);
        }
    }

    /** Executes the added runners' inputs if that is worthwhile, and forgets them. Each runner's doWork does the rest. */
    public void executeInputs(long nowNanos) {
        int taskCount =
                (int) Math.min(Math.min(workers.getWorkerCount(), runners.size()), 1 + totalBytes / bytesPerWorker);
        if (taskCount > 1 && largestBytes <= MAX_LARGEST_SHARE * totalBytes) {
            // Starting with the largest evens out the end.
            runners.sort(Comparator.comparingLong(InputRunner::getReadyBytes).reversed());
            var nextIndex = new AtomicInteger();
            // Further workers could only wait for the largest.
            workers.runAll((int) Math.min(taskCount, Math.ceilDiv(totalBytes, largestBytes)), _ -> {
                for (int index = nextIndex.getAndIncrement();
                        index < runners.size();
                        index = nextIndex.getAndIncrement()) {
                    runners.get(index).executeOnWorker(nowNanos);
                }
            });
        }
        runners.clear();
        totalBytes = 0;
        largestBytes = 0;
    }
}
