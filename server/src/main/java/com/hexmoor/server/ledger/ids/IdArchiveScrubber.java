package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import org.jspecify.annotations.Nullable;

/**
 * Verifies one sealed partition in each step, with the summaries that lead to it. It restores archived ones from local
 * copies. Damage to one that is only local is corruption.
 */
final class IdArchiveScrubber {
    private static final long STEP_INTERVAL_NANOS = 30_000_000_000L;

    private final IdDirectory directory;
    private final @Nullable IdArchive archive;
    private final SealedFiles sealedFiles;
    private final StorageQueue queue;
    /** The next step takes the first partition that ends after it. */
    private long position;

    private long nextStepNanos;
    private boolean isRunning;

    /** It starts at a random position, so that restarts and the other replicas cover different partitions. */
    IdArchiveScrubber(
            NodeRuntime runtime,
            IdDirectory directory,
            @Nullable IdArchive archive,
            SealedFiles sealedFiles,
            long sealedPosition) {
        this.directory = directory;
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

    private long scrubLocalFile(SealedName name, @Nullable IdFile file) {
        if (file == null) {
            throw new CorruptDataException("file " + name.text() + " is missing, and is not archived");
        }
        if (!name.isPartition()) {
            return scrubNextChild(IdSummary.decode(file.readAll(), file.name));
        }
        IdFileVerifier.verifyFile(file.handle, file.name);
        return name.getLastPosition();
    }

    private long scrubNextChild(IdSummary summary) {
        for (IdSummary.Child child : summary.children()) {
            SealedName name = child.name();
            if (name.getLastPosition() <= position) {
                continue;
            }
            // An archived file may be deleted at any time, so it is opened before that check.
            IdFile local = directory.openIfPresent(name.text());
            try {
                if (!sealedFiles.isArchived(name)) {
                    return scrubLocalFile(name, local);
                }
            } finally {
                if (local != null) {
                    local.release();
                }
            }
            if (archive != null && archive.scrubObject(name) && !name.isPartition()) {
                IdSummary next;
                try {
                    next = IdSummary.decode(archive.readAll(name), name.text());
                } catch (ArchiveException | CorruptDataException exception) {
                    archive.reportReadFailure(name, exception);
                    return name.getLastPosition();
                }
                return scrubNextChild(next);
            }
            return name.getLastPosition();
        }
        return 0;
    }
}
