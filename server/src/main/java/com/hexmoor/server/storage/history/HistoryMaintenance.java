package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** The background jobs of one replica's history: scrub and repair, and with an archive, upload and deletion. */
public final class HistoryMaintenance {
    /** Writes the statement summary of a sealed segment, on a background thread. */
    @FunctionalInterface
    public interface SummaryBuilder {
        void buildSummary(HistoryScanner scanner, SegmentRange range, HistorySummaryFile file);
    }

    private record ArchiveJobs(
            SegmentUploader segments, TailUploader tail, SegmentDeleter deleter, ArchiveScrubber scrubber) {}

    private final NodeRuntime runtime;
    private final String ledgerCode;
    private final History history;
    private final HistoryVolume volume;
    private final HistoryScrubber scrubber;
    private final SegmentRepair repair;
    private final @Nullable ArchiveJobs archiveJobs;

    public HistoryMaintenance(
            NodeRuntime runtime,
            int ledger,
            History history,
            HistoryVolume volume,
            PeerLinks peers,
            SummaryBuilder summaryBuilder) {
        this.runtime = runtime;
        this.history = history;
        this.volume = volume;
        ledgerCode = runtime.getCluster().ledgers().get(ledger);
        scrubber = new HistoryScrubber(runtime, history);
        repair = new SegmentRepair(runtime, ledger, history, peers);
        volume.histories.add(history);
        ArchivedHistory archive = history.store.archive;
        archiveJobs = archive == null
                ? null
                : startArchiveJobs(new ArchiveContext(runtime, ledger, history, archive), ledger, summaryBuilder);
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
            deadline = Math.min(deadline, archiveJobs.segments.doWork(nowNanos));
            deadline = Math.min(deadline, archiveJobs.tail.doWork(nowNanos, decidedPosition));
            deadline = Math.min(deadline, archiveJobs.deleter.doWork(nowNanos));
            deadline = Math.min(deadline, archiveJobs.scrubber.doWork(nowNanos));
        }
        return deadline;
    }

    public long getArchiveLagNanos() {
        return archiveJobs == null ? 0 : archiveJobs.tail.getLagNanos(runtime.getNanoTime());
    }

    public long getDamagedObjectCount() {
        return archiveJobs == null ? 0 : archiveJobs.scrubber.getDamagedCount();
    }

    public void onFetchSegment(Link link, ByteReader message) {
        repair.onFetchSegment(link, message);
    }

    public void onSegment(Link link, ByteReader message) {
        repair.onSegment(link, message);
    }

    /** Closing the history abandons the background tasks. */
    public void close() {
        volume.histories.remove(history);
        if (archiveJobs != null) {
            volume.deleters.remove(archiveJobs.deleter);
        }
    }

    private ArchiveJobs startArchiveJobs(ArchiveContext context, int ledger, SummaryBuilder summaryBuilder) {
        var segments = new SegmentUploader(context, summaryBuilder, volume.getSegmentQueue(ledger));
        var jobs = new ArchiveJobs(
                segments,
                new TailUploader(context, segments, volume.getTailQueue(ledger), volume.getTailBuffer(ledger)),
                new SegmentDeleter(context, volume, volume.deleteQueue),
                new ArchiveScrubber(context, volume.scrubQueue));
        volume.deleters.add(jobs.deleter);
        registerMetric(
                "archive_lag_seconds",
                "An upper bound on the age of the oldest record that the archive lacks.",
                () -> jobs.tail.getLagNanos(runtime.getNanoTime()) / 1e9);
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
                jobs.scrubber::getDamagedCount);
        return jobs;
    }

    private void registerMetric(String name, String help, DoubleSupplier value) {
        runtime.registerMetric("hexmoor_replica_" + name, help, value, "ledger", ledgerCode);
    }
}
