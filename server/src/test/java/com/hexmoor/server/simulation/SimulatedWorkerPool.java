package com.hexmoor.server.simulation;

import com.hexmoor.server.runtime.WorkerPool;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Runs the tasks one at a time in a random order, which exposes any dependence between them. */
record SimulatedWorkerPool(int workerCount, RandomGenerator random) implements WorkerPool {
    @Override
    public int getWorkerCount() {
        return workerCount;
    }

    @Override
    public void waitUntil(BooleanSupplier condition) {
        if (!condition.getAsBoolean()) {
            throw new IllegalStateException("a task waits for one that has not started");
        }
    }

    @Override
    public void runAll(int taskCount, IntConsumer task) {
        int[] remainingTasks = IntStream.range(0, taskCount).toArray();
        for (int remainingCount = taskCount; remainingCount > 0; remainingCount--) {
            int index = random.nextInt(remainingCount);
            task.accept(remainingTasks[index]);
            remainingTasks[index] = remainingTasks[remainingCount - 1];
        }
    }
}
