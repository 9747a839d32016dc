package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MICROSECOND;
import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static com.hexmoor.testing.history.PromiseViolation.require;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.simulation.Scheduler;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * A healthy cluster finishes every call within 5 s of the end of the traffic. Under locks, a long dependency chain can
 * need more than that for its round trips alone. A call behind such a chain gets the time of {@link LockModel}, and no
 * run under locks may stall. See journal/simulation.md for the measurements behind the constants.
 */
final class DeadlineCheck {
    static final String PROMISE = "a healthy cluster answers before its deadline";
    static final String STALL_PROMISE = "a healthy cluster keeps deciding its oldest operation";

    private static final long TIMEOUT_NANOS = 5 * SECOND;
    private static final long STALL_TIMEOUT_NANOS = 1500 * MILLISECOND;
    private static final long POLL_INTERVAL_NANOS = 50 * MILLISECOND;

    /** Ends a run that advances but is far too slow. */
    private static final long MAX_CHAIN_NANOS = 60 * SECOND;

    /** A round waits for its slowest message, which takes longer than the mean on every hop. */
    private static final double LATENCY_FACTOR = 1.25;

    /** For sequencing, the repairs of a chain outside the relay's window, and the last reply. */
    private static final long MODEL_SLACK_NANOS = 1500 * MILLISECOND;

    private final SimulationContext context;
    private final Scheduler scheduler;
    private final ClusterConfig config;
    private final Workload workload;

    DeadlineCheck(SimulationContext context, Workload workload) {
        this.context = context;
        this.workload = workload;
        scheduler = context.getScheduler();
        config = context.getCluster().getConfig();
    }

    /** Runs until the workload, which is scheduled for the next trafficNanos, has finished. */
    void requireFinished(long trafficNanos) {
        long timeoutNanos = trafficNanos + TIMEOUT_NANOS;
        if (!context.usesLocks()) {
            context.requireProgress(PROMISE, timeoutNanos, workload::isFinished, workload::describeUnfinished);
            return;
        }
        long fixedDeadlineNanos = scheduler.getNowNanos() + timeoutNanos;
        runWithoutStall(fixedDeadlineNanos);
        // The chains depend on the published order, so these deadlines are known only afterwards.
        new LockModel(
                        config.ledgers().stream()
                                .collect(Collectors.toMap(code -> code, this::estimateRelayDelayNanos)),
                        (long) (LATENCY_FACTOR
                                * context.getCluster().getNetwork().getMeanLatencyNanos()))
                .computeEndNanosByCall(workload.getCalls())
                .forEach((call, modelEndNanos) -> require(
                        call.getFinishNanos() <= Math.max(fixedDeadlineNanos, modelEndNanos + MODEL_SLACK_NANOS),
                        PROMISE,
                        () -> "finishNanos=%d, fixedDeadlineNanos=%d, modelEndNanos=%d for %s"
                                .formatted(call.getFinishNanos(), fixedDeadlineNanos, modelEndNanos, call)));
    }

    private void runWithoutStall(long fixedDeadlineNanos) {
        long lastPosition = 0;
        long progressNanos = scheduler.getNowNanos();
        while (!scheduler.runUntil(workload::isFinished, POLL_INTERVAL_NANOS)) {
            long nowNanos = scheduler.getNowNanos();
            long position = findBlockedPosition();
            if (position != lastPosition) {
                lastPosition = position;
                progressNanos = nowNanos;
            }
            boolean isStalled = nowNanos - progressNanos > STALL_TIMEOUT_NANOS;
            if (isStalled && position >= 0) {
                throw context.createViolation(STALL_PROMISE, "no ledger advances from position=" + position);
            }
            // Only a chain that is still being decided extends the fixed deadline.
            if (nowNanos > fixedDeadlineNanos + (isStalled ? 0 : MAX_CHAIN_NANOS)) {
                throw context.createViolation(PROMISE, workload.describeUnfinished());
            }
        }
    }

    /** Returns the lowest decided position of a ledger whose fastest replica has undecided operations, or -1. */
    private long findBlockedPosition() {
        return context.findMachines(node -> node.role().hostsReplicas()).stream()
                .flatMap(machine -> machine.getStatus().replicas().stream())
                .collect(Collectors.toMap(
                        NodeStatus.Replica::ledger,
                        replica -> replica,
                        BinaryOperator.maxBy(Comparator.comparingLong(NodeStatus.Replica::position))))
                .values()
                .stream()
                .filter(replica -> replica.waitingCount() > 0)
                .mapToLong(NodeStatus.Replica::position)
                .min()
                .orElse(-1);
    }

    /** Returns half of a round between ledger and its root relay. A round waits half a tick, and lasts at least one. */
    private long estimateRelayDelayNanos(String ledger) {
        NodeConfig host = config.findReplicas(config.ledgers().indexOf(ledger)).getFirst();
        int hopCount = isDirect(host) ? 2 : 4;
        long roundTripNanos = (long)
                (LATENCY_FACTOR * hopCount * context.getCluster().getNetwork().getMeanLatencyNanos());
        long tickNanos = estimateTickNanos(host.zone());
        return Math.max(roundTripNanos + tickNanos / 2, tickNanos) / 2;
    }

    /** Returns the interval at which the settings let a root relay send every node of zone a message. */
    private long estimateTickNanos(int zone) {
        List<NodeConfig> hosts = config.nodes().stream()
                .filter(node -> node.role().hostsReplicas() && node.zone() == zone)
                .toList();
        long leafCount = config.findNodes(Role.RELAY).stream()
                        .filter(relay -> relay.zone() == zone)
                        .count()
                - 1;
        long indirectCount = hosts.stream().filter(host -> !isDirect(host)).count();
        // The leaves work in parallel, and each sends and receives one message for each of its nodes.
        long messageCount = Math.max(hosts.size(), 2 * Math.ceilDiv(indirectCount, Math.max(1, leafCount)));
        // Reads the setting itself, so that a defect in the relay's interval cannot extend the deadline.
        long intervalNanos = config.settings().get(SettingKeys.RELAY_MESSAGE_INTERVAL_MICROS) * MICROSECOND;
        return Math.max(MILLISECOND, messageCount * intervalNanos);
    }

    private boolean isDirect(NodeConfig host) {
        var tree = new RelayTree(config);
        return tree.computeRoutes(host.zone())
                .get(host.ledgers().getFirst())
                .getFirst()
                .equals(tree.getRoot(host.zone()));
    }
}
