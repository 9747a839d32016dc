package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.ledger.history.ArchiveContext;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeKey;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Once an interval, makes the store hold the part of the replica's tree that follows its {@link StoreProgress}. That is normally what the
 * last root added, and everything if the store was emptied. After a change of archive_url it reads every object, because the operator's
 * copy may be incomplete, and then releases the previous stores.
 */
final class StoreSynchronizer {
    /**
     * @param found the progress in the store at the start, which proves at the end that the store is still the same
     * @param isPartial whether objects may await a restore's copy, have lost their entries, or be on an unmounted volume. The pass
     *     then records no progress and releases no store, and the first one without that starts again.
     */
    private record Pass(
            long storeId, StoreProgress found, StoreProgress target, boolean isPartial, List<EntryRange> ranges) {}

    private final ArchiveContext context;
    private final BackgroundQueue queue;
    private final TreeReconciler reconciler;
    private final PreviousStores previousStores;
    private final Archive store;
    private final String progressKey;
    private final ArrayDeque<EntryRange> remainingRanges = new ArrayDeque<>();
    /** The next pass repeats these. The stored progress does not advance until there are none. */
    private final Set<EntryRange> failedRanges = new LinkedHashSet<>();

    private @Nullable Pass pass;
    private @Nullable Pass lastPass;
    private boolean coversCommittedTree;
    /** Since when the store has answered without the committed manifest, or 0. */
    private long mismatchStartNanos;
    /** Long.MAX_VALUE while a step runs. */
    private long nextStepNanos;

    StoreSynchronizer(
            ArchiveContext context, BackgroundQueue queue, TreeReconciler reconciler, PreviousStores previousStores) {
        this.context = context;
        this.queue = queue;
        this.reconciler = reconciler;
        this.previousStores = previousStores;
        store = context.objects.getStore();
        progressKey = context.objects
                .getKeys()
                .formatProgressKey(context.runtime.getSelf().index());
    }

    /** Returns the store's id in the last pass, or {@link StoreId#NONE}. */
    long getStoreId() {
        return lastPass == null ? StoreId.NONE : lastPass.storeId;
    }

    /** Returns for how long the store has answered without the committed manifest. */
    long getMismatchNanos() {
        return mismatchStartNanos == 0 ? 0 : context.runtime.getNanoTime() - mismatchStartNanos;
    }

    /** hasAdopted is whether the replica's tree is that of roots. An older one may have nodes that the adoption needs in the store. */
    long doWork(long nowNanos, LedgerRoots roots, long decidedPosition, boolean hasAdopted) {
        if (nowNanos < nextStepNanos) {
            return nextStepNanos;
        }
        nextStepNanos = Long.MAX_VALUE;
        List<Archive> sources = previousStores.listStores();
        var request = new TreeReconciler.Request(roots, sources, !sources.isEmpty(), decidedPosition);
        Pass current = pass;
        if (current == null) {
            coversCommittedTree = hasAdopted;
            var sampler = new StoreSampler(context);
            Pass previous = lastPass;
            startStep(roots, scanner -> planPass(scanner, request, sampler, previous), this::startPass);
        } else if (remainingRanges.isEmpty()) {
            boolean isComplete = failedRanges.isEmpty();
            startStep(roots, _ -> isComplete && recordProgress(roots, current), this::finishPass);
        } else {
            EntryRange range = remainingRanges.element();
            startStep(
                    roots,
                    scanner -> reconciler.reconcileEntries(scanner, request, range),
                    step -> finishRangeStep(current, step));
        }
        return nextStepNanos;
    }

    private <T> void startStep(LedgerRoots roots, Function<HistoryScanner, T> task, Consumer<T> onCompleted) {
        context.compute(
                queue,
                task,
                result -> {
                    mismatchStartNanos = 0;
                    nextStepNanos = 0;
                    onCompleted.accept(result);
                },
                () -> diagnoseFailure(roots));
    }

