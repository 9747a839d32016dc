package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.history.ArchiveContext;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeKey;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Once an interval, makes the store hold the part of the replica's tree that follows its {@link StoreProgress}. That is normally what the
 * last root added, and everything if the store was emptied. After a change of archive_url it reads every object, because the operator's
 * copy may be incomplete, and then releases the previous stores.
 */
final class StoreSynchronizer {
    private static final int SAMPLE_SEGMENT_COUNT = 8;
    /** @param found the progress in the store at the start, which proves at the end that the store is still the same */
    private record Pass(long storeId, StoreProgress found, StoreProgress target, List<TreeKey> startKeys) {}

    private final ArchiveContext context;
    private final BackgroundQueue queue;
    private final TreeReconciler reconciler;
    private final PreviousStores previousStores;
    private final Archive store;
    private final String progressKey;
    private final ArrayDeque<TreeKey> remainingKeys = new ArrayDeque<>();

    private @Nullable Pass pass;
    private boolean isPassIncomplete;
    private boolean coversCommittedTree;
    private long storeId = StoreId.NONE;
    /** Long.MAX_VALUE while a step runs. */
    private long nextStepNanos;

    private int passCount;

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
        passCount = context.runtime.getRandom().nextInt(1 << 16);
    }

    /** Returns the store's id at the start of the last pass, or {@link StoreId#NONE}. */
    long getStoreId() {
        return storeId;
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
            int sample = passCount++ & Integer.MAX_VALUE;
            long sampleOffset = computeSampleOffset();
            context.compute(
                    queue,
                    scanner -> planPass(scanner, request, sample, sampleOffset),
                    this::startPass,
                    this::scheduleRetry);
        } else if (!remainingKeys.isEmpty()) {
            TreeKey fromKey = remainingKeys.element();
            context.compute(
                    queue,
                    scanner -> reconciler.reconcileEntries(scanner, request, fromKey, Long.MAX_VALUE),
                    this::finishStep,
                    this::scheduleRetry);
        } else if (isPassIncomplete) {
            pass = null;
            scheduleRetry();
        } else {
            context.compute(queue, _ -> recordProgress(roots, current), this::finishPass, this::scheduleRetry);
        }
        return nextStepNanos;
    }

    private Pass planPass(HistoryScanner scanner, TreeReconciler.Request request, int sample, long sampleOffset) {
        long id = request.roots().verifyStore(store);
        LedgerTree tree = context.objects.getTree();
        StoreProgress found = StoreProgress.readObject(store, progressKey);
        StoreProgress target = StoreProgress.coverTree(tree);
        // A progress beyond the tree is that of a rolled-back log.
        StoreProgress start = request.readsContent()
                        || found.generation() > target.generation()
                        || hasMissingSample(tree, sampleOffset)
                ? StoreProgress.NONE
                : found;
        tree.streamNodes(start.generation()).forEach(node -> reconciler.reconcileNode(tree, node));
        // A quiet ledger keeps its tails for months, and a restore needs each of them.
        reconciler.reconcileTail(scanner, request.decidedPosition(), sample);
        return new Pass(
                id,
                found,
                target,
                start.nextKeys().stream()
                        .filter(key -> !target.nextKeys().contains(key))
                        .toList());
    }

    /** The replicas sample evenly spaced ranges of the local segments, which advance with the clock. */
    private long computeSampleOffset() {
        List<Integer> nodes = context.runtime.getCluster().findReplicas(context.ledger).stream()
                .map(NodeConfig::index)
                .toList();
        long intervalCount = context.runtime.getEpochMillis() / TimeUnit.NANOSECONDS.toMillis(context.intervalNanos);
        long localCount = context.segments.getSealedCount() - context.segments.getDeletedCount();
        return intervalCount * SAMPLE_SEGMENT_COUNT
                + nodes.indexOf(context.runtime.getSelf().index()) * localCount / nodes.size();
    }

    /** A partial copy of a store can have the progress without the objects that it covers. */
    private boolean hasMissingSample(LedgerTree tree, long sampleOffset) {
        long deletedCount = context.segments.getDeletedCount();
        long localCount = tree.getSegmentCount() - deletedCount;
        return localCount > 0
                && tree.streamEntries(EntryKind.SEGMENT, deletedCount + Math.floorMod(sampleOffset, localCount))
                        .limit(SAMPLE_SEGMENT_COUNT)
                        .anyMatch(entry ->
                                store.getSize(entry.objects().getFirst().key()) == Archive.ABSENT);
    }

    private void startPass(Pass planned) {
        pass = planned;
        storeId = planned.storeId;
        isPassIncomplete = false;
        remainingKeys.addAll(planned.startKeys);
        nextStepNanos = 0;
    }

    private void finishStep(TreeReconciler.Step step) {
        remainingKeys.remove();
        if (step.nextKey() != null) {
            remainingKeys.push(step.nextKey());
        }
        step.reportProblems(context);
        isPassIncomplete |= !step.failures().isEmpty();
        nextStepNanos = 0;
    }

    /** Returns whether the store has not been replaced during the pass, and may hold the only copies. */
    private boolean recordProgress(LedgerRoots roots, Pass finished) {
        if (roots.verifyStore(store) != finished.storeId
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
        pass = null;
        nextStepNanos = context.runtime.getNanoTime() + context.intervalNanos;
    }

    private void scheduleRetry() {
        previousStores.recordFailure();
        nextStepNanos = context.drawPollDeadline() + context.intervalNanos / 4;
    }
}
