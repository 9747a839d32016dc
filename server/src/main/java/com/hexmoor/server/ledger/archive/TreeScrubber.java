package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.ledger.history.ArchiveContext;
import com.hexmoor.server.ledger.history.ScrubSchedule;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.TreeKey;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.ArrayDeque;

/** Reads every object of the replica's tree at the scrub rate, and repairs or reports it. A pass starts at random entries. */
final class TreeScrubber {
    private final ArchiveContext context;
    private final BackgroundQueue queue;
    private final TreeReconciler reconciler;
    private final PreviousStores previousStores;
    private final ScrubSchedule schedule;
    /** The ranges that the pass has yet to read. They take turns, so that frequent restarts leave no kind unread. */
    private final ArrayDeque<EntryRange> ranges = new ArrayDeque<>();

    TreeScrubber(
            ArchiveContext context, BackgroundQueue queue, TreeReconciler reconciler, PreviousStores previousStores) {
        this.context = context;
        this.queue = queue;
        this.reconciler = reconciler;
        this.previousStores = previousStores;
        schedule = new ScrubSchedule(context.runtime);
    }

    long doWork(long nowNanos, LedgerRoots roots, long decidedPosition) {
        if (schedule.startStepIfDue(nowNanos)) {
            if (ranges.isEmpty()) {
                startPass();
            }
            EntryRange range = ranges.element();
            var request = new TreeReconciler.Request(roots, previousStores.listStores(), true, decidedPosition);
            context.compute(
                    queue,
                    scanner -> reconciler.reconcileEntries(scanner, request, range),
                    this::finishStep,
                    schedule::retryStep);
        }
        return schedule.getDeadlineNanos();
    }

    private void startPass() {
        for (EntryKind kind : EntryKind.values()) {
            long ordinalLimit =
                    kind == EntryKind.SEGMENT ? context.segments.getSealedCount() : context.history.getEndPosition();
            long startOrdinal = context.runtime.getRandom().nextLong(ordinalLimit + 1);
            ranges.add(new EntryRange(new TreeKey(kind, startOrdinal, ""), Long.MAX_VALUE));
            ranges.add(new EntryRange(new TreeKey(kind, 0, ""), startOrdinal));
        }
    }

    private void finishStep(TreeReconciler.Step step) {
        EntryRange finished = ranges.remove();
        if (step.nextKey() != null) {
            ranges.add(finished.withStart(step.nextKey()));
        }
        step.reportProblems(context);
        schedule.finishStep(step.byteCount(), ranges.isEmpty());
    }
}