    private void diagnoseFailure(LedgerRoots roots) {
        previousStores.recordFailure();
        Runnable scheduleRetry = () -> nextStepNanos = context.drawPollDeadline() + context.intervalNanos / 4;
        context.compute(
                queue,
                _ -> roots.findStoreId(store),
                storeId -> {
                    if (storeId != StoreId.NONE) {
                        mismatchStartNanos = 0;
                    } else if (mismatchStartNanos == 0) {
                        mismatchStartNanos = context.runtime.getNanoTime();
                    }
                    scheduleRetry.run();
                },
                scheduleRetry);
    }

    private Pass planPass(
            HistoryScanner scanner, TreeReconciler.Request request, StoreSampler sampler, @Nullable Pass previous) {
        long storeId = request.roots().verifyStore(store);
        LedgerTree tree = context.objects.getTree();
        boolean isPartial = request.roots().isRestorePending()
                || tree.findLostRoot() != null
                || store.getStoreState() != Archive.StoreState.PERMANENT;
        StoreProgress found = StoreProgress.readObject(store, progressKey);
        StoreProgress target = StoreProgress.coverTree(tree);
        StoreProgress start = request.readsContent() ? StoreProgress.NONE : found;
        if (previous != null
                && previous.storeId == storeId
                && previous.isPartial == isPartial
                && (found.equals(previous.found) || found.equals(previous.target))) {
            start = previous.target;
        }
        // A progress beyond the tree is that of a rolled-back log. A partial copy can have one without its objects.
        if (start.generation() > target.generation() || sampler.hasMissingLocalSegment(tree)) {
            start = StoreProgress.NONE;
        }
        tree.streamNodes(start.generation()).forEach(node -> reconciler.reconcileNode(tree, node));
        // A quiet ledger keeps its tails for months, and a restore needs each of them.
        reconciler.reconcileTail(scanner, request.decidedPosition(), sampler.randomValue);
        Stream<EntryRange> newRanges = start.nextKeys().stream()
                .filter(key -> !target.nextKeys().contains(key))
                .map(key -> new EntryRange(key, Long.MAX_VALUE));
        return new Pass(
                storeId,
                found,
                target,
                isPartial,
                Stream.concat(newRanges, sampler.selectDeletedEntries(tree).stream())
                        .toList());
    }

    private void startPass(Pass planned) {
        pass = planned;
        remainingRanges.addAll(planned.ranges);
        remainingRanges.addAll(failedRanges);
        failedRanges.clear();
    }

    private void finishRangeStep(Pass current, TreeReconciler.Step step) {
        if (step.storeId() != current.storeId) {
            // The next pass starts from the progress that its own store has.
            pass = null;
            lastPass = null;
            remainingRanges.clear();
            nextStepNanos = context.drawPollDeadline();
            return;
        }
        EntryRange range = remainingRanges.remove();
        TreeKey nextKey = step.nextKey();
        if (nextKey != null) {
            remainingRanges.push(range.withStart(nextKey));
        }
        step.reportProblems(context);
        // A previous store that lacks an only copy may be partly moved, or not mounted.
        if (!step.failures().isEmpty() || (!step.lostKeys().isEmpty() && previousStores.getStoreCount() > 0)) {
            failedRanges.add(nextKey == null ? range : new EntryRange(range.fromKey(), nextKey.ordinal() + 1));
            previousStores.recordFailure();
        }
    }

    /** Returns whether the store has not been replaced during the pass, and may hold the only copies. */
    private boolean recordProgress(LedgerRoots roots, Pass finished) {
        if (finished.isPartial
                || roots.verifyStore(store) != finished.storeId
                || !StoreProgress.readObject(store, progressKey).equals(finished.found)) {
            return false;
        }
        if (!finished.target.equals(finished.found)) {
            finished.target.writeObject(store, progressKey);
        }
        return roots.root() == null || roots.allowsLocalDeletion(store);
    }

    private void finishPass(boolean isStoreComplete) {
        if (isStoreComplete && coversCommittedTree) {
            previousStores.releaseStores();
        }
        lastPass = pass;
        pass = null;
        nextStepNanos = context.runtime.getNanoTime() + context.intervalNanos;
    }
}
