package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.List;

/** Verifies one sealed file that is only local in each step. Its damage is corruption, because no other copy exists. */
final class IdFileScrubber {
    private static final long STEP_INTERVAL_NANOS = 30_000_000_000L;

    private final IdDirectory directory;
    private final SealedFiles sealedFiles;
    private final StorageQueue queue;
    /** The next step takes the first files that end after it. */
    private long position;

    private long nextStepNanos;
    private boolean isRunning;

    /** It starts at a random position, so that frequent restarts leave no file unread. */
    IdFileScrubber(NodeRuntime runtime, IdDirectory directory, SealedFiles sealedFiles, long sealedPosition) {
        this.directory = directory;
        this.sealedFiles = sealedFiles;
        queue = new StorageQueue(runtime, "id-scrub");
        position = sealedPosition == 0 ? 0 : runtime.getRandom().nextLong(sealedPosition);
        nextStepNanos = runtime.getNanoTime() + STEP_INTERVAL_NANOS;
    }

    long doWork(long nowNanos) {
        queue.throwIfCorrupt();
        if (nowNanos >= nextStepNanos) {
            nextStepNanos = nowNanos + STEP_INTERVAL_NANOS;
            List<SealedName> names = sealedFiles.listNextUnarchivedFiles(position);
            if (!isRunning && !names.isEmpty()) {
                isRunning = true;
                position = names.getFirst().getLastPosition();
                queue.execute(() -> names.forEach(this::verifyFile), () -> isRunning = false);
            }
        }
        return nextStepNanos;
    }

    void close() {
        queue.close();
    }

    private void verifyFile(SealedName name) {
        IdFile file = directory.openIfPresent(name.text());
        if (file != null) {
            try {
                IdFileVerifier.verifyFile(file.handle, file.name);
            } finally {
                file.release();
            }
        } else if (!sealedFiles.isArchived(name)) {
            throw new CorruptDataException("file " + name.text() + " is missing, and is not archived");
        }
    }
}
