package com.hexmoor.server.ledger.history;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.util.function.Consumer;
import java.util.function.Function;

/** What the jobs that maintain one replica's archive have in common. A failed task is counted, and its job tries again. */
public final class ArchiveContext {
    private static final long PUBLICATION_TIMEOUT_NANOS = 10_000_000_000L;
    private static final long LOG_INTERVAL_NANOS = 60_000_000_000L;
    private static final int POLLS_PER_INTERVAL = 16;

    public final NodeRuntime runtime;
    public final int ledger;
    public final String ledgerCode;
    public final History history;
    public final LedgerObjects objects;
    public final SegmentObjects segments;
    /** The time between two roots while no segment is sealed. */
    public final long intervalNanos;

    final SegmentStore store;
    long failureCount;
    long damagedObjectCount;

    private long nextLogNanos;
    private long manifestNumber;
    /** Until then a failure is expected, because the first manifest may not be published yet. */
    private long publicationDeadlineNanos;

    ArchiveContext(NodeRuntime runtime, int ledger, History history, LedgerObjects objects, SegmentObjects segments) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.history = history;
        this.objects = objects;
        this.segments = segments;
        ledgerCode = runtime.getCluster().ledgers().get(ledger);
        store = history.store;
        intervalNanos = runtime.getCluster().settings().get(SettingKeys.ARCHIVE_INTERVAL_MILLIS) * 1_000_000;
    }

    /** Takes the number of the announced manifest. The leader announces the first one before it has published it. */
    public void setManifestNumber(long number) {
        if (number != manifestNumber) {
            manifestNumber = number;
            publicationDeadlineNanos =
                    number == Manifests.FIRST_NUMBER ? runtime.getNanoTime() + PUBLICATION_TIMEOUT_NANOS : 0;
        }
    }

    /** The jitter keeps the replicas from retrying at the same time. */
    public long drawPollDeadline() {
        long pollNanos = intervalNanos / POLLS_PER_INTERVAL;
        return runtime.getNanoTime() + pollNanos / 2 + runtime.getRandom().nextLong(pollNanos);
    }

    /** Runs task on queue. If it throws ArchiveException or finds a damaged object, onFailed runs instead of onCompleted. */
    public <T> void compute(
            BackgroundQueue queue, Function<HistoryScanner, T> task, Consumer<T> onCompleted, Runnable onFailed) {
        history.scan(queue, task, onCompleted, cause -> {
            if (runtime.getNanoTime() >= publicationDeadlineNanos) {
                reportFailure("archive_failed", String.valueOf(cause.getMessage()));
            }
            onFailed.run();
        });
    }

    /** Reports an object of which this replica has no copy. */
    public void reportDamagedObject(String key) {
        damagedObjectCount++;
        runtime.log(Level.ERROR, "archive_object_damaged", "key", key);
    }

    public void reportFailure(String event, String cause) {
        failureCount++;
        if (runtime.getNanoTime() >= nextLogNanos) {
            nextLogNanos = runtime.getNanoTime() + LOG_INTERVAL_NANOS;
            runtime.log(Level.WARNING, event, "ledger", ledgerCode, "cause", cause);
        }
    }
}
