package com.hexmoor.server.ledger.shadow;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.WorkerPool;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Makes a ledger node's logic run as the shadow of the node that owns parent. */
final class ShadowRuntime implements NodeRuntime {
    /** The shadow sizes its buffers and caches for the node's heap divided by this. Its accounts are budgeted separately. */
    private static final int HEAP_DIVISOR = 4;

    private final NodeRuntime parent;
    private final Disk disk;
    private volatile NodeConfig self;

    ShadowRuntime(NodeRuntime parent, Disk disk) {
        this.parent = parent;
        this.disk = disk;
        self = parent.getSelf().toShadow().withLedgers(List.of());
    }

    void setLedgers(List<Integer> ledgers) {
        self = parent.getSelf().toShadow().withLedgers(ledgers);
    }

    @Override
    public ClusterConfig getCluster() {
        return parent.getCluster();
    }

    @Override
    public NodeConfig getSelf() {
        return self;
    }

    @Override
    public int getBranchCount() {
        return parent.getBranchCount();
    }

    @Override
    public boolean hasPeerArchive(int peer) {
        return parent.hasPeerArchive(peer);
    }

    @Override
    public long getNanoTime() {
        return parent.getNanoTime();
    }

    @Override
    public long getEpochMillis() {
        return parent.getEpochMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return parent.getRandom();
    }

    @Override
    public Link connect(int peer) {
        return parent.connectAsShadow(peer);
    }

    @Override
    public int getMaxMessageBytes() {
        return parent.getMaxMessageBytes();
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public @Nullable Archive getArchive() {
        Archive archive = parent.getArchive();
        return archive == null ? null : new ReadOnlyArchive(archive);
    }

    @Override
    public Archive openArchive(String url) {
        return new ReadOnlyArchive(parent.openArchive(url));
    }

    @Override
    public BackgroundQueue createBackgroundQueue(String name) {
        return parent.createBackgroundQueue(name);
    }

    @Override
    public WorkerPool getWorkers() {
        return parent.getWorkers();
    }

    @Override
    public long getMemoryBytes() {
        return parent.getMemoryBytes() / HEAP_DIVISOR;
    }

    /** Nothing durable depends on a shadow, so its warnings need no operator. */
    @Override
    public void log(Level level, String event, Object... fields) {
        parent.log(level == Level.WARNING ? Level.INFO : level, "shadow_" + event, fields);
    }

    /** The node exports only the metrics of its own replicas, which have the same names and labels. */
    @Override
    public void registerMetric(String name, String help, DoubleSupplier value, String... labels) {}
}
