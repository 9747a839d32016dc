package com.hexmoor.server.runtime;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Forwards every call to parent, and runs onCompletion after each completion on a background queue that it has created. */
public final class ObservedRuntime implements NodeRuntime {
    private final NodeRuntime parent;
    private final Runnable onCompletion;

    public ObservedRuntime(NodeRuntime parent, Runnable onCompletion) {
        this.parent = parent;
        this.onCompletion = onCompletion;
    }

    @Override
    public ClusterConfig getCluster() {
        return parent.getCluster();
    }

    @Override
    public NodeConfig getSelf() {
        return parent.getSelf();
    }

    @Override
    public ClusterConfig readClusterFile() {
        return parent.readClusterFile();
    }

    @Override
    public void adoptLayout(Layout layout) {
        parent.adoptLayout(layout);
    }

    @Override
    public boolean isLayoutDisputed() {
        return parent.isLayoutDisputed();
    }

    @Override
    public long getPeerLayoutVersion(Link link) {
        return parent.getPeerLayoutVersion(link);
    }

    @Override
    public void announceBranch(long branchId) {
        parent.announceBranch(branchId);
    }

    @Override
    public int getBranchCount() {
        return parent.getBranchCount();
    }

    @Override
    public boolean isLayoutConfirmed() {
        return parent.isLayoutConfirmed();
    }

    @Override
    public boolean hasPeerArchive(int peer) {
        return parent.hasPeerArchive(peer);
    }

    @Override
    public String getNetworkNamespaceId() {
        return parent.getNetworkNamespaceId();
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
        return parent.connect(peer);
    }

    @Override
    public Link connectAsShadow(int peer) {
        return parent.connectAsShadow(peer);
    }

    @Override
    public int getMaxMessageBytes() {
        return parent.getMaxMessageBytes();
    }

    @Override
    public Disk getDisk() {
        return parent.getDisk();
    }

    @Override
    public @Nullable Archive getArchive() {
        return parent.getArchive();
    }

    @Override
    public Archive openArchive(String url) {
        return parent.openArchive(url);
    }

    @Override
    public BackgroundQueue createBackgroundQueue(String name) {
        BackgroundQueue queue = parent.createBackgroundQueue(name);
        return (task, onCompleted) -> queue.execute(task, () -> {
            onCompleted.run();
            onCompletion.run();
        });
    }

    @Override
    public WorkerPool getWorkers() {
        return parent.getWorkers();
    }

    @Override
    public long getMemoryBytes() {
        return parent.getMemoryBytes();
    }

    @Override
    public void reportContention(ClientContention contention) {
        parent.reportContention(contention);
    }

    @Override
    public void reportCacheBytes(long cacheBytes) {
        parent.reportCacheBytes(cacheBytes);
    }

    @Override
    public void log(System.Logger.Level level, String event, Object... fields) {
        parent.log(level, event, fields);
    }

    @Override
    public void registerMetric(String name, String help, DoubleSupplier value, String... labels) {
        parent.registerMetric(name, help, value, labels);
    }

    @Override
    public void removeMetrics(String label, String value) {
        parent.removeMetrics(label, value);
    }
}
