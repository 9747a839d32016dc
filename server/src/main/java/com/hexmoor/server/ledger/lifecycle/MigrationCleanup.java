package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.server.files.DiskReserve;
import com.hexmoor.server.ledger.history.Version1History;
import com.hexmoor.server.ledger.recovery.ReplicaDirectory;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the segments of a version 1 history that are durable in the new generation, once the migrations have used half
 * of the disk's spare space. The new history can be as large as the old one.
 */
final class MigrationCleanup {
    private final NodeRuntime runtime;
    private final Version1History history;
    private final BackgroundQueue queue;
    private final long thresholdBytes;
    private boolean isActive;
    private boolean isDeleting;
    // The replica's positions at one moment. A sync beyond the first has every outcome through the second.
    private long executedPosition;
    private long decidedPosition;

    private MigrationCleanup(NodeRuntime runtime, Version1History history, BackgroundQueue queue) {
        this.runtime = runtime;
        this.history = history;
        this.queue = queue;
        thresholdBytes = runtime.getDisk().getFreeBytes() / 2 + DiskReserve.getBytes(runtime) / 2;
    }

    /** Returns null unless the current generation migrates a history. */
    static @Nullable MigrationCleanup createIfNeeded(
            NodeRuntime runtime, ReplicaDirectory directory, BackgroundQueue queue) {
        Version1History history = directory.openMigratedHistory();
        return history == null ? null : new MigrationCleanup(runtime, history, queue);
    }

    void doWork(Replica replica) {
        if (!replica.isRecovering() || isDeleting) {
            return;
        }
        isActive = isActive || runtime.getDisk().getFreeBytes() < thresholdBytes;
        if (!isActive) {
            return;
        }
        if (replica.getDurablePosition() > executedPosition) {
            long migratedPosition = decidedPosition;
            executedPosition = replica.getExecutedPosition();
            decidedPosition = replica.getDecidedPosition();
            isDeleting = true;
            queue.execute(() -> history.deleteSegmentsBefore(migratedPosition), () -> isDeleting = false);
        }
        replica.expediteSync(executedPosition + 1);
    }
}
