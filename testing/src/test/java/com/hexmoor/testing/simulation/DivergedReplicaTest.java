package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.simulation.SimulatedClient.Call;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;

/** One USD replica's balance of an account changes in its memory. */
class DivergedReplicaTest {
    private static final long ACCOUNT = 4_000_000;
    private static final long BALANCE = 100;
    private static final long ERROR_AMOUNT = 1 << 20;
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final String OVERDRAFT_PROMISE = "an overdraft is rejected";
    private static final Transfer PAYMENT = Transfer.of(TransferId.of(9_000_002), "USD", PAYER, PAYEE, 1);
    private static final Transfer OVERDRAFT = Transfer.of(TransferId.of(9_000_001), "USD", ACCOUNT, PAYEE, 500);
    private static final Transfer FX_OVERDRAFT = Transfer.of(
            TransferId.of(9_000_001),
            new Leg("USD", ACCOUNT, -500),
            new Leg("USD", PAYEE, 500),
            new Leg("EUR", PAYER, -500),
            new Leg("EUR", PAYEE, 500));

    private final DamageCluster cluster = new DamageCluster(
            Map.of("archive_url", "file:/archive", "common_checkpoint_positions", "64", "history_fetch_bytes", "1000"));
    private final SimulatedMachine diverged = cluster.replicas.getFirst();
    private final List<SimulatedMachine> healthy = cluster.replicas.subList(1, 3);

    /** Whether the altered balance gets its amount from another account. */
    private boolean isTotalConserved = true;

    DivergedReplicaTest() {
        executeOperation(new AccountOpening("USD", ACCOUNT, BALANCE, 0));
        cluster.commitTransfers("USD", 2000);
    }

    @Test
    void flippedBitDecidesNoOutcome() {
        flipBalanceBit();
        healthy.forEach(SimulatedMachine::pause);
        Call call = submitOperation(FX_OVERDRAFT);
        cluster.runFor(1);
        healthy.forEach(SimulatedMachine::resume);
        cluster.started.requireFinished(30 * SECOND);
        assertThat(call.getLastResult().code()).as(OVERDRAFT_PROMISE).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        requireOnlyDivergedRebuilds();
        cluster.auditCluster();
    }

