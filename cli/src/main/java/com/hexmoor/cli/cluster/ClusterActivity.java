package com.hexmoor.cli.cluster;

import com.hexmoor.migration.LegacyArchive;
import com.hexmoor.server.cluster.ArchiveUrl;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.objects.manifest.Heartbeat;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.process.NetworkNamespace;
import com.hexmoor.server.runtime.ArchiveException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * The evidence of whether an archived cluster runs. Silence in its store proves nothing, because a slow or unreachable store looks the
 * same. Nor does a refused connection to another machine, which a firewall can cause.
 */
final class ClusterActivity {
    /** An election must not pass for a lost cluster, however short archive_interval_millis is. */
    static final Duration MIN_SILENCE = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    final ArchivedCluster cluster;
    private final ClusterConfig configuration;
    private final byte[] firstHeartbeat;
    private final long startNanos;

    ClusterActivity(ArchivedCluster cluster, ClusterConfig configuration) {
        this.cluster = cluster;
        this.configuration = configuration;
        firstHeartbeat = readHeartbeat();
        startNanos = System.nanoTime();
    }

    /** Returns the archived archive_interval_millis, with which the nodes need not be running. */
    Duration getInterval() {
        return Duration.ofMillis(
                Math.max(MIN_SILENCE.toMillis(), configuration.settings().get(SettingKeys.ARCHIVE_INTERVAL_MILLIS)));
    }

    /** Returns whether the cluster has loopback addresses, a file: store and no heartbeat of another network namespace, so that its ports can be probed. */
    boolean isLocal() {
        return ArchiveUrl.parse(cluster.url()) instanceof ArchiveUrl.Directory
                && configuration.findActiveNodes().stream().allMatch(NodeConfig::isLoopback)
                && !Heartbeat.mayBeFromOtherNamespace(cluster.store(), NetworkNamespace.CURRENT_ID);
    }

    /** Returns whether a loopback port of a node with role may be open. It contacts no other machine. */
    boolean hasOpenPort(Role role) {
        return configuration.findNodes(role).stream().anyMatch(node -> node.isLoopback() && !refusesConnection(node));
    }

    /** Returns whether the cluster is local and has no sequencer. It waits for a heartbeat, since the store may be a shared volume. */
    boolean hasStopped() {
        return isLocal() && !hasOpenPort(Role.SEQUENCER) && !waitForHeartbeat();
    }

    boolean hasHeartbeatChanged() {
        return !Arrays.equals(firstHeartbeat, readHeartbeat());
    }

    /** Returns whether the heartbeat changes within one interval after this object's creation, or has changed since. */
    boolean waitForHeartbeat() {
        return waitUntil(this::hasHeartbeatChanged, getInterval().minusNanos(System.nanoTime() - startNanos));
    }

    /** Returns whether condition has become true within timeout. It is evaluated at least once. */
    static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            sleepFor(POLL_INTERVAL);
        }
        return true;
    }

    /**
     * Like {@link #waitUntil}, but repeats a condition whose store is unavailable, and throws that failure only after timeout. The heartbeat
     * must not be awaited this way, because a running cluster cannot write it during an outage.
     */
    static boolean waitThroughOutages(BooleanSupplier condition, Duration timeout) {
        BooleanSupplier isConfirmed = () -> {
            try {
                return condition.getAsBoolean();
            } catch (ArchiveException failure) {
                if (failure.getKind() != ArchiveException.Kind.UNAVAILABLE) {
                    throw failure;
                }
                return false;
            }
        };
        return waitUntil(isConfirmed, timeout) || condition.getAsBoolean();
    }

    static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException cause) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the restore was interrupted", cause);
        }
    }

    /** The kernel accepts connections for a paused process too. */
    private static boolean refusesConnection(NodeConfig node) {
        try (var socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(node.host(), node.httpPort()), CONNECT_TIMEOUT_MILLIS);
            return false;
        } catch (IOException failure) {
            return failure instanceof ConnectException;
        }
    }

    private byte[] readHeartbeat() {
        try {
            return cluster.store().readAll(ManifestStore.HEARTBEAT_KEY);
        } catch (ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            // An earlier release has no heartbeat, but its state changes while it has traffic.
            return cluster.needsMigration()
                    ? LegacyArchive.readManifest(cluster.store()).toByteArray()
                    : new byte[0];
        }
    }
}
