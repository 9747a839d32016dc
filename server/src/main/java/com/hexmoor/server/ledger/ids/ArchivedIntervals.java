package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.StorageQueue;
import java.util.List;
import java.util.stream.Stream;

/** Keeps intervals for the gateways that cover the ids whose records are, or may soon be, only in the archive. */
final class ArchivedIntervals {
    private static final int MAX_INTERVAL_COUNT = 2048;

    private final StorageQueue queue;
    private final IdPartitions partitions;
    private volatile IdCover cover = IdCover.EMPTY;
    private boolean isUpdating;

    ArchivedIntervals(StorageQueue queue, IdPartitions partitions) {
        this.queue = queue;
        this.partitions = partitions;
    }

    /**
     * Returns the current cover, and starts an update if it ends before deletionPosition. view must be current. No buffer has
     * an id through deletionPosition, because a checkpoint has passed it.
     */
    IdCover pollCover(IdView view, long deletionPosition) {
        if (deletionPosition > cover.position() && !isUpdating) {
            isUpdating = true;
            view.retain();
            queue.execute(() -> cover = coverThrough(view, deletionPosition), () -> isUpdating = false);
            queue.releaseAfterTasks(view::release);
        }
        return deletionPosition == 0 ? IdCover.EMPTY : cover;
    }

    private IdCover coverThrough(IdView view, long position) {
        Stream<IdInterval> sealed = view.openSummaries.stream()
                .flatMap(file -> IdSummary.decode(file.readAll(), file.name).children().stream())
                .filter(child -> child.name().getFirstPosition() <= position)
                .flatMap(child -> child.intervals().asList().stream());
        List<IdInterval> parts = Stream.concat(sealed, partitions.listRunIntervals(position).stream())
                .toList();
        return new IdCover(IdIntervals.cover(parts, MAX_INTERVAL_COUNT), position);
    }
}
