package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionItem;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** EUR has no running copy, and more transfers wait on USD than its replicas may keep in memory. Each funds the next. */
class EvictionTest {

    private static final int EUR = 1;
    private static final int GBP = 2;
    private static final int MAX_UNDECIDED_COUNT = 40;
    private static final int CHAIN_LENGTH = 100;
    private static final long MAKER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long FIRST_CUSTOMER = 5_000_000;
    private static final String CHECKPOINT_PROMISE = "waiting work stops no checkpoint";

    private final DamageCluster cluster = new DamageCluster(
            new Topology(List.of("USD", "EUR", "GBP"), 3, 1, 0, 0),
            Map.of(
                    "max_undecided_operations",
                    "" + MAX_UNDECIDED_COUNT,
                    "replica_disk_reserve_bytes",
                    "16384",
                    "log_lagging_bytes",
                    "10000000"));
    private long nextId = 1L << 40;

    @BeforeEach
    void openCustomers() {
        submitOperations(LongStream.rangeClosed(0, CHAIN_LENGTH)
                .<LedgerOperation>mapToObj(index -> new AccountOpening("USD", FIRST_CUSTOMER + index, 0, 0))
                .toList());
        cluster.runFor(2);
        listCopies(EUR).forEach(SimulatedMachine::pause);
    }

    @Test
    void independentTransfersCommitAndTheEvictedOnesCompleteLater() {
        List<SimulatedClient.Call> waitingCalls = submitChain();
        requireEviction();

        cluster.commitIndependentTransfers("USD", 200);

        assertThat(waitingCalls).noneMatch(SimulatedClient.Call::isFinished);
        requireRecovery(waitingCalls);
    }

    @Test
    void replicasThatCrashEvictAgain() {
        List<SimulatedClient.Call> waitingCalls = submitChain();
        requireEviction();

        cluster.replicas.forEach(replica -> cluster.restartMachine(replica, _ -> {}));
        cluster.runFor(10);
        cluster.commitIndependentTransfers("USD", 200);

        requireRecovery(waitingCalls);
    }

    @Test
    void transfersThatAreEvictedInAnotherOutageDoNotWaitForTheLostLedger() {
        List<SimulatedClient.Call> waitingCalls = submitChain();

        listCopies(GBP).forEach(SimulatedMachine::pause);
        List<SimulatedClient.Call> laterCalls = submitOperations(LongStream.range(0, MAX_UNDECIDED_COUNT)
                .mapToObj(_ -> createExchange("GBP", MAKER + 1))
                .toList());
        cluster.runFor(5);
        assertThat(cluster.replicas)
                .allMatch(replica -> countWaiting(replica) == 1 + CHAIN_LENGTH + MAX_UNDECIDED_COUNT
                        && !listFiles(replica, "/evicted-").isEmpty());

        listCopies(GBP).forEach(SimulatedMachine::resume);
        cluster.waitUntil(
                "only the chain waits",
                () -> cluster.replicas.stream().allMatch(replica -> countWaiting(replica) == 1 + CHAIN_LENGTH));

        waitingCalls.addAll(laterCalls);
        requireRecovery(waitingCalls);
    }

    @Test
    void damagedFileOfEvictedOperationsRebuildsItsReplica() {
        List<SimulatedClient.Call> waitingCalls = submitChain();
        requireEviction();
        SimulatedMachine damaged = cluster.replicas.getFirst();

        listFiles(damaged, "/evicted-").forEach(path -> {
            try (var file = damaged.getDisk().open(path)) {
                file.write(0, new byte[(int) file.getSize()], 0, (int) file.getSize());
            }
        });

        requireRecovery(waitingCalls);
        assertThat(cluster.findEvents(damaged, "replica_rebuilding")).isNotEmpty();
    }

