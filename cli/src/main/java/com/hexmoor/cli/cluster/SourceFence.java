package com.hexmoor.cli.cluster;

import com.hexmoor.migration.LegacyArchive;
import com.hexmoor.server.backup.ItemMapper;
import com.hexmoor.server.backup.Restore;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.objects.manifest.FenceObjects;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.schema.FenceAcknowledgement;
import com.hexmoor.server.schema.Manifest;
import java.time.Duration;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stops the cluster that a restore replaces, through its store.
 *
 * <p>Invariant: silence proves nothing. Only --take-over or {@link ClusterActivity#hasStopped} permits a fence, and only that or the
 * cluster's acknowledgement confirms it. Otherwise the operator is told to stop the cluster.
 */
final class SourceFence {
    /** For a cluster without a sign of activity. A running one reads its fence every 5 s, and answers with three more calls. */
    private static final Duration SILENT_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration MIN_RUNNING_TIMEOUT = Duration.ofSeconds(90);
    private static final int RUNNING_TIMEOUT_INTERVAL_COUNT = 6;

    private final ArchivedCluster source;
    private final ClusterActivity activity;
    private final Consumer<String> onProgress;

    /** Whether the operator chose the source, and so accepts the loss of its successors' operations. */
    private final boolean isSourceNamed;

    SourceFence(
            ArchivedCluster source, boolean isSourceNamed, ClusterConfig configuration, Consumer<String> onProgress) {
        this.isSourceNamed = isSourceNamed;
        this.source = source;
        this.onProgress = onProgress;
        activity = new ClusterActivity(source, configuration);
    }

    /** Returns why the source or its successor may be in service, or null if it has certainly stopped. */
    @Nullable
    String findActivity() {
        UUID successorId = source.findSuccessorId();
        if (successorId != null) {
            return "cluster " + source.id() + " has already been replaced by cluster " + successorId;
        }
        if (!activity.isLocal() || source.needsMigration()) {
            return "the old cluster may still be in use";
        }
        onProgress.accept("checking that the old cluster has stopped");
        return activity.hasStopped() ? null : "cluster " + source.id() + " is still running";
    }

    /**
     * Fences the source, and waits for its acknowledgement and its last uploads. Returns the acknowledged end of the archived log, or 0.
     * Without takesOver, it throws IllegalArgumentException if the source has started again, or another restore has fenced it.
     */
    long stopSource(UUID successorId, boolean takesOver, ItemMapper mapper) {
        requireStoppedGateways();
        // A fenced cluster has no heartbeat, so this precedes the fence.
        boolean hadStopped = activity.hasStopped();
        if (!hadStopped && !takesOver) {
            throw new IllegalArgumentException("cluster " + source.id()
                    + " has started during this restore; give --take-over to stop it for good");
        }
        boolean wasAcknowledged = readAcknowledgement(source) != null;
        Manifest fence = writeFence(source, successorId);
        fenceEarlierSuccessors(fence, successorId, takesOver);
        confirmFence(activity, hadStopped);
        FenceAcknowledgement acknowledgement = readAcknowledgement(source);
        // Sequencers on emptied disks have another log, which the archive never gets.
        if (acknowledgement == null || (fence.getLogId() != 0 && acknowledgement.getLogId() != fence.getLogId())) {
            return 0;
        }
        long endPosition = acknowledgement.getPosition();
        if (!wasAcknowledged) {
            onProgress.accept("waiting up to " + getRunningTimeout(activity).toSeconds()
                    + " s for the old cluster's uploads through position " + endPosition);
            ClusterActivity.waitThroughOutages(
                    () -> Restore.findReachablePosition(source.readBackup(), mapper) >= endPosition,
                    getRunningTimeout(activity));
        }
        return endPosition;
    }

    /** An earlier release admits operations after an election or a restart, until it has read its fence again. */
    private void requireStoppedGateways() {
        if (source.needsMigration() && (activity.hasOpenPort(Role.GATEWAY) || activity.waitForHeartbeat())) {
            throw new IllegalArgumentException("cluster " + source.id()
                    + " is still running, and an earlier release does not keep a fence; stop its gateways, wait "
                    + activity.getInterval().multipliedBy(2).toSeconds() + " s for its last uploads, and try again");
        }
    }

    /** Returns the fence of cluster, which an earlier restore may have written. */
    private Manifest writeFence(ArchivedCluster cluster, UUID successorId) {
        while (cluster.needsMigration() && LegacyArchive.publishFence(cluster.store(), successorId)) {
            ClusterActivity.sleepFor(ClusterActivity.MIN_SILENCE);
        }
        Manifest fence = ManifestStore.writeFence(cluster.store(), successorId);
        if (fence.getSuccessorClusterId().equals(successorId.toString())) {
            onProgress.accept("fenced cluster " + cluster.id());
        }
        return fence;
    }

    /** Fences each cluster in the source's store to which a chain of fences leads from sourceFence. */
    private void fenceEarlierSuccessors(Manifest sourceFence, UUID successorId, boolean takesOver) {
        for (Manifest fence = sourceFence; !fence.getSuccessorClusterId().equals(successorId.toString()); ) {
            UUID fencingId = UUID.fromString(fence.getSuccessorClusterId());
            if (!takesOver) {
                throw new IllegalArgumentException("cluster " + source.id() + " has been replaced by cluster "
                        + fencingId + " during this restore; give --take-over to stop that cluster for good");
            }
            ArchivedCluster cluster = ArchivedCluster.open(source.url(), fencingId);
            cluster.fenceUnfinishedRestore(fence, successorId);
            if (!cluster.isPresent()) {
                onProgress.accept("warning: cluster " + fencingId
                        + " took over earlier, and is not in this store; stop it if it runs");
                return;
            }
            ClusterConfig configuration = cluster.readConfiguration();
            // The manifest that ends an unfinished restore has its source's configuration, and no node.
            if (configuration.clusterId().equals(fencingId)) {
                var successorActivity = new ClusterActivity(cluster, configuration);
                boolean hadStopped = successorActivity.hasStopped();
                fence = writeFence(cluster, successorId);
                confirmFence(successorActivity, hadStopped);
                if (!isSourceNamed && cluster.hasNewOperations(fence)) {
                    throw new IllegalArgumentException("cluster " + fencingId
                            + " looked unused, but has operations that cluster " + source.id()
                            + " lacks; it is now fenced, so restore it with --cluster " + fencingId + " --take-over");
                }
            } else {
                fence = writeFence(cluster, successorId);
            }
        }
    }

    /** Tells the operator that the cluster admits nothing, or what to do since that is unknown. */
    private void confirmFence(ClusterActivity fenced, boolean hadStopped) {
        ArchivedCluster cluster = fenced.cluster;
        String name = "cluster " + cluster.id();
        if (cluster.needsMigration()) {
            onProgress.accept(
                    "warning: " + name + " is of an earlier release, which can pay after an election or a restart"
                            + " despite its fence; stop all of its nodes for good before the new cluster gets clients");
            return;
        }
        if (hadStopped && !fenced.hasOpenPort(Role.SEQUENCER)) {
            onProgress.accept(name + " has stopped, and reads its fence when it starts");
            return;
        }
        BooleanSupplier isAcknowledged = () -> readAcknowledgement(cluster) != null;
        Duration timeout = fenced.hasOpenPort(Role.SEQUENCER) || fenced.hasHeartbeatChanged()
                ? getRunningTimeout(fenced)
                : SILENT_TIMEOUT;
        onProgress.accept("waiting up to " + timeout.toSeconds() + " s for " + name + " to acknowledge its fence");
        onProgress.accept(
                ClusterActivity.waitThroughOutages(isAcknowledged, timeout)
                        ? name + " has acknowledged its fence, and admits nothing"
                        : "warning: " + name + " has not acknowledged its fence. If any of its sequencers runs, it can"
                                + " still pay; make sure that all have stopped before the new cluster gets clients");
    }

    private static Duration getRunningTimeout(ClusterActivity fenced) {
        Duration timeout = fenced.getInterval().multipliedBy(RUNNING_TIMEOUT_INTERVAL_COUNT);
        return timeout.compareTo(MIN_RUNNING_TIMEOUT) > 0 ? timeout : MIN_RUNNING_TIMEOUT;
    }

    private static @Nullable FenceAcknowledgement readAcknowledgement(ArchivedCluster cluster) {
        return FenceObjects.readAcknowledgement(cluster.store());
    }
}
