package com.hexmoor.server.gateway.read;

import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.connection.PrincipalUsage;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * Spreads the decoding of a principal's large requests over time. One takes up to a millisecond, and a burst of them would
 * otherwise delay every frame and outcome that arrived after it.
 */
public final class RequestPacer {
    static final int MIN_FRAME_BYTES = 1024;

    private static final int BYTES_PER_MILLI = 16 << 10;

    public record Task(int frameBytes, Runnable handleFrame) {}

    private final NodeRuntime runtime;
    private final Timers timers;
    private final long maxQueuedBytes;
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
    void addTask(PrincipalUsage principal, Task task) {
        if (queuedBytes + task.frameBytes > maxQueuedBytes) {
            task.handleFrame.run();
            return;
        }
        principal.pacedRequests.add(task);
        queuedBytes += task.frameBytes;
        runTasks(principal);
    }

    private void runTasks(PrincipalUsage principal) {
        while (principal.recentRequestBytes < BYTES_PER_MILLI && !principal.pacedRequests.isEmpty()) {
            if (principal.recentRequestBytes == 0) {
                timers.scheduleAt(runtime.getNanoTime() + GatewaySettings.NANOS_PER_MILLI, () -> {
                    principal.recentRequestBytes = 0;
                    runTasks(principal);
                });
            }
            Task task = principal.pacedRequests.removeFirst();
            principal.recentRequestBytes += task.frameBytes;
            queuedBytes -= task.frameBytes;
            task.handleFrame.run();
        }
    }
}