    @Test
    void replicaWaitsForDiskSpaceBeforeItEvicts() {
        SimulatedMachine small = cluster.replicas.getFirst();
        small.getDisk().setCapacityBytes(small.getDisk().getUsedBytes() + 40_000);
        List<SimulatedClient.Call> waitingCalls = submitChain();
        cluster.runFor(5);
        assertThat(cluster.findEvents(small, "replica_opened")).hasSize(1);
        assertThat(listFiles(small, "/evicted-")).isEmpty();

        small.getDisk().setCapacityBytes(1L << 40);
        requireEviction();
        requireRecovery(waitingCalls);
    }

    @Test
    void checkpointsContinueWhileWaitingTransfersFitTheHeap() {
        submitOperations(List.of(createExchange("EUR", FIRST_CUSTOMER)));
        requireNewCheckpoint();
    }

    @Test
    void checkpointsContinueWhileTransfersAreEvicted() {
        submitChain();
        requireEviction();
        requireNewCheckpoint();
    }

    @Test
    void replicasRestartFromACheckpointWithEvictedTransfers() {
        List<SimulatedClient.Call> waitingCalls = submitChain();
        requireEviction();
        requireNewCheckpoint();
        List<Integer> evictionCounts = countEvents("operations_evicted");
        cluster.replicas.forEach(replica -> cluster.restartMachine(replica, _ -> {}));
        requireEviction();
        requireNewCheckpoint();
        assertThat(countEvents("operations_evicted")).isEqualTo(evictionCounts);
        requireRecovery(waitingCalls);
        assertThat(countEvents("replica_rebuilding")).containsOnly(0);
    }

    @Test
    void emptiedReplicaCopiesASnapshotWithEvictedTransfers() {
        List<SimulatedClient.Call> waitingCalls = submitChain();
        requireEviction();
        cluster.commitIndependentTransfers("USD", 5000);
        SimulatedMachine emptied = cluster.replicas.getFirst();
        int evictionCount = countEvents("operations_evicted").getFirst();
        cluster.restartWithEmptyDisk(emptied);
        cluster.waitUntil(
                "it copies a snapshot",
                () -> !cluster.findEvents(emptied, "snapshot_installed").isEmpty());
        requireEviction();
        assertThat(countEvents("operations_evicted").getFirst()).isEqualTo(evictionCount);
        requireRecovery(waitingCalls);
        assertThat(countEvents("replica_rebuilding")).containsOnly(0);
    }

    /** The replica's background tasks are slow, so its certification is incomplete when it evicts. */
    @Test
    void evictionAbandonsTheCheckpointInProgress() {
        SimulatedMachine replica = cluster.replicas.getFirst();
        replica.setTaskDelayNanos(Scheduler.SECOND);
        var waitingCalls = new ArrayList<>(submitOperations(List.of(createExchange("EUR", FIRST_CUSTOMER))));
        cluster.waitUntil(
                "a checkpoint starts",
                () -> !listFiles(replica, "checkpoint.tmp").isEmpty());
        waitingCalls.addAll(submitOperations(createDependentTransfers()));
        requireEviction();
        replica.setTaskDelayNanos(Scheduler.MILLISECOND);
        requireNewCheckpoint();
        cluster.restartMachine(replica, _ -> {});
        requireRecovery(waitingCalls);
        assertThat(countEvents("replica_rebuilding")).containsOnly(0);
    }

