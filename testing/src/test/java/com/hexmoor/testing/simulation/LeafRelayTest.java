package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.RelayHealth;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** With two leaves a zone, the USD nodes prefer relay-3 to relay-5, and the EUR nodes relay-6 to relay-8. */
class LeafRelayTest {
    /** A tick of two messages through one leaf lasts 4 ms here, and a flush interval of 16 messages would last 16 ms. */
    @Test
    void repliesToSmallTickWaitAtMostOneTick() {
        var cluster = new StartedCluster(
                1, Map.of("relay_direct_nodes", "0", "scheduling", "locks", "relay_message_interval_micros", "1000"));
        cluster.submitTransfers(200);
        cluster.requireFinished(200 * 8 * MILLISECOND);
    }

    @Test
    void nodesLeavePausedLeafBeforeLinkTimeout() {
        var cluster = startWithTwoLeaves();
        List.of("relay-3", "relay-4", "relay-5")
                .forEach(id -> cluster.getMachine(id).pause());
        cluster.submitTransfers(1);
        cluster.context.getScheduler().runFor(1600 * MILLISECOND);

        assertThat(countLinks(cluster, "relay-6")).isEqualTo(6);
        cluster.requireFinished(500 * MILLISECOND);
    }

    @Test
    void pausedRootMovesNoNodeToAnotherLeaf() {
        var cluster = startWithTwoLeaves();
        cluster.context.requireProgress(
                "the extra links of the cluster's start close",
                5 * SECOND,
                () -> countLinks(cluster, "relay-3") == 3 && countLinks(cluster, "relay-6") == 3,
                () -> "relay-6 has linkCount=" + countLinks(cluster, "relay-6"));
        cluster.getMachine("relay-0").pause();
        for (int step = 0; step < 60; step++) {
            cluster.context.getScheduler().runFor(100 * MILLISECOND);
            assertThat(countLinks(cluster, "relay-3")).as("step=%d", step).isEqualTo(3);
            assertThat(countLinks(cluster, "relay-6")).as("step=%d", step).isEqualTo(3);
        }
    }

    @Test
    void nodesReturnToTheirLeafWithoutDelayingTransfers() {
        var cluster = startWithTwoLeaves();
        List<SimulatedMachine> leaves = Stream.of("relay-3", "relay-4", "relay-5")
                .map(cluster::getMachine)
                .toList();
        leaves.forEach(SimulatedMachine::pause);
        cluster.context.getScheduler().runFor(2 * SECOND);
        leaves.forEach(SimulatedMachine::resume);
        for (int step = 0; step < 100; step++) {
            cluster.submitTransfers(1);
            cluster.requireFinished(50 * MILLISECOND);
            cluster.context.getScheduler().runFor(20 * MILLISECOND);
        }
        assertThat(countLinks(cluster, "relay-6")).isEqualTo(3);
    }

    /** Each leaf has one participant's reads, and the gateway joins them. A fetch or a repair would take 300 ms. */
    @Test
    void passingTransferIsAnsweredWithoutAnyRoot() {
        var cluster = startWithTwoLeaves();
        List.of("relay-0", "relay-1", "relay-2")
                .forEach(id -> cluster.getMachine(id).pause());
        cluster.submitTransfers(1);
        cluster.requireFinished(20 * MILLISECOND);
    }

    @Test
    void nodeKeepsItsLeafAfterItsOwnPause() {
        var cluster = startWithTwoLeaves();
        // A resumed node runs its timers before or after its messages, at random.
        for (int attempt = 0; attempt < 20; attempt++) {
            cluster.getMachine("ledger-usd-0").pause();
            cluster.context.getScheduler().runFor(2 * SECOND);
            cluster.getMachine("ledger-usd-0").resume();
            cluster.context.getScheduler().runFor(SECOND);
            for (String leaf : List.of("relay-3", "relay-4", "relay-5")) {
                assertThat(countLinks(cluster, leaf)).as("attempt=%d", attempt).isEqualTo(3);
            }
        }
    }

