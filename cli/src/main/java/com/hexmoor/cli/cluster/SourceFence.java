package com.hexmoor.cli.cluster;

import com.hexmoor.migration.LegacyArchive;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.schema.Manifest;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Observes and stops the cluster that a restore replaces, through its store. */
final class SourceFence {
    /** An election must not pass for a lost cluster, however short archive_interval_millis is. */
    private static final Duration MIN_SILENCE = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final ArchivedCluster source;
    private final Duration silence;
    private final byte[] firstHeartbeat;
    private final long startNanos;
    private final Consumer<String> onProgress;

    SourceFence(ArchivedCluster source, ClusterConfig configuration, Consumer<String> onProgress) {
        this.source = source;
        this.onProgress = onProgress;
        firstHeartbeat = readHeartbeat();
        startNanos = System.nanoTime();
        silence = Duration.ofMillis(
                Math.max(MIN_SILENCE.toMillis(), configuration.settings().get(SettingKeys.ARCHIVE_INTERVAL_MILLIS)));
    }

    /** Returns why the source or its successor may be in service, or null if it has stopped. It waits for the source's heartbeat. */
    @Nullable
    String findActivity() {
        UUID successorId = source.findSuccessorId();
        if (successorId != null) {
            return "cluster " + source.id() + " has already been replaced by cluster " + successorId;
        }
        onProgress.accept("checking for " + silence.toSeconds() + " s that the old cluster has stopped");
        return waitForHeartbeat() ? "cluster " + source.id() + " is still running" : null;
    }

    /**
     * Fences the source, and returns whether it was running. It then has had the time to read its fence, and to archive what it
     * admitted until then. Without takesOver, it throws IllegalArgumentException if another restore has fenced the source.
     */
    boolean stopSource(UUID successorId, boolean takesOver) {
        // A fenced cluster has no heartbeat.
        boolean isRunning = waitForHeartbeat();
        writeFences(successorId, takesOver);
        if (isRunning) {
            onProgress.accept("waiting " + 2 * silence.toSeconds() + " s for the old cluster's last uploads");
            sleepFor(silence.multipliedBy(2));
        }
        return isRunning;
    }

    /** Fences the source, and each earlier successor in the same store. */
    private void writeFences(UUID successorId, boolean takesOver) {
        for (ArchivedCluster cluster = source; ; ) {
            while (cluster.needsMigration() && LegacyArchive.publishFence(cluster.store(), successorId)) {
                sleepFor(MIN_SILENCE);
            }
            Manifest fence = ManifestStore.writeFence(cluster.store(), successorId);
            UUID fencingId = UUID.fromString(fence.getSuccessorClusterId());
            if (fencingId.equals(successorId)) {
                onProgress.accept(
                        "fenced cluster " + cluster.id() + ", which admits nothing once it reaches its archive");
                return;
            }
            if (!takesOver) {
                throw new IllegalArgumentException("cluster " + source.id() + " has been replaced by cluster "
                        + fencingId + " during this restore; give --take-over to stop that cluster for good");
            }
            cluster = ArchivedCluster.open(source.url(), fencingId);
            cluster.fenceUnfinishedRestore(fence, successorId);
            if (!cluster.isPresent()) {
                onProgress.accept("warning: cluster " + fencingId
                        + " took over earlier, and is not in this store; stop it if it runs");
                return;
            }
        }
    }

    private boolean waitForHeartbeat() {
        while (Arrays.equals(firstHeartbeat, readHeartbeat())) {
            if (System.nanoTime() - startNanos > silence.toNanos()) {
                return false;
            }
            sleepFor(POLL_INTERVAL);
        }
        return true;
    }

    private byte[] readHeartbeat() {
        try {
            return source.store().readAll(ManifestStore.HEARTBEAT_KEY);
        } catch (ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            // An earlier release has no heartbeat, but its state changes while it has traffic.
            return source.needsMigration()
                    ? LegacyArchive.readManifest(source.store()).toByteArray()
                    : new byte[0];
        }
    }

    private static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException cause) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the restore was interrupted", cause);
        }
    }
}
