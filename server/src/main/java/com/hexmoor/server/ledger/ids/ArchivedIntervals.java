package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.ledger.ids.PartitionHistogram.Classification;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Keeps intervals for the gateways that cover the ids whose records are, or may soon be, only in the archive. */
final class ArchivedIntervals {
    private static final int MAX_INTERVAL_COUNT = 2048;

    /**
     * The ids through endPosition that need no digest.
     *
     * @param hasUnorderedIds false if intervals have all ids of the requested positions
     */
    record OrderedIds(IdIntervals intervals, long endPosition, boolean hasUnorderedIds) {}

    private final StorageQueue queue;
    private final IdPartitions partitions;
    private volatile IdCover cover = IdCover.EMPTY;
    private volatile IdIntervals orderedIds = IdIntervals.EMPTY;
    /** Whether an open partition had unordered ids when the cover was computed. Only tasks use it. */
    private boolean hasCoverUnorderedIds;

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

    /** Returns every id that has counted as ordered. It may lack a digest even if sealing has then classified it as unordered. */
    IdIntervals getOrderedIds() {
        return orderedIds;
    }

    void restoreOrderedIds(IdIntervals stored) {
        orderedIds = stored;
    }

    /** Classifies the ids in (afterPosition, endPosition], or in a prefix of it. view must be current, and no buffer may have such an id. */
    void findOrderedIds(IdView view, long afterPosition, long endPosition, Consumer<OrderedIds> onFound) {
        List<OrderedIds> found = new ArrayList<>(1);
        view.retain();
        queue.execute(
                () -> found.add(classifyRange(view, afterPosition, endPosition)),
                () -> onFound.accept(found.getFirst()));
        queue.releaseAfterTasks(view::release);
    }

    private OrderedIds classifyRange(IdView view, long afterPosition, long endPosition) {
        boolean hasUnorderedRuns = view.lastUnorderedPosition > afterPosition;
        if (afterPosition < cover.position()) {
            // The gateways already have this classification.
            return new OrderedIds(
                    cover.orderedIntervals(),
                    Math.min(endPosition, cover.position()),
                    hasUnorderedRuns || hasCoverUnorderedIds);
        }
        boolean hasUnorderedOpenIds = extendOrderedIds(view, endPosition);
        return new OrderedIds(orderedIds, endPosition, hasUnorderedRuns || hasUnorderedOpenIds);
    }

    private IdCover coverThrough(IdView view, long position) {
        hasCoverUnorderedIds = extendOrderedIds(view, position);
        return new IdCover(
                orderedIds.addAll(partitions.listRunIntervals(position), MAX_INTERVAL_COUNT), orderedIds, position);
    }

    /** Adds the ordered ids through position, and returns whether an open partition has others. */
    private boolean extendOrderedIds(IdView view, long position) {
        List<Classification> open = partitions.classifyOpenIds(position, view.sealedIntervals);
        IdIntervals previous = orderedIds;
        List<IdInterval> parts = Stream.concat(
                        listSealedIntervals(view, position).stream(),
                        open.stream().flatMap(ids -> ids.ordered().stream()))
                .filter(part -> !previous.covers(part))
                .toList();
        orderedIds = previous.addAll(parts, MAX_INTERVAL_COUNT);
        return open.stream().anyMatch(ids -> !ids.unordered().isEmpty());
    }

    private static List<IdInterval> listSealedIntervals(IdView view, long position) {
        return view.openSummaries.stream()
                .flatMap(file -> IdSummary.decode(file.readAll(), file.name).children().stream())
                .filter(child -> child.name().getFirstPosition() <= position)
                .flatMap(child -> child.intervals().asList().stream())
                .toList();
    }
}
