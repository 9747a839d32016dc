package com.hexmoor.server.storage.ids;

import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.storage.StorageQueue;

/** Verifies one archived partition in each step, with the summaries that lead to it, and restores them from local copies. */
final class IdArchiveScrubber {
    private static final long STEP_INTERVAL_NANOS = 30_000_000_000L;

    private final IdArchive archive;
    private final SealedFiles sealedFiles;
    private final StorageQueue queue;
    /** The next step takes the first partition that ends after it. */
    private long position;

    private long nextStepNanos;
    private boolean isRunning;

    /** It starts at a random position, so that restarts and the other replicas cover different partitions. */
    IdArchiveScrubber(NodeRuntime runtime, IdArchive archive, SealedFiles sealedFiles, long sealedPosition) {
        this.archive = archive;
        this.sealedFiles = sealedFiles;
        queue = new StorageQueue(runtime, "id-scrub");
        position = sealedPosition == 0 ? 0 : runtime.getRandom().nextLong(sealedPosition);
        nextStepNanos = runtime.getNanoTime() + STEP_INTERVAL_NANOS;
    }

    long doWork(long nowNanos, IdView view) {
        queue.throwIfCorrupt();
        if (nowNanos >= nextStepNanos) {
            nextStepNanos = nowNanos + STEP_INTERVAL_NANOS;
            if (!isRunning && !view.openSummaries.isEmpty()) {
                isRunning = true;
                view.retain();
                queue.execute(() -> position = scrubNextPartition(view), () -> isRunning = false);
                queue.releaseAfterTasks(view::release);
            }
        }
        return nextStepNanos;
    }

    void close() {
        queue.close();
    }

    /** Returns the position at which to continue, which is 0 after the last partition. */
    private long scrubNextPartition(IdView view) {
        for (IdFile file : view.openSummaries.reversed()) {
            long lastPosition = scrubNextChild(IdSummary.decode(file.readAll(), file.name));
            if (lastPosition > 0) {
                return lastPosition;
            }
        }
        return 0;
    }

    private long scrubNextChild(IdSummary summary) {
        for (IdSummary.Child child : summary.children()) {
            SealedName name = child.name();
            if (name.getLastPosition() <= position) {
                continue;
            }
            if (sealedFiles.isArchived(name) && archive.scrubObject(name) && !name.isPartition()) {
                IdSummary next;
                try {
                    next = IdSummary.decode(archive.readAll(name), name.text());
                } catch (ArchiveException | CorruptDataException exception) {
                    archive.reportFailure(exception);
                    return name.getLastPosition();
                }
                return scrubNextChild(next);
            }
            return name.getLastPosition();
        }
        return 0;
    }
}
