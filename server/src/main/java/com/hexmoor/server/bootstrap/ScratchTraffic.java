package com.hexmoor.server.bootstrap;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.gateway.retry.RetryScore;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * Has the JVM compile a role's code before transfers arrive. It records one node of a small scratch cluster, and then replays
 * only that node, so that little of the other roles is compiled. See journal/node-restarts.md.
 */
final class ScratchTraffic {
    private static final int IDLE_STEP_MILLIS = 10;
    private static final int MAX_IDLE_STEP_COUNT = 1000;
    private static final int LOAD_STEP_COUNT = 200;
    private static final int FIRST_RESEND_STEP = 100;
    private static final int RESEND_STEP_COUNT = 20;
    private static final int STOP_STEP_COUNT = 10;
    private static final int MAX_TRANSFERS_PER_STEP = 32;

    /** These limits let a short run reach the background work too. */
    private static final Map<String, String> SETTINGS = Map.of(
            "chunk_copy_min_bytes", "512",
            "log_segment_bytes", "65536",
            "gateway_lookup_retries", "4",
            "id_buffer_entries", "512",
            "checkpoint_interval_millis", "150");

    private ScratchTraffic() {}

    /**
     * Replays the counterpart of self, a node of realCluster, until isFinished accepts the number of replays. Returns the number of
     * operations that the scratch cluster committed.
     */
    static long runTransfers(ClusterConfig realCluster, NodeConfig self, IntPredicate isFinished) {
        int leafCount = realCluster.findNodes(Role.RELAY).size() > ClusterConfig.ZONE_COUNT ? 1 : 0;
        int standbyCount = Math.min(1, realCluster.findNodes(Role.STANDBY).size());
        ClusterConfig cluster = new Topology(LedgerLists.createDefaults(4), 1 + leafCount, 1, standbyCount, leafCount)
                .createCluster(new UUID(0, 0), TokenSecrets.hashSecret(ScratchClient.TOKEN), new Settings(SETTINGS));
        var group = new ScratchRuntime.Group(cluster);
        int recordedIndex = findCounterpart(cluster, realCluster, self).index();
        var recorder = new InputRecorder(group.createRuntime(recordedIndex));
        group.getNodes().put(recordedIndex, recorder);
        for (NodeConfig node : cluster.nodes()) {
            group.getNodes().computeIfAbsent(node.index(), index -> NodeFactory.createNode(group.createRuntime(index)));
        }
        int gatewayIndex = cluster.findNodes(Role.GATEWAY).getFirst().index();
        Node gateway = Objects.requireNonNull(group.getNodes().get(gatewayIndex));
        runUntil(
                group,
                "the gateway is ready",
                () -> gateway.getStatus().problems().isEmpty());

        var client = new ScratchClient(group.createRuntime(Link.CLIENT), gatewayIndex);
        group.getNodes().put(Link.CLIENT, client);
        client.openAccounts();
        runUntil(group, "an account is open", () -> client.getCommittedCount() > 0);
        for (int step = 0; step < LOAD_STEP_COUNT + STOP_STEP_COUNT; step++) {
            if (step == LOAD_STEP_COUNT) {
                gateway.shutDown(() -> {});
            }
            if (step == FIRST_RESEND_STEP) {
                for (int millis = 0; millis < RetryScore.MIN_AGE_MILLIS; millis += IDLE_STEP_MILLIS) {
                    group.runStep(IDLE_STEP_MILLIS);
                }
            }
            if (step >= FIRST_RESEND_STEP && step < FIRST_RESEND_STEP + RESEND_STEP_COUNT) {
                client.resendTransfers();
            }
            client.sendCalls(1 + step % MAX_TRANSFERS_PER_STEP);
            group.runStep();
        }
        for (int replayCount = 0; !isFinished.test(replayCount); replayCount++) {
            recorder.replayInputs();
        }
        return client.getCommittedCount();
    }

    /** Returns the node of cluster that runs the same code as self. The first of a role is a root, or has the busiest ledger. */
    static NodeConfig findCounterpart(ClusterConfig cluster, ClusterConfig realCluster, NodeConfig self) {
        List<NodeConfig> candidates = cluster.findNodes(self.role());
        boolean isFirst = switch (self.role()) {
            case RELAY -> realCluster.layout().getRootRelay(self.zone()).index() == self.index();
            case LEDGER -> self.ledgers().size() == 1;
            default -> true;
        };
        return isFirst ? candidates.getFirst() : candidates.getLast();
    }

    private static void runUntil(ScratchRuntime.Group group, String description, BooleanSupplier condition) {
        for (int step = 0; !condition.getAsBoolean(); step++) {
            if (step == MAX_IDLE_STEP_COUNT) {
                throw new IllegalStateException("timed out after step=" + step + ", waiting until " + description);
            }
            group.runStep(IDLE_STEP_MILLIS);
        }
    }
}
