package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.ledger.ids.ArchivedIdFiles;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** The background jobs of one replica's history: scrub and repair, and with an archive, deletion and backfill. */
public final class HistoryMaintenance {
    /** Writes the statement summary of a sealed segment, on a background thread. */
    @FunctionalInterface
    public interface SummaryBuilder {
        void buildSummary(HistoryScanner scanner, SegmentRange range, HistorySummaryFile file);
    }

    private record ArchiveJobs(ArchiveContext context, ArchivedPrefixUpdater updater, SegmentDeleter deleter) {}

    private final NodeRuntime runtime;
    private final String ledgerCode;
    private final History history;
    private final HistoryVolume volume;
    private final HistoryScrubber scrubber;
    private final SealedFileServer server;
    private final SealedFileFetcher fetcher;
    private final SegmentRepair repair;

    private final @Nullable ArchiveJobs archiveJobs;
    private final @Nullable Backfill backfill;

    /** idFiles is null without an archive. */
    public HistoryMaintenance(
            NodeRuntime runtime,
            int ledger,
            History history,
            @Nullable ArchivedIdFiles idFiles,
            HistoryVolume volume,
            PeerLinks peers,
            SummaryBuilder summaryBuilder) {
        this.runtime = runtime;
        this.history = history;
        this.volume = volume;
        ledgerCode = runtime.getCluster().ledgers().get(ledger);
        scrubber = new HistoryScrubber(runtime, history);
        server = new SealedFileServer(runtime, ledger, history, idFiles);
        fetcher = new SealedFileFetcher(runtime, ledger, history, volume, peers);

        repair = new SegmentRepair(runtime, ledgerCode, history.store, fetcher);
        volume.histories.add(history);
        LedgerObjects archive = history.store.archive;
        if (archive == null) {
            archiveJobs = null;
            backfill = null;
        } else {
            var context = new ArchiveContext(
                    runtime,
                    ledger,
                    history,
                    archive,
                    new SegmentObjects(
                            history.store,
                            ledger,
                            runtime.getCluster().settings().get(SettingKeys.RESTORED_POSITION),
                            archive,
                            summaryBuilder));
            archiveJobs = startArchiveJobs(context);
            backfill = idFiles == null ? null : new Backfill(context, volume, archiveJobs.deleter, fetcher, idFiles);
        }
        if (backfill != null) {
            registerMetric(
                    "backfilled_files_total", "Archived files fetched after a snapshot.", backfill::getFetchedCount);
        }
        registerMetric("history_bytes", "The size of the history, on disk or in the archive.", history::getByteCount);
        registerMetric("history_local_bytes", "The size of the history on disk.", history::getLocalByteCount);
        registerMetric("scrubs_total", "Complete verifications of the local history.", scrubber::getCompletedPassCount);
        registerMetric(
                "damaged_segments", "Local segments that wait for a repair.", history.store.damagedNumbers::size);
        registerMetric("segment_repairs_total", "Damaged segments replaced by another copy.", repair::getRepairedCount);
    }

    /** Returns when to call again. It must also be called while the disk is full, because it frees space. */
    public long doWork(long nowNanos, long decidedPosition) {
        volume.sampleIfDue(nowNanos);
        long deadline = Math.min(scrubber.doWork(nowNanos, decidedPosition), repair.doWork(nowNanos));
        if (archiveJobs != null) {
            deadline = Math.min(deadline, archiveJobs.updater.doWork(nowNanos));
            deadline = Math.min(deadline, archiveJobs.deleter.doWork(nowNanos));
            while (!history.store.unreportedLostKeys.isEmpty()) {
                archiveJobs.context.reportDamagedObject(history.store.unreportedLostKeys.remove());
            }
        }
        if (backfill != null) {
            deadline = Math.min(deadline, backfill.doWork(nowNanos));
        }
        return Math.min(deadline, fetcher.doWork(nowNanos));
    }

    /** Adds the problems that do not keep the replica from serving. */
    public void addProblems(List<String> problems, long nowNanos) {
        String problem = history.tail.syncTimer.getProblem(nowNanos);
        if (problem != null) {
            problems.add(ledgerCode + " " + problem);
        }
    }

    /** Returns whether the replica lacks archived files that its siblings had on disk at its last snapshot. */
    public boolean isBackfilling() {
        return backfill != null && !backfill.isComplete();
    }

    /** Returns the number of sealed segments that wait for a repair. */
    public int getDamagedSegmentCount() {
        return history.store.damagedNumbers.size();
    }

    public String describeBackfill() {
        return backfill == null ? "" : backfill.describeProgress();
    }

    /** Returns what a sibling that copies a snapshot must backfill to have this replica's archived files. */
    public BackfillRange getLocalRange() {
        return backfill == null ? BackfillRange.EMPTY : backfill.getLocalRange();
    }

    /**
     * Returns a blocking task that makes the snapshot in the two directories backfill siblingRange, and links this
     * replica's archived files into them. It must run after this replica has closed, and before the snapshot is opened.
     * It throws CorruptDataException if the snapshot is damaged.
     */
    public Runnable createBackfillTask(BackfillRange siblingRange, String historyDirectory, String idDirectory) {
        return backfill == null || siblingRange.equals(BackfillRange.EMPTY)
                ? () -> {}
                : backfill.createPreparationTask(siblingRange, historyDirectory, idDirectory);
    }

    /** Returns null without an archive. */
    public @Nullable ArchiveContext getArchiveContext() {
        return archiveJobs == null ? null : archiveJobs.context;
    }

    public long getDamagedObjectCount() {
        return archiveJobs == null ? 0 : archiveJobs.context.damagedObjectCount;
    }

    /** Handles a message about files, after its ledger. */
    public void onMessage(Link link, MessageType type, ByteReader message) {
        switch (type) {
            case FETCH_FILE_PIECE -> server.onRequest(link, message);
            case FILE_PIECE -> fetcher.onReply(message);

            default -> throw new IllegalArgumentException("unexpected message type=" + type);
        }
    }

    /** Returns the end of the segments that may be deleted, which snapshots omit. */
    public long getDeletablePosition() {
        return history.getDeletable().lastPosition();
    }

    /** Closing the history abandons the background tasks. */
    public void close() {
        volume.histories.remove(history);

        if (backfill != null) {
            backfill.releasePermit();
        }
        if (archiveJobs != null) {
            volume.deleters.remove(archiveJobs.deleter);
        }
    }

    private ArchiveJobs startArchiveJobs(ArchiveContext context) {
        var jobs = new ArchiveJobs(
                context,
                new ArchivedPrefixUpdater(context, runtime.createBackgroundQueue("history-hash")),
                new SegmentDeleter(context, volume, volume.deleteQueue));
        volume.deleters.add(jobs.deleter);
        registerMetric(
                "archived_position",
                "The end of the segments that are confirmed in the archive.",
                history::getArchivedPosition);
        registerMetric(
                "archive_failures_total",
                "Failed uploads and verifications of the history.",
                () -> context.failureCount);
        registerMetric(
                "archive_damaged_objects_total",
                "Damaged or missing segments that the scrub found in the archive and could not replace.",
                () -> context.damagedObjectCount);
        return jobs;
    }

    private void registerMetric(String name, String help, DoubleSupplier value) {
        runtime.registerMetric("hexmoor_replica_" + name, help, value, "ledger", ledgerCode);
    }
}
