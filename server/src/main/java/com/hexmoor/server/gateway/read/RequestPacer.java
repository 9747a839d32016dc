package com.hexmoor.server.gateway.read;

import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.rpc.FairQueue;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * Spreads the decoding of a principal's large requests over time. One takes up to a millisecond, and a burst of them would
 * otherwise delay every frame and outcome that arrived after it.
 */
final class RequestPacer {
    static final int MIN_FRAME_BYTES = 1024;

    private static final int BYTES_PER_MILLI = 16 << 10;

    record Task(int frameBytes, Runnable handleFrame) {}

    private final NodeRuntime runtime;
    private final Timers timers;
    private final long maxQueuedBytes;

    /** A task counts as running for a millisecond after it was handled. */
    private final FairQueue<Long, Task> queue = new FairQueue<>(BYTES_PER_MILLI);

    private long queuedBytes;

    RequestPacer(NodeRuntime runtime, Timers timers, long maxQueuedBytes) {
        this.runtime = runtime;
        this.timers = timers;
        this.maxQueuedBytes = maxQueuedBytes;
    }

    boolean isEmpty() {
        return queuedBytes == 0;
    }

    /** Beyond the memory limit it runs task at once, where the read permits refuse it. */
    void addTask(long principal, Task task) {
        if (queuedBytes + task.frameBytes > maxQueuedBytes) {
            task.handleFrame.run();
            return;
        }
        queue.addTask(principal, task, task.frameBytes);
        queuedBytes += task.frameBytes;
        runTasks();
    }

    private void runTasks() {
        for (var entry = queue.startNextTask(); entry != null; entry = queue.startNextTask()) {
            runTask(entry);
        }
    }

    private void runTask(FairQueue.Entry<Long, Task> entry) {
        timers.scheduleAt(runtime.getNanoTime() + GatewaySettings.NANOS_PER_MILLI, () -> {
            queue.removeEntry(entry);
            runTasks();
        });
        queuedBytes -= entry.getTask().frameBytes;
        entry.getTask().handleFrame.run();
    }
}
