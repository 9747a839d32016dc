package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.rpc.FairQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.function.LongSupplier;

/**
 * Runs a principal's token lists one at a time, and delays the next in proportion to the ranges that the last has examined.
 * Pages are built on the thread that serves every member, so a burst of large ones would stall all of them.
 */
final class TokenListPacer {
    private static final long DELAY_NANOS_PER_RANGE = 2000;

    private static final class Task {
        final PendingCall call;
        final LongSupplier sendPage;
        boolean isStarted;

        Task(PendingCall call, LongSupplier sendPage) {
            this.call = call;
            this.sendPage = sendPage;
        }
    }

    private final NodeRuntime runtime;
    private final Timers timers;
    private final FairQueue<Long, Task> queue = new FairQueue<>(1);

    TokenListPacer(NodeRuntime runtime, Timers timers) {
        this.runtime = runtime;
        this.timers = timers;
    }

    /** sendPage answers call, and returns the number of ranges that it has examined. */
    void scheduleList(PendingCall call, LongSupplier sendPage) {
        long principal = call.getToken().principalNumber();
        FairQueue.Entry<Long, Task> entry = queue.addTask(principal, new Task(call, sendPage), 1);
        call.addCleanup(() -> {
            if (!entry.getTask().isStarted) {
                queue.removeEntry(entry);
            }
        });
        runTasks();
    }

    private void runTasks() {
        for (var entry = queue.startNextTask(); entry != null; entry = queue.startNextTask()) {
            runTask(entry);
        }
    }

    private void runTask(FairQueue.Entry<Long, Task> entry) {
        Task task = entry.getTask();
        task.isStarted = true;
        long delayNanos = 0;
        if (task.call.isAbandoned()) {
            task.call.sendFailure(ErrorCode.UNAUTHENTICATED, "the token is revoked, or its connection has ended");
        } else if (!task.call.isAnswered()) {
            delayNanos = DELAY_NANOS_PER_RANGE * task.sendPage.getAsLong();
        }
        if (delayNanos < GatewaySettings.NANOS_PER_MILLI) {
            queue.removeEntry(entry);
        } else {
            timers.scheduleAt(runtime.getNanoTime() + delayNanos, () -> {
                queue.removeEntry(entry);
                runTasks();
            });
        }
    }
}
