package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** In each step, verifies one sealed file that is only local, and a part of a run or of a file of digests. Damage is corruption, because no other copy exists. */
final class IdFileScrubber {
    private static final long STEP_INTERVAL_NANOS = 30_000_000_000L;

    private static final int STEP_PAGE_COUNT = 32 << 10;

    private final IdDirectory directory;
    private final IdTiers tiers;
    private final ClaimDigests digests;
    private final SealedFiles sealedFiles;
    private final StorageQueue queue;
    /** The next step takes the first files that end after it. */
    private long position;

    private long nextStepNanos;
    private boolean isRunning;

    /** The runs that the present pass has yet to read. */
    private final ArrayDeque<VerifiableFile> pendingRuns = new ArrayDeque<>();
    /** Of the first pending run, once a step has started it. */
    private VerifiableFile.@Nullable Verifier runVerifier;

    private boolean isReadingRun;
    private boolean isExpedited;

    /** It starts at a random position, so that frequent restarts leave no file unread. */
    IdFileScrubber(
            NodeRuntime runtime,
            IdDirectory directory,
            SealedFiles sealedFiles,
            IdTiers tiers,
            ClaimDigests digests,
            long sealedPosition) {
        this.digests = digests;
        this.tiers = tiers;
        this.directory = directory;
        this.sealedFiles = sealedFiles;
        queue = new StorageQueue(runtime, "id-scrub");
        position = sealedPosition == 0 ? 0 : runtime.getRandom().nextLong(sealedPosition);
        nextStepNanos = runtime.getNanoTime() + STEP_INTERVAL_NANOS;
    }

    long doWork(long nowNanos) {
        queue.throwIfCorrupt();
        if (!isReadingRun && (isExpedited || nowNanos >= nextStepNanos)) {
            startRunStep();
        }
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

    /** Reads every run without pauses, once. */
    void expediteRuns() {
        isExpedited = true;
        listRuns().stream().filter(run -> !pendingRuns.contains(run)).forEach(pendingRuns::add);
    }

    boolean isExpedited() {
        return isExpedited;
    }

    void close() {
        queue.close();
    }

    private List<VerifiableFile> listRuns() {
        return Stream.of(tiers.getFilteredRuns(), tiers.getColdRuns(), digests.getFiles())
                .<VerifiableFile>flatMap(List::stream)
                .toList();
    }

    private void startRunStep() {
        List<VerifiableFile> liveRuns = listRuns();
        if (pendingRuns.isEmpty() && !isExpedited) {
            pendingRuns.addAll(liveRuns);
        }
        // The merge that has replaced a run has also read it.
        while (!pendingRuns.isEmpty() && !liveRuns.contains(pendingRuns.element())) {
            finishRun();
        }
        VerifiableFile run = pendingRuns.peek();
        if (run == null) {
            isExpedited = false;
            return;
        }
        VerifiableFile.Verifier verifier = runVerifier == null ? run.createVerifier() : runVerifier;
        runVerifier = verifier;
        isReadingRun = true;
        run.file().retain();
        queue.execute(() -> verifier.verifyPages(STEP_PAGE_COUNT), () -> {
            isReadingRun = false;
            if (verifier.isComplete()) {
                finishRun();
            }
        });
        queue.releaseAfterTasks(run.file()::release);
    }

    private void finishRun() {
        pendingRuns.remove();
        runVerifier = null;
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