    /** The gateway would fetch the repeat's outcome only after 300 ms. */
    @Test
    void repeatOfAnUndecidedTransferIsAnsweredWithItsOriginal() {
        var cluster = startWithTwoLeaves();
        List<SimulatedMachine> replicas =
                cluster.context.findMachines(node -> node.ledgers().contains(1));
        replicas.forEach(SimulatedMachine::pause);
        Transfer transfer = cluster.workload
                .getGenerator()
                .createPairTransfer(List.of("USD", "EUR"), AccountUniverse.FUNDED_ACCOUNTS);
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.workload.submitOperations(cluster.workload.getAdmin(), List.of(transfer));
            cluster.context.getScheduler().runFor(20 * MILLISECOND);
        }
        assertThat(cluster.workload.getCalls().getLast().isFinished()).isFalse();
        replicas.forEach(SimulatedMachine::resume);
        cluster.requireFinished(20 * MILLISECOND);
    }

    @Test
    void readsAcrossLeavesAgreeOnAPositionWhileTheLogAdvances() {
        // One run's count varies from 7 to 31 with the order of its events.
        assertThat(LongStream.rangeClosed(1, 20)
                        .mapToDouble(LeafRelayTest::countReadHedges)
                        .average()
                        .orElseThrow())
                .isLessThan(21);
    }

    private static double countReadHedges(long seed) {
        var cluster = startWithTwoLeaves(seed);
        // The two parts of a read reach their leaves several batches apart.
        for (String leaf : List.of("relay-6", "relay-7", "relay-8")) {
            cluster.context
                    .getCluster()
                    .getNetwork()
                    .setExtraLatencyNanos(cluster.getMachine(leaf).getConfig().index(), 2 * MILLISECOND);
        }
        long account = AccountUniverse.PROBE_ACCOUNTS.getFirst();
        var read = new Request.ReadBalances(
                Request.LATEST, List.of(new Request.AccountKey(0, account), new Request.AccountKey(1, account)));
        var replies = new ArrayList<@Nullable Reply>();
        for (int step = 0; step < 2000; step++) {
            cluster.submitTransfers(1);
            if (step >= 200 && step < 1200 && step % 10 == 0) {
                cluster.workload.getAdmin().sendRequest(read, replies::add);
            }
            cluster.context.getScheduler().runFor(MILLISECOND / 2);
        }
        assertThat(replies).hasSize(100).allMatch(Reply.Balances.class::isInstance);
        return sumMetric(cluster, "gateway-0", "hexmoor_gateway_read_hedges_total");
    }

    /** Until a substitute reports its new ledger, the gateway's copies for it lack that ledger's records. */
    @Test
    void substituteLeafFetchesTheChunksWhoseCopiesAreIncomplete() {
        var cluster = new StartedCluster(2, Map.of("relay_direct_nodes", "0", "chunk_copy_min_bytes", "1"));
        cluster.context
                .findMachines(node -> node.role() == Role.GATEWAY)
                .forEach(LeafRelayTest::dropFirstReportOfEachLedgerSet);
        cluster.getMachine("relay-3").pause();
        double earlierFetchCount = sumMetric(cluster, "relay-6", "hexmoor_chunk_fetches_total");
        for (int step = 0; step < 4000; step++) {
            Transfer transfer =
                    cluster.workload.getGenerator().createPairTransfer(List.of("USD"), AccountUniverse.FUNDED_ACCOUNTS);
            cluster.workload.submitOperations(cluster.workload.getAdmin(), List.of(transfer));
            cluster.context.getScheduler().runFor(MILLISECOND);
        }
        cluster.requireFinished(50 * MILLISECOND);
        cluster.context.getScheduler().runFor(100 * MILLISECOND);
        assertThat(sumMetric(cluster, "relay-6", "hexmoor_chunk_fetches_total") - earlierFetchCount)
                .isBetween(1.0, 50.0);
        assertThat(cluster.getMachine("ledger-usd-0").getStatus().replicas())
                .isEqualTo(cluster.getMachine("ledger-usd-1").getStatus().replicas());
        assertThat(sumMetric(cluster, "ledger-usd-0", "hexmoor_replica_rebuilds_total"))
                .isZero();
    }

    /** A substitute's report could otherwise reach gateway before any chunk is copied for the old set of ledgers. */
    private static void dropFirstReportOfEachLedgerSet(SimulatedMachine gateway) {
        var reportedSets = new HashSet<BitSet>();
        gateway.getRunningProcess().setMessageInterceptor(message -> {
            var copy = new ByteReader().wrap(message.getArray(), message.getOffset(), message.getRemaining());
            if (MessageType.read(copy) == MessageType.HEALTH
                    && reportedSets.add(RelayHealth.decode(copy).servedLedgers())) {
                ByteWriter noResults = MessageType.RESULTS.startMessage();
                message.wrap(noResults.getArray(), 0, noResults.getLength());
            }
        });
    }

    private static StartedCluster startWithTwoLeaves() {
        return startWithTwoLeaves(1);
    }

    private static StartedCluster startWithTwoLeaves(long seed) {
        var cluster = new StartedCluster(2, Map.of("relay_direct_nodes", "0"), Link.MAX_MESSAGE_BYTES, seed);
        // A node that started before its preferred leaf returns to it when its link closes.
        for (SimulatedMachine host :
                cluster.context.findMachines(node -> node.role().hostsReplicas())) {
            cluster.context
                    .getCluster()
                    .getNetwork()
                    .resetLinks(host.getConfig().index(), 1);
        }
        cluster.context.getScheduler().runFor(2 * SECOND);
        return cluster;
    }

    private static double countLinks(StartedCluster cluster, String leafId) {
        return sumMetric(cluster, leafId, "hexmoor_relay_leaf_links");
    }

    private static double sumMetric(StartedCluster cluster, String nodeId, String name) {
        return cluster.getMachine(nodeId).getRunningProcess().sumMetric(name);
    }
}
