package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.Archive.StoreState;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.schema.ManifestSummary;
import com.hexmoor.server.schema.StoreReport;
import com.hexmoor.server.sequencer.state.LogCatalog;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Polls this sequencer's store, and keeps what it has read. Followers publish too, since the leader may not reach the store. */
final class ManifestPublisher {
    private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

    private record Observation(Manifest manifest, ManifestSummary summary) {}

    private final NodeRuntime runtime;
    private final BackgroundQueue queue;
    private final long pollIntervalNanos;

    /** By log id, the highest head outside the lineage, so that a later read cannot hide a conflict. */
    private final Map<Long, Observation> foreignHeads = new TreeMap<>();

    private @Nullable Observation head;
    private StoreReport report = StoreReport.getDefaultInstance();
    private UploadScan scan = UploadScan.START;
    private StoreState storeState = StoreState.PERMANENT;
    private @Nullable String failure;
    private boolean isPolling;
    private long nextPollNanos;

    /** The number of the last manifest that a poll was allowed to publish. */
    private long attemptedNumber;

    ManifestPublisher(NodeRuntime runtime, long intervalNanos) {
        this.runtime = runtime;
        queue = runtime.createBackgroundQueue("manifest-publish");
        pollIntervalNanos = intervalNanos / 3;
    }

    /** Returns what this sequencer has read; has_passed is not set. */
    StoreReport getReport() {
        return report;
    }

    /** Returns whether the last poll has found catalog's manifest in the store. */
    boolean hasPublished(LogCatalog catalog) {
        return failure == null
                && head != null
                && head.summary.getHash().equals(catalog.getSummary().getHash());
    }

    StoreState getStoreState() {
        return storeState;
    }

    Stream<TokenTable> streamForeignTokens() {
        return foreignHeads.values().stream().map(observation -> Manifests.decodeTokens(observation.manifest));
    }

    /** Returns why catalog's manifest cannot be published, or null. */
    @Nullable
    String findFailure(LogCatalog catalog) {
        if (failure == null && head != null && !catalog.isInLineage(head.summary)) {
            return "it holds another history of this cluster id, which a loss or a rollback of the disks has abandoned,"
                    + " so nothing is uploaded; restore from it, or set another archive_url on every node";
        }
        return failure;
    }

    void reportFenceNotice(String successorId) {
        report = report.toBuilder().setSuccessorClusterId(successorId).build();
    }

    /** Voids the store's answer, which must follow the election of restartTerm. */
    void setRestartTerm(long restartTerm) {
        report = report.toBuilder()
                .setRestartTerm(restartTerm)
                .setHasAnswered(false)
                .build();
        scan = UploadScan.START;
        nextPollNanos = 0;
    }

    /** Starts a poll if one is due. A leader publishes each new manifest at once. */
    void startPoll(LogCatalog catalog, boolean isLeader, boolean mayWrite, boolean mayCreateDirectory, long nowNanos) {
        if (!foreignHeads.isEmpty()
                && foreignHeads.values().removeIf(foreign -> catalog.isInLineage(foreign.summary))) {
            updateReportedHeads();
        }
        Archive store = runtime.getArchive();
        long number = catalog.getManifest().getNumber();
        boolean hasNewManifest = isLeader && mayWrite && number != attemptedNumber;
        if (store == null || isPolling || (nowNanos < nextPollNanos && !hasNewManifest)) {
            return;
        }
        isPolling = true;
        nextPollNanos = nowNanos + pollIntervalNanos;
        attemptedNumber = mayWrite ? number : attemptedNumber;
        long restartTerm = report.getRestartTerm();
        var poll = new StorePoll(
                catalog,
                mayWrite,
                mayCreateDirectory,
                head == null,
                scan,
                runtime.getRandom().nextLong(1, Long.MAX_VALUE),
                runtime.getCluster().layout().clusterVersion() >= ClusterVersion.HEARTBEAT_NAMESPACE
                        ? runtime.getNetworkNamespaceId()
                        : "");
        queue.compute(() -> poll.pollStore(store), result -> finishPoll(poll, result, restartTerm));
    }

    private void finishPoll(StorePoll poll, StorePoll.Result result, long restartTerm) {
        isPolling = false;
        failure = result.failure();
        storeState = result.storeState();
        StoreReport.Builder next = report.toBuilder()
                .setIsDirectoryMissing(storeState == StoreState.MISSING)
                .setObjectPosition(
                        Math.max(report.getObjectPosition(), result.scan().position()))
                .setStoreId(result.storeId())
                .setIsRestoreCompleted(result.isRestoreCompleted());
        if (restartTerm == report.getRestartTerm()) {
            scan = result.scan();
            next.setHasAnswered(report.getHasAnswered() || scan.isComplete());
        }
        if (failure == null) {
            next.setDamagedNumber(result.damagedNumber());
            Manifest manifest = result.head();
            head = manifest == null ? null : new Observation(manifest, Manifests.createSummary(manifest));
            if (head != null && !poll.catalog().isInLineage(head.summary)) {
                foreignHeads.merge(
                        head.summary.getLogId(),
                        head,
                        BinaryOperator.maxBy(Comparator.comparingLong(observation -> observation.summary.getNumber())));
            }
        }
        report = next.build();
        updateReportedHeads();
        if (failure != null || !(poll.mayWrite() || report.getHasAnswered())) {
            nextPollNanos = Math.min(nextPollNanos, runtime.getNanoTime() + RETRY_INTERVAL_NANOS);
        }
    }

    private void updateReportedHeads() {
        report = report.toBuilder()
                .clearHeads()
                .addAllHeads(Stream.concat(Stream.ofNullable(head), foreignHeads.values().stream())
                        .map(Observation::summary)
                        .distinct()
                        .toList())
                .build();
    }
}
