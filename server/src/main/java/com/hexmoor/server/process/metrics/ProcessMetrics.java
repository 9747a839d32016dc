package com.hexmoor.server.process.metrics;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.process.NodeLoop;
import com.hexmoor.server.process.net.TrafficCounters;
import com.hexmoor.server.process.net.Transport;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.runtime.Release;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** The metrics that every node has. */
public final class ProcessMetrics {
    private ProcessMetrics() {}

    public static void registerAll(NodeRuntime runtime, Transport transport, Supplier<NodeStatus> status) {
        NodeConfig self = runtime.getSelf();
        runtime.registerMetric(
                "node_info",
                "Identifies the node.",
                () -> 1,
                "node",
                self.id(),
                "role",
                runtime.getCluster().layout().getRunningRole(self.index()).getName(),
                "zone",
                Integer.toString(self.zone()),
                "version",
                Release.VERSION);
        runtime.registerMetric(
                "cluster_version",
                "The cluster version that the node has adopted.",
                () -> runtime.getCluster().layout().clusterVersion());
        runtime.registerMetric(
                "node_ready", "1 if the node is ready.", () -> status.get().ready() ? 1 : 0);
        runtime.registerMetric(
                "node_leader", "1 on the leading sequencer.", () -> status.get().leader() ? 1 : 0);
        runtime.registerMetric("node_position", "The highest position seen.", () ->
                (double) status.get().position());
        runtime.registerMetric(
                "node_problems",
                "Problems that status lists.",
                () -> status.get().problems().size());
        runtime.registerMetric(
                "node_warnings",
                "Warnings that status lists.",
                () -> status.get().warnings().size());
        runtime.registerMetric("disk_free_bytes", "Free space for the data directory.", () ->
                (double) runtime.getDisk().getFreeBytes());
        runtime.registerMetric(
                "certificate_expiry_seconds",
                "Unix time at which the node's or the authority's certificate expires.",
                () -> (double) transport.getKeys().getExpiry().getEpochSecond());
        registerTransport(runtime, transport);
        registerJvm(runtime);
    }

    private static void registerTransport(NodeRuntime runtime, Transport transport) {
        NodeLoop loop = transport.getLoop();
        TrafficCounters counters = transport.getCounters();
        runtime.registerMetric(
                "node_busy_seconds_total", "Time that the node thread has worked.", () -> loop.getBusyNanos() / 1e9);
        runtime.registerMetric(
                "node_iterations_total", "Iterations of the node thread.", () -> (double) loop.getIterationCount());
        runtime.registerMetric("links", "Open links to nodes and clients.", counters.openLinks::doubleValue);
        runtime.registerMetric("sent_messages_total", "Messages sent on links.", counters.sentMessages::doubleValue);
        runtime.registerMetric("sent_bytes_total", "Message bytes sent on links.", counters.sentBytes::doubleValue);
        runtime.registerMetric(
                "received_messages_total", "Messages received on links.", counters.receivedMessages::doubleValue);
        runtime.registerMetric(
                "received_bytes_total", "Message bytes received on links.", counters.receivedBytes::doubleValue);
        runtime.registerMetric("inbound_waiting_bytes", "Received bytes that wait for the node thread.", () ->
                (double) transport.getThrottle().getWaitingBytes());
        runtime.registerMetric(
                "refused_connections_total",
                "Connections over a limit, or without a node's certificate.",
                counters.refusedConnections::doubleValue);
    }

    private static void registerJvm(NodeRuntime runtime) {
        Runtime jvm = Runtime.getRuntime();
        runtime.registerMetric("heap_used_bytes", "Heap in use, garbage included.", () ->
                (double) (jvm.totalMemory() - jvm.freeMemory()));
        runtime.registerMetric("heap_max_bytes", "The heap limit.", () -> (double) jvm.maxMemory());
        runtime.registerMetric(
                "gc_seconds_total",
                "Time in garbage collection pauses.",
                () -> sumPauseMillis(ManagementFactory.getGarbageCollectorMXBeans()) / 1e3);
        runtime.registerMetric(
                "cpu_seconds_total",
                "CPU time of the process.",
                () -> ProcessHandle.current()
                                .info()
                                .totalCpuDuration()
                                .orElse(Duration.ZERO)
                                .toNanos()
                        / 1e9);
    }

    /** ZGC and Shenandoah report their concurrent time in beans named "... Cycles". G1's "Concurrent GC" has only pauses. */
    static long sumPauseMillis(List<GarbageCollectorMXBean> collectors) {
        return collectors.stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }
}
