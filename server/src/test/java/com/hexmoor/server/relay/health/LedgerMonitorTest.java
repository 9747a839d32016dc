package com.hexmoor.server.relay.health;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.HeapAllowance;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.relay.log.BatchWindow;
import com.hexmoor.server.relay.peers.LedgerPeer;
import com.hexmoor.server.relay.peers.ReplicaPeer;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LedgerMonitorTest {
    /** Gateways release their heap charges only up to the credit's position. */
    @Test
    void stoppedVoterWithTheSmallestCreditDoesNotHoldItsPosition() {
        ClusterConfig config =
                new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(0, 1), "", new Settings(Map.of()));
        SimulatedMachine relay = new SimulatedCluster(1, config)
                .getMachine(config.findNodes(Role.RELAY).getFirst().index());
        relay.start(_ -> new ScriptedNode((_, _) -> {}, _ -> Long.MAX_VALUE));
        NodeRuntime runtime = relay.getRunningProcess();
        var monitor = new LedgerMonitor(runtime, 0);
        var links = new PeerLinks(runtime);
        for (NodeConfig node : config.findReplicas(0)) {
            monitor.replicas.add(new ReplicaPeer(new LedgerPeer(links.getLink(node.index()), node), 0, node.index()));
        }
        var window = new BatchWindow(LogCursor.START, 1024);

        for (long position = 1; position <= 40; position++) {
            long nowNanos = position * 50 * MILLISECOND;
            window.add(new Batch(window.getHead(), new LogCursor(position, 0), 0, List.of()), 0, 0, nowNanos);
            for (ReplicaPeer replica : monitor.replicas) {
                boolean isStopped = replica.equals(monitor.replicas.getFirst());
                long executedPosition = isStopped ? 1 : position;
                replica.allowance = new HeapAllowance(executedPosition, isStopped ? 1000 : 2000, false);
                monitor.onReport(
                        replica,
                        new ReplicaReport(executedPosition, true, false, List.of(), List.of()),
                        window,
                        nowNanos);
            }
            // Four batches span 150 ms, which is more than the tolerated lag.
            HeapAllowance allowance =
                    monitor.update(window, false, nowNanos, (_, _) -> {}).allowance();
            assertThat(allowance.position()).isGreaterThan(position - 4);
            assertThat(allowance.byteCount()).isEqualTo(position <= 4 ? 1000 : 2000);
        }
    }
}
