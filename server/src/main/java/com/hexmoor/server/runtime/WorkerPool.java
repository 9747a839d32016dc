package com.hexmoor.server.runtime;

import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/** Fork-join parallelism for the node thread. */
public interface WorkerPool {
    /** Returns the number of workers, counting the node thread: 1 to 8. */
    int getWorkerCount();

    /**
     * Runs task once for each index in [0, taskCount), in any order and concurrently, and returns when all end. Task 0 runs
     * on the calling thread.
     */
    void runAll(int taskCount, IntConsumer task);

    /** Polls condition, which a task that has already started must make true. A task that has not may never run meanwhile. */
    void waitUntil(BooleanSupplier condition);
}
