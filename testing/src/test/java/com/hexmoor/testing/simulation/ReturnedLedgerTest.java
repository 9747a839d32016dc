package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every EUR replica crashes after an FX transfer. After their restart, an EUR transfer spends its proceeds. */
class ReturnedLedgerTest {
    private static final String OUTAGE_PROMISE = "a transfer with a fresh id commits";
    private static final long MAKER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long CUSTOMER = 5_000_000;
    private static final long FIRST_ID = 1L << 40;

    /** The part of the trigger that a case omits or adds. */
    private enum Control {
        NONE,
        ARCHIVE_ONLINE,
        SEGMENTS_LOCAL,
        OUTCOME_SYNCED,
        OTHER_LEDGER_RESTARTED
    }

    @Test
    void freshTransferCommitsDuringAnArchiveOutage() {
        checkFreshTransfer(Control.NONE);
    }

    /** The outcomes of a deleted segment are retained only in memory. */
    @Test
    @ExpectedFailure(OUTAGE_PROMISE)
    void freshTransferCommitsDuringAnArchiveOutageAfterTheOtherLedgerRestarts() {
        checkFreshTransfer(Control.OTHER_LEDGER_RESTARTED);
    }

    @Test
    void freshTransferCommitsWithTheArchiveOnline() {
        checkFreshTransfer(Control.ARCHIVE_ONLINE);
    }

    @Test
    void freshTransferCommitsWhileTheOtherLedgerHasItsSegments() {
        checkFreshTransfer(Control.SEGMENTS_LOCAL);
    }

    @Test
    void freshTransferCommitsAfterTheOutcomeWasSynced() {
        checkFreshTransfer(Control.OUTCOME_SYNCED);
    }

    private static void checkFreshTransfer(Control control) {
        String localBytes = control == Control.SEGMENTS_LOCAL ? "1000000000" : "1";
        var cluster = new DamageCluster(Map.of("archive_url", "file:/archive", "history_local_bytes", localBytes));
        commitOperation(cluster, new AccountOpening("EUR", CUSTOMER, 0, 0));
        cluster.runFor(5);
        List<SimulatedMachine> replicas =
                cluster.context.findMachines(node -> node.ledgers().contains(1));
        long normalDelayNanos = replicas.getFirst().getTaskDelayNanos();
        replicas.forEach(machine -> machine.setTaskDelayNanos(normalDelayNanos + SECOND));
        commitOperation(
                cluster,
                Transfer.of(
                        TransferId.of(FIRST_ID),
                        new Leg("USD", MAKER + 1, -1),
                        new Leg("USD", MAKER, 1),
                        new Leg("EUR", MAKER, -1),
                        new Leg("EUR", CUSTOMER, 1)));
        if (control == Control.OUTCOME_SYNCED) {
            cluster.runFor(20);
        }
        replicas.forEach(SimulatedMachine::crash);
        replicas.forEach(machine -> machine.setTaskDelayNanos(normalDelayNanos));
        cluster.commitTransfers("USD", 3000);
        cluster.runFor(30);
        if (control == Control.OTHER_LEDGER_RESTARTED) {
            for (SimulatedMachine replica : cluster.replicas) {
                cluster.restartMachine(replica, _ -> {});
                cluster.waitUntilReady(replica);
            }
        }
        cluster.context
                .findMachines(node -> node.role() == Role.RELAY)
                .forEach(relay -> cluster.restartMachine(relay, _ -> {}));

        cluster.context.getCluster().getArchive().setFailureProbability(control == Control.ARCHIVE_ONLINE ? 0 : 1);
        replicas.forEach(machine -> machine.start(NodeFactory::createNode));
        replicas.forEach(cluster::waitUntilReady);
        SimulatedClient.Call fresh =
                submitOperation(cluster, Transfer.of(TransferId.of(FIRST_ID + 1), "EUR", CUSTOMER, MAKER, 1));
        boolean isFinishedInTime = cluster.context.getScheduler().runUntil(fresh::isFinished, 30 * SECOND);

        cluster.context.getCluster().getArchive().setFailureProbability(0);
        cluster.waitUntil("the transfer finishes with the archive online", fresh::isFinished);
        assertThat(fresh.getLastResult().isCommitted()).isTrue();
        assertThat(isFinishedInTime).as(OUTAGE_PROMISE).isTrue();
    }

    private static void commitOperation(DamageCluster cluster, LedgerOperation operation) {
        SimulatedClient.Call call = submitOperation(cluster, operation);
        cluster.waitUntil("the setup operation finishes", call::isFinished);
        assertThat(call.getLastResult().isCommitted()).isTrue();
    }

    private static SimulatedClient.Call submitOperation(DamageCluster cluster, LedgerOperation operation) {
        Workload workload = cluster.started.workload;
        return workload.submitOperations(workload.getAdmin(), List.of(operation))
                .getFirst();
    }
}