    /** Every node crashes before USD has synced the outcomes, so the replayed post waits for its hold. */
    @Test
    void postOfAForgottenHoldIsEvicted() {
        listCopies(EUR).forEach(SimulatedMachine::resume);
        cluster.runFor(10);
        var client = new BlockingClient(cluster.context, ClusterGenerator.ADMIN_TOKEN);
        // An idle replica starts a sync at its next operation, and that sync must not include the hold.
        client.submitOperation(createExchange("EUR", MAKER + 1));
        long holdId = nextId;
        Instant until = Instant.ofEpochMilli(cluster.context.getClockCheck().getTrueEpochMillis())
                .plusSeconds(3600);
        long position = client.submitOperation(((Transfer) createExchange("EUR", MAKER + 1)).withHold(until, null))
                .position();
        client.sendRequest(new Request.ResolveHolds(List.of(new ResolutionItem(0, position, 0, holdId, true, 0))));
        submitChain();
        cluster.started.requireFinished(Scheduler.SECOND);
        List<SimulatedMachine> machines = cluster.context.getCluster().getMachines();
        machines.forEach(SimulatedMachine::crash);
        machines.stream()
                .filter(machine -> !listCopies(EUR).contains(machine))
                .forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.runFor(20);

        assertThat(countEvents("operations_evicted")).allMatch(count -> count > 0);
        assertThat(cluster.replicas).allMatch(replica -> countWaiting(replica) >= 3 + CHAIN_LENGTH);
        requireNewCheckpoint();

        listCopies(EUR).forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.waitUntil(
                "no operation waits", () -> cluster.replicas.stream().allMatch(replica -> countWaiting(replica) == 0));
        assertThat(((Reply.Holds) client.sendRequest(new Request.ListHolds(0, MAKER, 0, 1))).parts())
                .isEmpty();
    }

    private List<Integer> countEvents(String name) {
        return cluster.replicas.stream()
                .map(replica -> cluster.findEvents(replica, name).size())
                .toList();
    }

    private List<SimulatedClient.Call> submitChain() {
        var transfers = new ArrayList<>(List.of(createExchange("EUR", FIRST_CUSTOMER)));
        transfers.addAll(createDependentTransfers());
        return new ArrayList<>(submitOperations(transfers));
    }

    private List<LedgerOperation> createDependentTransfers() {
        return LongStream.range(FIRST_CUSTOMER, FIRST_CUSTOMER + CHAIN_LENGTH)
                .<LedgerOperation>mapToObj(payer -> Transfer.of(TransferId.of(nextId++), "USD", payer, payer + 1, 1))
                .toList();
    }

    private LedgerOperation createExchange(String sourceLedger, long usdPayee) {
        return Transfer.of(
                TransferId.of(nextId++),
                new Leg(sourceLedger, MAKER + 1, -1),
                new Leg(sourceLedger, MAKER, 1),
                new Leg("USD", MAKER, -1),
                new Leg("USD", usdPayee, 1));
    }

    private List<SimulatedClient.Call> submitOperations(List<LedgerOperation> operations) {
        return cluster.started.workload.submitOperations(cluster.started.workload.getAdmin(), operations);
    }

    private void requireEviction() {
        cluster.runFor(5);
        assertThat(cluster.replicas)
                .allMatch(replica -> countWaiting(replica) == 1 + CHAIN_LENGTH
                        && !listFiles(replica, "/evicted-").isEmpty());
    }

    private void requireNewCheckpoint() {
        cluster.runFor(5);
        List<String> earlierFiles = listFiles(cluster.replicas.getFirst(), "/checkpoints-");
        cluster.commitIndependentTransfers("USD", 100);
        assertThat(listFiles(cluster.replicas.getFirst(), "/checkpoints-"))
                .as(CHECKPOINT_PROMISE)
                .isNotEqualTo(earlierFiles);
    }

    private void requireRecovery(List<SimulatedClient.Call> calls) {
        listCopies(EUR).forEach(SimulatedMachine::resume);
        cluster.waitUntil("every transfer finishes", () -> calls.stream().allMatch(SimulatedClient.Call::isFinished));
        assertThat(calls).allMatch(call -> call.getLastResult().isCommitted());
        requireNewCheckpoint();
        assertThat(cluster.replicas)
                .allMatch(replica -> listFiles(replica, "/evicted-").isEmpty());
        cluster.auditCluster();
    }

    private static long countWaiting(SimulatedMachine replica) {
        return replica.getStatus().replicas().getFirst().waitingCount();
    }

    private static List<String> listFiles(SimulatedMachine replica, String pathPart) {
        return replica.getDisk().listPaths().stream()
                .filter(path -> path.contains(pathPart))
                .toList();
    }

    private List<SimulatedMachine> listCopies(int ledger) {
        return cluster.context.findMachines(node -> node.ledgers().contains(ledger));
    }
}
