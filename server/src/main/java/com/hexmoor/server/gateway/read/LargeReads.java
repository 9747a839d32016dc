package com.hexmoor.server.gateway.read;

import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.rpc.FairQueue;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * Starts a principal's large balance reads a few at a time. Relays and replicas serve reads in line with transfers, so
 * every member would wait for all the reads that one has started.
 */
final class LargeReads {
    private static final int MIN_ACCOUNT_COUNT = 100;
    private static final int MAX_RUNNING_ACCOUNT_COUNT = 8192;

    /** A read that takes longer waits for an undecided transfer, and must not hold up the principal's others. */
    private static final long TURN_TIMEOUT_NANOS = 100_000_000;

    private record Read(PendingCall call, Runnable start) {}

    private final NodeRuntime runtime;
    private final Timers timers;
    private final FairQueue<Long, Read> queue = new FairQueue<>(MAX_RUNNING_ACCOUNT_COUNT);

    LargeReads(NodeRuntime runtime, Timers timers) {
        this.runtime = runtime;
        this.timers = timers;
    }

    /** Runs startRead at once or in its turn, unless call is answered before that. */
    void scheduleRead(PendingCall call, int accountCount, Runnable startRead) {
        if (accountCount < MIN_ACCOUNT_COUNT) {
            startRead.run();
            return;
        }
        FairQueue.Entry<Long, Read> entry =
                queue.addTask(call.getToken().principalNumber(), new Read(call, startRead), accountCount);
        call.addCleanup(() -> queue.removeEntry(entry));
        startReads();
    }

    private void startReads() {
        for (var entry = queue.startNextTask(); entry != null; entry = queue.startNextTask()) {
            startRead(entry);
        }
    }

    private void startRead(FairQueue.Entry<Long, Read> entry) {
        Read read = entry.getTask();
        read.start.run();
        if (!read.call.isAnswered()) {
            Timers.Timer timer = timers.scheduleAt(runtime.getNanoTime() + TURN_TIMEOUT_NANOS, () -> {
                queue.removeEntry(entry);
                startReads();
            });
            read.call.addCleanup(() -> {
                timers.cancelTimer(timer);
                startReads();
            });
        }
    }
}
