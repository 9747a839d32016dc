package com.hexmoor.server.runtime;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A node's only access to the outside, so that production and the simulator run the same logic. */
public interface NodeRuntime {
    /** Returns the current configuration; see {@link Node#onClusterChanged}. */
    ClusterConfig getCluster();

    NodeConfig getSelf();

    /** Returns the last valid content of this node's cluster.toml, without the command line's overrides. It blocks. */
    default ClusterConfig readClusterFile() {
        return getCluster();
    }

    /** On a sequencer, makes a committed layout current and spreads it, unless this node has its version. */
    default void adoptLayout(Layout layout) {
        throw new UnsupportedOperationException("this runtime has a fixed layout");
    }

    /** Returns false while the layout comes only from this node's cluster.toml, which may have been edited. */
    default boolean isLayoutConfirmed() {
        return true;
    }

    /** Returns whether the layout comes only from this node's cluster.toml, and a peer has an earlier version. */
    default boolean isLayoutDisputed() {
        return false;
    }

    /** Returns the layout version that the peer of link had when it sent its latest message. */
    default long getPeerLayoutVersion(Link link) {
        return getCluster().layout().version();
    }

    /** Returns whether the node with index peer had archive_url in its latest handshake. Thread-safe. */
    default boolean hasPeerArchive(int peer) {
        return false;
    }

    /** Returns an id of the network namespace in which this node has its loopback addresses, or an empty string if it is unknown. */
    default String getNetworkNamespaceId() {
        return "";
    }

    /** On a sequencer, tells every node that the committed log has the branch with branchId. */
    default void announceBranch(long branchId) {}

    /** Returns the number of the log's branches that this process has heard of. A peer announces one before any message that depends on it. */
    default int getBranchCount() {
        return 0;
    }

    /** Returns monotonic time, which is positive and never wraps. */
    long getNanoTime();

    /** Returns wall-clock time, which may jump. */
    long getEpochMillis();

    RandomGenerator getRandom();

    /** Starts a new link to the node or shadow with index peer. Messages may be sent at once. */
    Link connect(int peer);

    /** Like {@link #connect}, but peer sees this node's shadow at the other end. peer may be this node. */
    default Link connectAsShadow(int peer) {
        throw new UnsupportedOperationException("this runtime has no shadow");
    }

    /** Returns {@link Link#getMaxMessageBytes} of every link between nodes: at least 8 KiB, and enough for any batch. */
    default int getMaxMessageBytes() {
        return Link.MAX_MESSAGE_BYTES;
    }

    Disk getDisk();

    /** Returns the cluster's archive, or null if archive_url is not set. */
    default @Nullable Archive getArchive() {
        return null;
    }

    /** Returns this cluster's objects in the store at url, without contacting it. Thread-safe. */
    default Archive openArchive(String url) {
        throw new UnsupportedOperationException("this runtime has no archive");
    }

    /** Creates a queue of tasks that run off the node thread, one at a time and in order. */
    BackgroundQueue createBackgroundQueue(String name);

    WorkerPool getWorkers();

    /** Returns the heap size, by which a node sizes its caches and windows. */
    long getMemoryBytes();

    /** On a gateway, lets the HTTP server adapt each principal's bandwidth. */
    default void reportContention(ClientContention contention) {}

    /** On a gateway, lets the collector use more heap while events take cacheBytes. */
    default void reportCacheBytes(long cacheBytes) {}

    /** Logs an event; fields alternate names and values. */
    void log(System.Logger.Level level, String event, Object... fields);

    /**
     * Exports a metric, which is a counter if name ends in "_total". value is read on the node thread; labels
     * alternate names and values. Registering the same name and labels again replaces the supplier.
     */
    void registerMetric(String name, String help, DoubleSupplier value, String... labels);

    /** Stops exporting every metric whose label has value. */
    default void removeMetrics(String label, String value) {}
}