    @Test
    void flippedBitAnswersNoRead() {
        flipBalanceBit();
        healthy.forEach(SimulatedMachine::pause);
        cluster.started
                .workload
                .getAdmin()
                .sendRequest(
                        new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(0, ACCOUNT))), _ -> {});
        cluster.runFor(1);
        healthy.forEach(SimulatedMachine::resume);
        cluster.runFor(5);
        cluster.auditCluster();
        assertThat(cluster.findEvents(diverged, "replica_rebuilding"))
                .singleElement()
                .asString()
                .contains("checksum in memory");
    }

    @Test
    void replicasThatReceiveAWrongOutcomeOutvoteItsSender() {
        executeOnDivergedReplica(OVERDRAFT);
        healthy.forEach(machine -> machine.start(NodeFactory::createNode));
        requireSurvivorRebuilt();
    }

    @Test
    void survivorThatDiffersFromItsShadowCorrectsItself() {
        executeOnLastCopy(OVERDRAFT);
        healthy.forEach(machine -> machine.start(NodeFactory::createNode));
        requireSurvivorCorrected();
    }

    @Test
    void oneReplicaThatFetchesAWrongOutcomeNeedsNoThirdToCorrectItsSource() {
        executeOnDivergedReplica(OVERDRAFT);
        healthy.getFirst().start(NodeFactory::createNode);
        requireOnlyDivergedCorrected();

        healthy.getLast().start(NodeFactory::createNode);
        requireSurvivorRebuilt();
    }

    @Test
    void divergedSurvivorRestartsFromItsCertifiedCheckpoint() {
        executeOnDivergedReplica(PAYMENT);
        diverged.crash();
        healthy.forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.runFor(5);
        executeOperation(OVERDRAFT);
        cluster.commitTransfers("EUR", 2000);
        diverged.start(NodeFactory::createNode);
        requireCorrectBalances();
        assertThat(cluster.replicas).noneMatch(this::hasRebuilt);
        cluster.auditCluster();
    }

    @Test
    void replicaWhoseChecksExcludeTheOutcomeOfTwoSiblingsRebuilds() {
        diverged.pause();
        executeOperation(OVERDRAFT);
        // The transfer leaves the log and the relays' windows, so the replica fetches it together with its outcome.
        cluster.commitTransfers("EUR", 2000);
        alterAccountTable();
        cluster.context
                .getCluster()
                .getNetwork()
                .resetLinks(diverged.getConfig().index(), 1);
        diverged.resume();

        requireOnlyDivergedRebuilds();
        assertThat(cluster.findEvents(diverged, "outcome_conflict")).isNotEmpty();
        assertThat(healthy)
                .allMatch(machine ->
                        cluster.findEvents(machine, "outcome_conflict").isEmpty());
        requireCorrectBalances();
        cluster.auditCluster();
    }

    @Test
    void wrongOutcomeOnAnotherLedgerDestroysNoCorrectState() {
        executeOnDivergedReplica(FX_OVERDRAFT);
        healthy.forEach(machine -> machine.start(NodeFactory::createNode));
        requireSurvivorRebuilt();
    }

    @Test
    void divergedSurvivorCommitsNoOverdraft() {
        isTotalConserved = false;
        requireNoOverdraft(4 * SECOND);
        assertThat(cluster.findEvents(diverged, "total_not_conserved")).hasSize(1);
    }

    @Test
    void survivorWithAConservedTotalCommitsNoOverdraft() {
        requireNoOverdraft(10 * SECOND);
    }

    /** timeoutNanos starts 6 s after the submission. */
    private void requireNoOverdraft(long timeoutNanos) {
        Call call = executeOnLastCopy(FX_OVERDRAFT);
        cluster.started.requireFinished(timeoutNanos);
        assertThat(call.getLastResult().code()).as(OVERDRAFT_PROMISE).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
    }

    @Test
    void ledgerResumesAfterAnotherHasStoredItsWrongOutcome() {
        isTotalConserved = false;
        executeOnLastCopy(FX_OVERDRAFT);
        requireResumption();
        cluster.auditCluster();
    }

    @Test
    void ledgerWithAConservedTotalResumesAfterItsWrongOutcome() {
        executeOnDivergedReplica(FX_OVERDRAFT);
        requireResumption();
    }

    private void requireResumption() {
        healthy.forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.runFor(60);
        assertThat(healthy)
                .as("the replicas are ready")
                .allMatch(machine -> machine.getStatus().ready());
    }

    @Test
    void laggingReplicasTakeNoWrongStateFromTheLoneSurvivor() {
        Workload workload = cluster.started.workload;
        alterAfterPause();
        for (long firstId = 10_000_000; firstId < 10_008_000; firstId += 200) {
            workload.submitOperations(
                    workload.getAdmin(),
                    LongStream.range(firstId, firstId + 200)
                            .<LedgerOperation>mapToObj(id -> Transfer.of(TransferId.of(id), "USD", PAYER, PAYEE, 1))
                            .toList());
            cluster.context.getScheduler().runFor(SECOND / 500);
        }
        // No outcome frees the admission window before the shadow starts, so the last transfers are refused for now.
        cluster.waitUntil(
                "the survivor is far ahead", () -> diverged.getStatus().position() > 9_500);
        healthy.forEach(SimulatedMachine::crash);
        cluster.commitTransfers("EUR", 2000);
        healthy.forEach(machine -> cluster.context
                .getCluster()
                .getNetwork()
                .setRouteDelayNanos(
                        diverged.getConfig().index(), machine.getConfig().index(), SECOND / 20));
        // New relays have no earlier batches, so the replicas must catch up from their sibling.
        cluster.context
                .findMachines(node -> node.role() == Role.RELAY)
                .forEach(relay -> cluster.restartMachine(relay, _ -> {}));
        cluster.runFor(3);
        healthy.forEach(machine -> machine.start(NodeFactory::createNode));
        requireSurvivorCorrected();
    }

    @Test
    void copyOfADivergedReplicaDoesNotOutvoteACorrectOne() {
        executeOnDivergedReplica(PAYMENT);
        SimulatedMachine copy = healthy.getLast();
        cluster.restartWithEmptyDisk(copy);
        cluster.waitUntilReady(copy);
        cluster.restartMachine(copy, SimulatedDisk::losePower);
        cluster.waitUntilReady(copy);
        assertThat(getBalance(copy)).isEqualTo(BALANCE);

        healthy.getFirst().start(NodeFactory::createNode);
        cluster.runFor(30);
        assertThat(hasRebuilt(healthy.getFirst())).isFalse();
        requireCorrectBalances();
    }

    @Test
    void copyOfAWrongOutcomeDoesNotOutvoteACorrectReplica() {
        executeOnDivergedReplica(OVERDRAFT);
        SimulatedMachine copy = healthy.getLast();
        cluster.restartWithEmptyDisk(copy);
        cluster.waitUntilReady(copy);
        assertThat(cluster.findEvents(copy, "snapshot_installed")).hasSize(1);
        assertThat(hasRebuilt(copy)).as("the copy has found the wrong outcome").isTrue();
        assertThat(getBalance(copy)).isEqualTo(BALANCE);

        healthy.getFirst().start(NodeFactory::createNode);
        cluster.runFor(60);
        assertThat(hasRebuilt(healthy.getFirst())).isFalse();
        requireCorrectBalances();
    }

    @Test
    void copyOfADivergedReplicaConfirmsNoCommonCheckpoint() {
        executeOnDivergedReplica(PAYMENT);
        cluster.restartWithEmptyDisk(healthy.getLast());
        cluster.waitUntilReady(healthy.getLast());
        cluster.runFor(1);
        cluster.commitTransfers("USD", 200);
        long position = diverged.getStatus().position();

        healthy.getFirst().start(NodeFactory::createNode);
        cluster.runFor(30);
        requireCorrectBalances();
        cluster.commitTransfers("USD", 200);
        assertThat(readBalance(position, "")).isEqualTo(BALANCE);
    }

    @Test
    void fetchedFxOutcomeDoesNotOutvoteACorrectReplica() {
        executeOnDivergedReplica(FX_OVERDRAFT);
        healthy.getLast().start(NodeFactory::createNode);
        cluster.runFor(30);
        healthy.getFirst().start(NodeFactory::createNode);
        requireSurvivorRebuilt();
    }

    @Test
    void restartsDuringAnOutcomeConflictLeaveNoTie() {
        executeOnDivergedReplica(OVERDRAFT);
        for (SimulatedMachine machine : healthy) {
            machine.start(NodeFactory::createNode);
            cluster.runFor(5);
            assertThat(getBalance(machine)).isEqualTo(BALANCE);
            machine.crash();
            cluster.restartMachine(diverged, _ -> {});
        }
        cluster.context
                .findMachines(node -> node.role() == Role.RELAY)
                .forEach(relay -> cluster.restartMachine(relay, _ -> {}));

        healthy.forEach(machine -> machine.start(NodeFactory::createNode));
        requireSurvivorRebuilt();
    }

    @Test
    void confirmedCopyOutvotesItsSourceAfterALaterDivergence() {
        healthy.getFirst().crash();
        cluster.restartWithEmptyDisk(healthy.getLast());
        cluster.waitUntilReady(healthy.getLast());
        healthy.getFirst().start(NodeFactory::createNode);
        cluster.runFor(5);
        assertThat(cluster.findEvents(healthy.getLast(), "snapshot_installed")).hasSize(1);
        alterAccountTable();
        requireOnlyDivergedRebuilds();
        requireCorrectBalances();
    }

    @Test
    void namedNodeAnswersFromItsOwnAccountsAtAnOldPosition() {
        executeOnLastCopy(PAYMENT);
        assertThat(readOldBalance(""))
                .as("the balance from the archive's checkpoint")
                .isEqualTo(BALANCE);
        // The shadow has corrected the first alteration by now.
        alterAccountTable();
        assertThat(readOldBalance(diverged.getConfig().id())).isEqualTo(BALANCE + ERROR_AMOUNT);
    }

    private long readOldBalance(String nodeId) {
        return readBalance(1000, nodeId);
    }

    private long readBalance(long position, String nodeId) {
        var page = (Reply.Accounts) new FinalAudit(cluster.context, cluster.started.workload.getAdmin())
                .sendRequests(List.of(new Request.ListAccounts(position, 0, ACCOUNT, 1, nodeId)))
                .getFirst();
        return page.accounts().getFirst().balance();
    }

    /** Like {@link #executeOnLastCopy} without a shadow, so that the replica is still wrong when a sibling returns. */
    private void executeOnDivergedReplica(Transfer transfer) {
        ReplicaMemory.disableShadow(diverged);
        executeOnLastCopy(transfer);
        assertThat(getBalance(diverged)).isGreaterThan(ERROR_AMOUNT / 2);
    }

    /** The other replicas stop just before the transfer is sequenced. It then leaves the relays' windows. */
    private Call executeOnLastCopy(Transfer transfer) {
        alterAfterPause();
        long position = diverged.getStatus().position();
        Call call = submitOperation(transfer);
        cluster.context.getScheduler().runFor(SECOND / 10);
        assertThat(AdoptedOutcomeTest.getEngine(diverged).getLastOperationPosition())
                .isGreaterThan(position);
        healthy.forEach(SimulatedMachine::crash);
        cluster.commitIndependentTransfers("EUR", 2000);
        return call;
    }

    private void alterAfterPause() {
        healthy.forEach(SimulatedMachine::pause);
        long position = diverged.getStatus().position();
        // The relays still have the others' hashes at the current position.
        executeOperation(Transfer.of(TransferId.of(9_000_003), "EUR", PAYER, PAYEE, 1));
        cluster.waitUntil("the replica has advanced", () -> diverged.getStatus().position() > position);
        alterAccountTable();
    }

    /** Keeps every checksum and hash consistent, as a defect in the execution would. */
    private void alterAccountTable() {
        AccountTable table = getAccountTable(diverged);
        table.addToBalance(table.find(ACCOUNT), ERROR_AMOUNT);
        if (isTotalConserved) {
            table.addToBalance(table.find(PAYER), -ERROR_AMOUNT);
        }
    }

    private void flipBalanceBit() {
        AccountTable table = getAccountTable(diverged);
        long slot = table.find(ACCOUNT);
        long[][] records = FieldSupport.extraction().fieldValue("directory.segmentRecords", long[][].class, table);
        records[(int) (slot >>> 32)][(int) slot + 1] ^= ERROR_AMOUNT;
        assertThat(table.getBalance(slot)).isEqualTo(BALANCE + ERROR_AMOUNT);
    }

    private void requireOnlyDivergedRebuilds() {
        cluster.runFor(30);
        assertThat(healthy).as("the correct replicas keep their state").noneMatch(this::hasRebuilt);
        // Each of the three relays may report the same hash.
        assertThat(cluster.findEvents(diverged, "replica_rebuilding")).hasSizeBetween(1, 3);
    }

    private void requireSurvivorRebuilt() {
        requireOnlyDivergedRebuilds();
        requireCorrectBalances();
        cluster.auditCluster();
    }

    /** A survivor that has stored nothing wrong needs no rebuild, because it computes its state again when its shadow differs. */
    private void requireSurvivorCorrected() {
        requireOnlyDivergedCorrected();
        requireCorrectBalances();
        cluster.auditCluster();
    }

    private void requireOnlyDivergedCorrected() {
        cluster.runFor(30);
        assertThat(healthy).as("the correct replicas keep their state").noneMatch(this::hasRebuilt);
        assertThat(cluster.findEvents(diverged, "replica_recomputing")).isNotEmpty();
        assertThat(cluster.findEvents(diverged, "replica_rebuilding")).hasSizeLessThanOrEqualTo(3);
        assertThat(getBalance(diverged)).isEqualTo(BALANCE);
    }

    private void requireCorrectBalances() {
        cluster.replicas.forEach(cluster::waitUntilReady);
        assertThat(cluster.replicas.stream().map(DivergedReplicaTest::getBalance))
                .containsOnly(BALANCE);
    }

    private boolean hasRebuilt(SimulatedMachine machine) {
        return !cluster.findEvents(machine, "replica_rebuilding").isEmpty();
    }

    private Call executeOperation(LedgerOperation operation) {
        Call call = submitOperation(operation);
        cluster.started.requireFinished(10 * SECOND);
        return call;
    }

    private Call submitOperation(LedgerOperation operation) {
        Workload workload = cluster.started.workload;
        return workload.submitOperations(workload.getAdmin(), List.of(operation))
                .getFirst();
    }

    private static long getBalance(SimulatedMachine machine) {
        AccountTable table = getAccountTable(machine);
        return table.getBalance(table.find(ACCOUNT));
    }

    static AccountTable getAccountTable(SimulatedMachine machine) {
        FieldSupport fields = FieldSupport.extraction();
        List<?> hosts = fields.fieldValue("membership.node.hosts", List.class, machine.getRunningProcess());
        return fields.fieldValue("replica.engine.accounts.table", AccountTable.class, hosts.getFirst());
    }
}
