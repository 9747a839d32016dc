package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Uploads archived local files again to a store that was emptied or replaced, which the scrub would take days to notice.
 * It checks all of them after a start, and whenever one of two samples is missing.
 */
final class IdArchiveRefill {
    private static final int MAX_STEP_FILES = 32;

    private final IdArchive archive;
    private final StorageQueue queue;
    private final long intervalNanos;
    private boolean isSweeping = true;

    /** The sweep continues after this file, or at the first one if it is null. */
    private @Nullable SealedName lastSweptName;

    /** The newest file at the previous sample. A later one may have gone to the new store. */
    private @Nullable SealedName sampledName;

    private boolean isRunning;
    private volatile boolean isStepComplete;
    private long nextStepNanos;

    IdArchiveRefill(NodeRuntime runtime, IdArchive archive, StorageQueue queue) {
        this.archive = archive;
        this.queue = queue;
        intervalNanos = runtime.getCluster().settings().get(SettingKeys.ARCHIVE_INTERVAL_MILLIS) * 1_000_000;
    }

    void doWork(long nowNanos, NavigableSet<SealedName> archivedLocal) {
        if (isRunning || nowNanos < nextStepNanos || archivedLocal.isEmpty()) {
            return;
        }
        isRunning = true;
        nextStepNanos = nowNanos + intervalNanos;
        if (isSweeping) {
            startSweepStep(lastSweptName == null ? archivedLocal : archivedLocal.tailSet(lastSweptName, false));
        } else {
            startSample(archivedLocal);
        }
    }

    private void startSweepStep(NavigableSet<SealedName> remaining) {
        List<SealedName> names = remaining.stream().limit(MAX_STEP_FILES).toList();
        queue.execute(() -> isStepComplete = names.stream().allMatch(archive::uploadIfMissing), () -> {
            isRunning = false;
            if (isStepComplete) {
                isSweeping = names.size() == MAX_STEP_FILES;
                lastSweptName = isSweeping ? names.getLast() : null;
                sampledName = names.isEmpty() ? sampledName : names.getLast();
                nextStepNanos = isSweeping ? 0 : nextStepNanos;
            }
        });
    }

    private void startSample(NavigableSet<SealedName> archivedLocal) {
        SealedName previous = sampledName == null ? null : archivedLocal.floor(sampledName);
        List<SealedName> names =
                List.of(archivedLocal.first(), Objects.requireNonNullElse(previous, archivedLocal.last()));
        sampledName = archivedLocal.last();
        queue.execute(() -> isStepComplete = names.stream().allMatch(archive::hasObject), () -> {
            isRunning = false;
            isSweeping = !isStepComplete;
            nextStepNanos = isSweeping ? 0 : nextStepNanos;
        });
    }
}
