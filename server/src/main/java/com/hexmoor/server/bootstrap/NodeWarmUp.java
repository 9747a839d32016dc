package com.hexmoor.server.bootstrap;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.process.BatchScheduling;
import com.hexmoor.server.runtime.NodeStatus;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;

/** Runs a started node's code on scratch state, and lets a gateway accept its clients. */
final class NodeWarmUp {
    private static final long STATUS_TIMEOUT_MILLIS = 50;
    private static final int MAX_WAIT_MILLIS = 60_000;

    /** About 200,000 transfers in 12,000 turns, which passes the optimizing compiler's thresholds. */
    private static final int MIN_REPLAY_COUNT = 60;

    /** A starting gateway asks this many others whether they serve clients. */
    private static final int PROBED_GATEWAY_COUNT = 3;

    private NodeWarmUp() {}

    /** onWarmedUp runs on the calling thread once the node has loaded the classes of its role; a spare never does. */
    static void prepareNode(NodeProcess process, Runnable onWarmedUp) {
        NodeConfig self = process.getSelf();
        if (process.getCluster().layout().getRunningRole(self.index()) == Role.SPARE) {
            return;
        }
        Thread traffic = Thread.ofPlatform()
                .name("warm-up")
                .daemon()
                .unstarted(() -> runTraffic(process, NodeWarmUp::hasMinReplays));
        if (self.role() == Role.GATEWAY) {
            deferClients(process, traffic);
            process.acceptClients();
        }
        if (!self.isLoopback()) {
            // The node's first handshakes, and its election or recovery, need the cores more.
            BatchScheduling.applyToCurrentThread();
        }
        if (self.role() == Role.SEQUENCER) {
            SequencerWarmUp.runFailovers();
        }
        SchemaMessages.loadSchemas();
        LayoutWarmUp.runChanges();
        // A node on the loopback address skips this warm-up, because a local cluster's start is short of cores.
        if (!self.isLoopback() && traffic.getState() == Thread.State.NEW) {
            runTrafficIfUnused(process);
        }
        onWarmedUp.run();
    }

    private static void runTrafficIfUnused(NodeProcess process) {
        // In a busy cluster, only a gateway may lack real input to warm up on.
        if (waitUntilUnused(process)) {
            var compiler = new CompilerActivity(
                    ManagementFactory.getCompilationMXBean()::getTotalCompilationTime, process::getNanoTime);
            runTraffic(process, replayCount -> compiler.isFinished() && hasMinReplays(replayCount));
        } else if (process.getSelf().role() == Role.GATEWAY) {
            runTraffic(process, NodeWarmUp::hasMinReplays);
        }
    }

    private static boolean hasMinReplays(int replayCount) {
        return replayCount >= MIN_REPLAY_COUNT;
    }

    private static void runTraffic(NodeProcess process, IntPredicate isFinished) {
        try {
            ScratchTraffic.runTransfers(process.getCluster(), process.getSelf(), isFinished);
            process.log(Level.INFO, "warm_up_finished");
        } catch (RuntimeException failure) {
            // No real state is involved, so the node only stays cold.
            process.log(Level.WARNING, "warm_up_failed", "cause", failure);
        }
    }

    /** Returns false once the log has advanced for MAX_WAIT_MILLIS. */
    private static boolean waitUntilUnused(NodeProcess process) {
        var activity = new LogActivity();
        for (int busyMillis = 0; busyMillis < MAX_WAIT_MILLIS; ) {
            LogActivity.State state = activity.addSample(process.readNodeStatus());
            if (activity.isUnused(process.getCluster().ledgers().size())) {
                return true;
            }
            busyMillis += state == LogActivity.State.ADVANCING ? LogActivity.POLL_MILLIS : 0;
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LogActivity.POLL_MILLIS));
        }
        return false;
    }

    /** While the log advances, other gateways serve the clients; otherwise they may depend on this one. */
    static void deferClients(NodeProcess process, Thread traffic) {
        NodeConfig self = process.getSelf();
        // Replicas that catch up take every core of their machine.
        List<NodeConfig> recovering = new ArrayList<>(process.getCluster().findActiveNodes());
        recovering.removeIf(node -> !node.role().hostsReplicas()
                || node.zone() != self.zone()
                || !node.host().equals(self.host()));
        CompletableFuture<Boolean> hasServingPeer = probeGateways(process);
        var activity = new LogActivity();
        for (int waitedMillis = 0; waitedMillis < MAX_WAIT_MILLIS; waitedMillis += LogActivity.POLL_MILLIS) {
            LogActivity.State state = activity.addSample(process.readNodeStatus());
            if (state == LogActivity.State.IDLE || state == LogActivity.State.UNREADY) {
                return;
            }
            if (state == LogActivity.State.ADVANCING && !hasServingPeer.getNow(true)) {
                // The whole cluster is starting, and the first gateway that opened its port would get every client.
                return;
            }
            if (state == LogActivity.State.ADVANCING && traffic.getState() == Thread.State.NEW) {
                traffic.start();
            } else if (traffic.getState() == Thread.State.TERMINATED) {
                if (recovering.isEmpty()) {
                    return;
                }
                if (!isRecovering(process, recovering.getLast())) {
                    recovering.removeLast();
                }
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LogActivity.POLL_MILLIS));
        }
    }

    /** Completes with false if none of a few other gateways is ready now. Those of other zones come first, since a zone restarts together. */
    private static CompletableFuture<Boolean> probeGateways(NodeProcess process) {
        NodeConfig self = process.getSelf();
        return process.getCluster().findNodes(Role.GATEWAY).stream()
                .filter(node -> node.index() != self.index())
                .sorted(Comparator.comparing(node -> node.zone() == self.zone()))
                .limit(PROBED_GATEWAY_COUNT)
                .map(node -> process.getControl()
                        .readStatus(node.index())
                        .handle((status, failure) -> failure == null && status.ready()))
                .reduce(
                        CompletableFuture.completedFuture(false),
                        (first, second) -> first.thenCombine(second, Boolean::logicalOr));
    }

    /** A node that is down uses no core, whereas one that answers late is busy. */
    private static boolean isRecovering(NodeProcess process, NodeConfig node) {
        CompletableFuture<NodeStatus> status = process.getControl().readStatus(node.index());
        return status.handle((reply, failure) -> failure == null && !reply.ready())
                .completeOnTimeout(true, STATUS_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }
}
