package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk.PageCache;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.simulation.SimulatedClient.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Id lookups that wait for a slow disk or archive. */
class SlowLookupTest {
    @ParameterizedTest
    @ValueSource(strings = {"ledger-usd-0", "ledger-usd-1", "ledger-usd-2"})
    void slowDiskOfOneReplicaDelaysALookupBriefly(String slowNodeId) {
        var cluster = new StartedCluster(Map.of("gateway_lookup_retries", "0", "checkpoint_interval_millis", "500"));
        Scheduler scheduler = cluster.context.getScheduler();
        SimulatedClient client = cluster.workload.getAdmin();
        List<LedgerOperation> original = List.of(
                cluster.workload.getGenerator().createPairTransfer(List.of("USD"), AccountUniverse.FUNDED_ACCOUNTS));
        cluster.workload.submitOperations(client, original);
        scheduler.runFor(3 * SECOND);
        cluster.getMachine(slowNodeId).getRunningProcess().delayTasks("id-lookup", 5 * SECOND);

        Call retry = cluster.workload.submitOperations(client, original).getFirst();

        assertThat(scheduler.runUntil(retry::isFinished, 250 * MILLISECOND)).isTrue();
        assertThat(retry.getLastResult().duplicate()).isTrue();
    }

    @Test
    void replicaWhoseReadsHangTakesItsSiblingsResults() {
        var cluster = new StartedCluster(Map.of("checkpoint_interval_millis", "500"));
        Scheduler scheduler = cluster.context.getScheduler();
        SimulatedClient client = cluster.workload.getAdmin();
        List<LedgerOperation> original = List.of(
                cluster.workload.getGenerator().createPairTransfer(List.of("USD"), AccountUniverse.FUNDED_ACCOUNTS));
        cluster.workload.submitOperations(client, original);
        scheduler.runFor(3 * SECOND);
        SimulatedMachine replica = cluster.getMachine("ledger-usd-1");
        replica.getDisk().setPageCache(PageCache.EMPTY);
        replica.getRunningProcess().delayTasks("id-check", 600 * SECOND);

        cluster.workload.submitOperations(client, original);

        scheduler.runFor(300 * MILLISECOND);
        assertThat(replica.getStatus().replicas().getFirst().waitingCount()).isEqualTo(1);
        scheduler.runFor(SECOND);
        assertThat(replica.getStatus().replicas().getFirst().waitingCount()).isZero();
    }

    @Test
    void standbyWhoseReadsHangCausesNoRefusal() {
        var cluster = new DamageCluster(1, Map.of("max_undecided_operations", "200"));
        cluster.commitTransfers("USD", 1500);
        Workload workload = cluster.started.workload;
        List<LedgerOperation> originals = workload.getCalls().stream()
                .skip(workload.getCalls().size() - 1500)
                .map(Call::getOperation)
                .toList();
        SimulatedMachine standby = cluster.started.getMachine("standby-0");
        standby.getDisk().setPageCache(PageCache.EMPTY);
        standby.getRunningProcess().delayTasks("id-check", 600 * SECOND);
        var freshCalls = new ArrayList<Call>();

        for (int start = 0; start < originals.size(); start += 50) {
            workload.submitOperations(workload.getAdmin(), originals.subList(start, start + 50));
            freshCalls.addAll(workload.submitOperations(
                    workload.getAdmin(),
                    List.of(workload.getGenerator()
                            .createPairTransfer(List.of("USD"), AccountUniverse.FUNDED_ACCOUNTS))));
            cluster.context.getScheduler().runFor(20 * MILLISECOND);
        }

        assertThat(standby.getStatus().replicas().getFirst().waitingCount()).isGreaterThanOrEqualTo(200);
        cluster.started.requireFinished(10 * SECOND);
        assertThat(freshCalls)
                .allMatch(call ->
                        call.getAttemptCount() == 1 && call.getLastResult().isCommitted());
    }

    /** The lookups take longer than twice gateway_overload_grace_millis. */
    @Test
    void longQueueOfRetriesFinishesOnAnIdleGateway() {
        var cluster = new StartedCluster(Map.of(
                "archive_url", "file:/archive",
                "archive_interval_millis", "500",
                "checkpoint_interval_millis", "500",
                "history_segment_bytes", "4096",
                "history_local_bytes", "1",
                "gateway_min_operations_in_flight", "12",
                "gateway_overload_grace_millis", "20"));
        Scheduler scheduler = cluster.context.getScheduler();
        SimulatedClient client = cluster.workload.getAdmin();
        List<LedgerOperation> originals = LongStream.rangeClosed(1, 2000)
                .<LedgerOperation>mapToObj(number -> Transfer.of(
                        TransferId.of(number),
                        "USD",
                        AccountUniverse.FUNDED_ACCOUNTS.getFirst(),
                        AccountUniverse.FUNDED_ACCOUNTS.getLast(),
                        1))
                .toList();
        for (int start = 0; start < originals.size(); start += 100) {
            cluster.workload.submitOperations(client, originals.subList(start, start + 100));
            scheduler.runFor(SECOND / 4);
        }
        cluster.requireFinished(10 * SECOND);
        scheduler.runFor(15 * SECOND);
        cluster.context.getCluster().getArchive().setCallNanos(60 * MILLISECOND);

        // The second frame also waits for the lookups of the first.
        var retries = new ArrayList<Call>(cluster.workload.submitOperations(client, originals.subList(500, 550)));
        scheduler.runFor(5 * MILLISECOND);
        retries.addAll(cluster.workload.submitOperations(client, originals.subList(550, 600)));
        scheduler.runUntil(() -> retries.stream().allMatch(call -> call.getLastResult() != null), 5 * SECOND);

        assertThat(retries)
                .as("each retry returns its original without a refusal")
                .allMatch(call -> call.isFinished() && call.getLastResult().duplicate());
        assertThat(cluster.getMachine("gateway-0").getStatus().problems()).isEmpty();
    }
}
