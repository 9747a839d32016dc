package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.history.ArchiveContext;
import com.hexmoor.server.ledger.history.HistoryVolume;
import com.hexmoor.server.ledger.ids.ArchivedIdFiles;
import com.hexmoor.server.ledger.snapshot.OpenSnapshot;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.manifest.RootReport;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeKey;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The jobs with which one replica extends its ledger's tree, and keeps the store complete. For the node thread. */
public final class ReplicaArchiver {
    private static final long MAX_MISMATCH_NANOS = 60_000_000_000L;
    private final ArchiveContext context;
    private final PendingBackups pendingBackups;
    private final PreviousStores previousStores;
    private final RootAgreement agreement;
    private final StoreSynchronizer synchronizer;
    private final TreeScrubber scrubber;

    private @Nullable BackupUploader backups;
    private List<String> restoreSourceUrls = List.of();
    private @Nullable LedgerRoots lastRoots;
    private int previousStoreCount;
    /** The branch of the log that is known to contain this replica's history. */
    private OptionalLong verifiedBranch = OptionalLong.empty();

    private LogCursor decidedMark = LogCursor.START;
    /** The mark that becomes decidedMark once it is decided. Under load the last mark never is. */
    private LogCursor pendingMark = LogCursor.START;

    public ReplicaArchiver(
            ArchiveContext context,
            HistoryVolume volume,
            @Nullable ArchivedIdFiles idFiles,
            Consumer<RootReport> reportRoot) {
        this.context = context;
        pendingBackups = new PendingBackups(context.runtime::getNanoTime);
        previousStores = new PreviousStores(context.runtime, context.ledger);
        agreement =
                new RootAgreement(context, volume.getSegmentQueue(context.ledger), idFiles, pendingBackups, reportRoot);
        var reconciler = new TreeReconciler(context, idFiles);
        synchronizer = new StoreSynchronizer(context, volume.scrubQueue, reconciler, previousStores);
        scrubber = new TreeScrubber(context, volume.scrubQueue, reconciler, previousStores);
        updateFallbackStores(restoreSourceUrls);
        LedgerTree tree = context.objects.getTree();
        // Only a migration's tree has a root, and neither a parent nor a branch.
        if (tree.hasRoot() && tree.getParent() == null && tree.getBranch() == 0) {
            context.compute(
                    volume.getSegmentQueue(context.ledger),
                    _ -> tree.streamEntries(EntryKind.CHECKPOINT).toList(),
                    pendingBackups::addMigratedCheckpoints,
                    () -> {});
        }
        context.runtime.registerMetric(
                "hexmoor_replica_archive_lag_seconds",
                "An upper bound on the age of the oldest record that the archive lacks.",
                () -> getLagNanos() / 1e9,
                "ledger",
                context.ledgerCode);
        context.runtime.registerMetric(
                "hexmoor_replica_archive_confirmation_wait_seconds",
                "The time for which proposed roots have waited for a second zone and the commit.",
                () -> getConfirmationWaitNanos() / 1e9,
                "ledger",
                context.ledgerCode);
    }

    /** Adds the common checkpoints, which are written to directory. openSnapshot returns null while no snapshot is available. */
    public void startBackups(
            BackgroundQueue queue,
            LedgerEngine engine,
            String directory,
            Supplier<@Nullable OpenSnapshot> openSnapshot) {
        backups = new BackupUploader(context, pendingBackups, queue, engine, directory, openSnapshot);
    }

    /** Records that the log with the branch of roots has accepted this replica's cursor. Until then it may be of an abandoned log. */
    public void confirmBranch(LedgerRoots roots) {
        if (!isInBranch(roots)) {
            verifiedBranch = OptionalLong.of(roots.branchId());
        }
    }

    /**
     * Returns when to call again.
     *
     * @param roots null until a leader has answered
     * @param takesCheckpoints false while the replica catches up, or its disk is full
     */
    public long doWork(long nowNanos, @Nullable LedgerRoots roots, long decidedPosition, boolean takesCheckpoints) {
        if (pendingMark.position() <= decidedPosition) {
            LogCursor endMark = context.history.getEndMark();
            decidedMark = endMark.position() <= decidedPosition ? endMark : pendingMark;
            pendingMark = endMark;
        }
        var decided = new DecidedPrefix(Math.min(decidedPosition, context.history.getEndPosition()), decidedMark);
        if (roots != null && !roots.equals(lastRoots)) {
            lastRoots = roots;
            context.setManifestNumber(roots.manifestNumber());
            context.history.getRetainedOutcomes().setRestorablePosition(roots.restorablePosition());
            context.objects.setDeletionCheck(() -> roots.allowsLocalDeletion(context.objects.getStore()));
            context.objects.setWriteCheck(() -> roots.findStoreId(context.objects.getStore()) != StoreId.NONE);
        }
        updateFallbackStores(roots == null ? restoreSourceUrls : roots.restoreSourceUrls());
        if (NodeConfig.isShadow(context.runtime.getSelf().index())) {
            // A shadow only reads the archive.
            return agreement.doWork(nowNanos, roots, null, StoreId.NONE);
        }
        long deadline = backups == null ? Long.MAX_VALUE : backups.doWork(nowNanos, takesCheckpoints, roots);
        deadline = Math.min(
                deadline,
                agreement.doWork(
                        nowNanos,
                        roots,
                        roots != null && isInBranch(roots) ? decided : null,
                        synchronizer.getStoreId()));
        if (roots != null && agreement.getConflict() == null) {
            deadline = Math.min(
                    deadline, synchronizer.doWork(nowNanos, roots, decided.position(), agreement.hasAdopted(roots)));
            deadline = Math.min(deadline, scrubber.doWork(nowNanos, roots, decided.position()));
        }
        return deadline;
    }

    /** Returns an upper bound on the age of the oldest record that the archive lacks. */
    public long getLagNanos() {
        return agreement.getLagNanos();
    }

    /** Returns for how long proposed roots have waited for a second zone and the commit. */
    public long getConfirmationWaitNanos() {
        return agreement.getConfirmationWaitNanos();
    }

    /** Adds the problems that do not keep the replica from serving. */
    public void addProblems(List<String> problems) {
        String problem = previousStores.getProblem();
        if (problem != null) {
            problems.add(context.ledgerCode + " " + problem);
        }
        if (synchronizer.getMismatchNanos() > MAX_MISMATCH_NANOS) {
            problems.add(context.ledgerCode
                    + " has an archive without the committed manifest: the nodes' archive_url values name"
                    + " different stores, or the sequencers do not publish");
        }
        TreeKey conflict = agreement.getConflict();
        if (conflict != null) {
            problems.add("%s has archived another %s %d than the log has committed, so its history is of another log"
                    .formatted(
                            context.ledgerCode, conflict.kind().name().toLowerCase(Locale.ROOT), conflict.ordinal()));
        }
    }

    public void close() {
        context.objects.getLocalTree().close();
        if (backups != null) {
            backups.close();
        }
    }

    private boolean isInBranch(LedgerRoots roots) {
        return verifiedBranch.isPresent() && verifiedBranch.getAsLong() == roots.branchId();
    }

    private void updateFallbackStores(List<String> sourceUrls) {
        if (!sourceUrls.equals(restoreSourceUrls) || previousStores.getStoreCount() != previousStoreCount) {
            restoreSourceUrls = sourceUrls;
            previousStoreCount = previousStores.getStoreCount();
            context.objects.setFallbackStores(Stream.concat(
                            previousStores.listStores().stream(),
                            sourceUrls.stream().map(context.runtime::openArchive))
                    .toList());
        }
    }
}
