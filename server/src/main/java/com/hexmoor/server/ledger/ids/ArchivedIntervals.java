package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.ledger.ids.PartitionHistogram.Classification;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /**
     * Passes intervals of the ordered ids through endPosition to onFound, or null if all ids in (afterPosition, endPosition] are
     * ordered. view must be current, and no buffer may have an id through endPosition.
     */
    void findOrderedIds(IdView view, long afterPosition, long endPosition, Consumer<@Nullable IdIntervals> onFound) {
        List<IdIntervals> found = new ArrayList<>(1);
        view.retain();
        queue.execute(
                () -> {
                    List<Classification> open = partitions.classifyOpenIds(endPosition, view.sealedIntervals);
                    if (view.lastUnorderedPosition > afterPosition
                            || open.stream().anyMatch(ids -> !ids.unordered().isEmpty())) {
                        found.add(coverParts(listSealedIntervals(view, endPosition), listOrderedIntervals(open)));
                    }
                },
                () -> onFound.accept(found.isEmpty() ? null : found.getFirst()));
        queue.releaseAfterTasks(view::release);
    }

    private IdCover coverThrough(IdView view, long position) {
        List<IdInterval> sealed = listSealedIntervals(view, position);
        return new IdCover(
                coverParts(sealed, partitions.listRunIntervals(position)),
                coverParts(sealed, listOrderedIntervals(partitions.classifyOpenIds(position, view.sealedIntervals))),
                position);
    }

    private static List<IdInterval> listSealedIntervals(IdView view, long position) {
        return view.openSummaries.stream()
                .flatMap(file -> IdSummary.decode(file.readAll(), file.name).children().stream())
                .filter(child -> child.name().getFirstPosition() <= position)
                .flatMap(child -> child.intervals().asList().stream())
                .toList();
    }

    private static List<IdInterval> listOrderedIntervals(List<Classification> open) {
        return open.stream().flatMap(ids -> ids.ordered().stream()).toList();
    }

    private static IdIntervals coverParts(List<IdInterval> sealed, List<IdInterval> others) {
        return IdIntervals.cover(Stream.concat(sealed.stream(), others.stream()).toList(), MAX_INTERVAL_COUNT);
    }
}
