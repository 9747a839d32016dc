package com.hexmoor.server.simulation;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The disk, clock and speed of one node's machine, and the process that currently runs on it. */
public final class SimulatedMachine {
    private static final int MAX_WORKER_COUNT = 8;

    private final SimulatedCluster cluster;
    private final NodeConfig config;
    private ClusterConfig fileConfig;
    private SimulatedDisk disk;
    private @Nullable SimulatedProcess process;
    private Consumer<Throwable> failureHandler = this::reportFailure;
    private Runnable restartHandler = () -> {};
    private long memoryBytes = 4 << 20;
    private long taskDelayNanos = 300 * Scheduler.MICROSECOND;
    private long clockOffsetMillis;
    private long earlierLookupDuplicateCount;

    SimulatedMachine(SimulatedCluster cluster, NodeConfig config) {
        this.cluster = cluster;
        this.config = config;
        fileConfig = cluster.getConfig();
        disk = new SimulatedDisk(cluster.getScheduler().getRandom());
    }

    /** Returns this machine's node in the newest layout. */
    public NodeConfig getConfig() {
        return cluster.getConfig().nodes().get(config.index());
    }

    /** Returns the content of this machine's cluster.toml: by default, the configuration when it was added. */
    public ClusterConfig getFileConfig() {
        return fileConfig;
    }

    public void setFileConfig(ClusterConfig fileConfig) {
        this.fileConfig = fileConfig;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Replaces the disk, for the next process. */
    public void setDisk(SimulatedDisk disk) {
        this.disk = disk;
    }

    /** Returns the process, paused or not, or null while none is running. */
    public @Nullable SimulatedProcess getProcess() {
        return process;
    }

    public SimulatedProcess getRunningProcess() {
        return Objects.requireNonNull(process, () -> "node " + config.id() + " is not running");
    }

    /** Returns the status of the running node. */
    public NodeStatus getStatus() {
        return getRunningProcess().getMembership().getStatus();
    }

    /** Returns true while the process is running and not paused. */
    public boolean isActive() {
        return process != null && process.isActive();
    }

    /** Starts a process whose node is created by nodeFactory. */
    public void start(Function<NodeRuntime, ? extends Node> nodeFactory) {
        if (process != null) {
            throw new IllegalStateException("node " + config.id() + " is already running");
        }
        int workerCount = cluster.getScheduler().getRandom().nextInt(1, MAX_WORKER_COUNT + 1);
        process = new SimulatedProcess(cluster, this, workerCount);
        trace("start");
        process.start(nodeFactory);
    }

    /** Kills the process, as SIGKILL does: its links are reset, and unsynced writes stay in the page cache. */
    public void crash() {
        trace("crash");
        stopProcess(true);
    }

    /** Kills the process without notice to its peers, and loses a random part of the unsynced writes. */
    public void losePower() {
        trace("power loss");
        stopProcess(false);
        disk.losePower();
    }

    /** Starts a graceful stop, as SIGTERM does. */
    public void shutDown() {
        shutDown(() -> {});
    }

    /** Stops the process gracefully and runs the restart handler, as a real process replaces itself. */
    void restartInNewRole() {
        shutDown(restartHandler);
    }

    /** Sets what starts the next process after the layout has changed this node's role. By default, nothing does. */
    public void setRestartHandler(Runnable restartHandler) {
        this.restartHandler = restartHandler;
    }

    private void shutDown(Runnable onStopped) {
        trace("shutdown");
        SimulatedProcess stopping = getRunningProcess();
        stopping.execute(() -> stopping.getNode()
                .shutDown(() -> cluster.getScheduler()
                        .schedule(
                                0,
                                () -> stopping.dispatch(() -> {
                                    crash();
                                    onStopped.run();
                                }))));
    }

    public void pause() {
        trace("pause");
        if (process != null) {
            process.pause();
        }
    }

    public void resume() {
        trace("resume");
        if (process != null) {
            process.resume();
        }
    }

    /** Sets what runs after an exception has stopped the process. By default, the test fails. */
    public void setFailureHandler(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
    }

    public long getMemoryBytes() {
        return memoryBytes;
    }

    public void setMemoryBytes(long memoryBytes) {
        this.memoryBytes = memoryBytes;
    }

    public long getTaskDelayNanos() {
        return taskDelayNanos;
    }

    /** Sets the mean delay of a background task, which stands for the disk's latency. */
    public void setTaskDelayNanos(long taskDelayNanos) {
        this.taskDelayNanos = taskDelayNanos;
    }

    public long getClockOffsetMillis() {
        return clockOffsetMillis;
    }

    public void setClockOffsetMillis(long clockOffsetMillis) {
        this.clockOffsetMillis = clockOffsetMillis;
    }

    /** Returns the duplicates that id lookups have found, in all of this machine's processes so far. */
    public long countLookupDuplicates() {
        return earlierLookupDuplicateCount
                + (process == null
                        ? 0
                        : (long) (process.sumMetric("hexmoor_gateway_id_lookup_duplicates_total")
                                + process.sumMetric("hexmoor_gateway_approval_duplicates_total")));
    }

    void stopOnFailure(Throwable failure) {
        trace("stopped by " + failure);
        stopProcess(true);
        failureHandler.accept(failure);
    }

    private void reportFailure(Throwable failure) {
        if (!(failure instanceof SimulatedDisk.InjectedCrash)) {
            throw new AssertionError("node " + config.id() + " stopped: " + failure, failure);
        }
    }

    private void stopProcess(boolean notifiesPeers) {
        if (process != null) {
            earlierLookupDuplicateCount = countLookupDuplicates();
            process.kill();
            cluster.getNetwork().disconnect(process, notifiesPeers);
            process = null;
        }
    }

    private void trace(String action) {
        cluster.getScheduler().trace(() -> "machine " + config.id() + " " + action);
    }
}
