package com.hexmoor.server.storage.ids;

import com.hexmoor.server.storage.StorageQueue;
import java.util.List;

/** Keeps intervals for the gateways that cover the ordered ids whose history is, or is about to be, only archived. */
final class ArchivedIntervals {
    private static final int MAX_INTERVAL_COUNT = 2048;

    private final StorageQueue queue;
    private final long marginPositions;
    private volatile IdIntervals intervals = IdIntervals.EMPTY;
    private boolean isUpdating;

    // The inputs of the last update.
    private long sealedIdCount;
    private long localPosition;

    ArchivedIntervals(StorageQueue queue, long partitionPositions) {
        this.queue = queue;
        marginPositions = 2 * partitionPositions;
    }

    /** Returns the current intervals, and starts an update if one is due. Records after newLocalPosition are local. */
    IdIntervals pollIntervals(IdView view, long newLocalPosition) {
        boolean hasChanged = newLocalPosition != localPosition || view.sealedIntervals.getIdCount() != sealedIdCount;
        if (hasChanged && newLocalPosition > 0 && !isUpdating) {
            isUpdating = true;
            localPosition = newLocalPosition;
            sealedIdCount = view.sealedIntervals.getIdCount();
            view.retain();
            queue.execute(
                    () -> intervals = coverThrough(view, newLocalPosition + marginPositions), () -> isUpdating = false);
            queue.releaseAfterTasks(view::release);
        }
        return intervals;
    }

    private static IdIntervals coverThrough(IdView view, long position) {
        List<IdInterval> parts = view.openSummaries.stream()
                .flatMap(file -> IdSummary.decode(file.readAll(), file.name).children().stream())
                .filter(child -> child.name().getFirstPosition() <= position)
                .flatMap(child -> child.intervals().asList().stream())
                .toList();
        return IdIntervals.cover(parts, MAX_INTERVAL_COUNT);
    }
}
