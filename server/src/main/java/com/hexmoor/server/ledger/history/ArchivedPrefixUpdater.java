package com.hexmoor.server.ledger.history;

import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Marks the local segments that equal those of the replica's tree as archived, which allows their deletion. */
final class ArchivedPrefixUpdater {
    private static final int MAX_STEP_SEGMENTS = 8;

    private final ArchiveContext context;
    private final BackgroundQueue queue;
    // The inputs of the last step that found nothing to add.
    private @Nullable Sha256 idleRootHash;
    private long idleSealedCount;
    private long idleUntilNanos;
    private boolean isBusy;

    ArchivedPrefixUpdater(ArchiveContext context, BackgroundQueue queue) {
        this.context = context;
        this.queue = queue;
    }

    long doWork(long nowNanos) {
        SegmentPrefix archived = context.store.archived;
        long sealedCount = context.segments.getSealedCount();
        if (isBusy || archived.segmentCount() >= sealedCount) {
            return Long.MAX_VALUE;
        }
        Sha256 rootHash = context.objects.getTree().findRootHash();
        if (nowNanos < idleUntilNanos && sealedCount == idleSealedCount && Objects.equals(rootHash, idleRootHash)) {
            return idleUntilNanos;
        }
        isBusy = true;
        Consumer<List<SegmentPrefix>> finishStep = prefixes -> {
            isBusy = false;
            prefixes.forEach(context.history::setArchived);
            idleRootHash = rootHash;
            idleSealedCount = sealedCount;
            // A segment that differs from the tree's is compared again after its repair.
            idleUntilNanos = prefixes.isEmpty() ? context.runtime.getNanoTime() + context.intervalNanos : 0;
        };
        context.compute(
                queue,
                _ -> context.segments.extendArchived(archived, MAX_STEP_SEGMENTS),
                finishStep,
                () -> finishStep.accept(List.of()));
        return Long.MAX_VALUE;
    }
}
