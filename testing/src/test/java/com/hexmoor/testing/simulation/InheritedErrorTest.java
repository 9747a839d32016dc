package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class InheritedErrorTest {
    private static final String CHECKPOINT_PROMISE = "a committed checkpoint has the correct accounts";

    @ParameterizedTest
    @EnumSource
    void copyOfAWrongReplicaConfirmsNoWrongAnswer(InheritedErrorFault.Kind kind) {
        var cluster = new DamageCluster(Map.of());
        cluster.commitTransfers("USD", 1000);
        cluster.commitTransfers("EUR", 1000);

        new InheritedErrorFault(cluster.context, new Supervisor(cluster.context), cluster.started.workload, 1)
                .runFault(kind);

        assertThat(cluster.context.getStatistics().getCounts()).containsKey("fault.INHERITED_" + kind);
        cluster.auditCluster();
    }

    @Test
    void replicaThatStoresAWrongOutcomeRebuildsAtItsNextCheckpoint() {
        var cluster = new DamageCluster(Map.of());
        SimulatedMachine wrong = cluster.replicas.getFirst();
        cluster.submitTransfers("USD", 10);
        long position =
                cluster.started.workload.getCalls().getLast().getLastResult().position();

        ReplicaMemory.findReplica(wrong, 0)
                .orElseThrow()
                .replica()
                .getHistory()
                .setOutcomeAt(position, Outcome.EXPIRED);
        cluster.runFor(5);

        assertThat(cluster.findEvents(wrong, "replica_rebuilding"))
                .singleElement()
                .asString()
                .contains("differs from the certified state");
        cluster.auditCluster();
    }

    @Test
    void errorThatEndsBeforeTheComparisonIsNotCertified() {
        requireCorrectCheckpoint(true);
    }

    @Test
    void errorThatPersistsIsNotCertified() {
        requireCorrectCheckpoint(false);
    }

    /** An overdraft limit is wrong while a replica of an idle ledger captures a checkpoint, which it then loads. */
    private static void requireCorrectCheckpoint(boolean isErrorReverted) {
        var cluster = new DamageCluster(Map.of());
        SimulatedMachine wrong = cluster.replicas.getFirst();
        long account = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
        cluster.submitTransfers("USD", 10);
        cluster.context.getScheduler().runFor(SECOND / 5);
        // The relays would otherwise compare the hashes first.
        cluster.context.findMachines(node -> node.role() == Role.RELAY).forEach(SimulatedMachine::pause);
        AccountTable table = DivergedReplicaTest.getAccountTable(wrong);
        long limit = table.getOverdraftLimit(table.find(account));
        table.setTerms(table.find(account), limit + 1, Operation.STATE_OPEN);
        cluster.runFor(2);
        if (isErrorReverted) {
            table.setTerms(table.find(account), limit, Operation.STATE_OPEN);
        }
        cluster.runFor(3);

        cluster.restartMachine(wrong, _ -> {});
        cluster.waitUntil(
                "the replica is loaded",
                () -> ReplicaMemory.findReplica(wrong, 0).isPresent());

        AccountTable loaded = DivergedReplicaTest.getAccountTable(wrong);
        assertThat(loaded.getOverdraftLimit(loaded.find(account)))
                .as(CHECKPOINT_PROMISE)
                .isEqualTo(limit);
    }

    @Test
    void replicaWhoseIdsLackAnOpeningRebuildsAtItsRetry() {
        var cluster = new DamageCluster(Map.of("id_buffer_entries", "16"));
        Workload workload = cluster.started.workload;
        List<LedgerOperation> opening = List.of(new AccountOpening("USD", 4_000_000, 1, 0));
        workload.submitOperations(workload.getAdmin(), opening);
        cluster.commitTransfers("USD", 200);
        SimulatedMachine wrong = cluster.replicas.getFirst();
        cluster.restartMachine(
                wrong, disk -> assertThat(AlteredFiles.alterIdRuns(disk, "USD")).isTrue());
        cluster.waitUntilReady(wrong);

        workload.submitOperations(workload.getAdmin(), opening);
        cluster.runFor(5);

        assertThat(cluster.findEvents(wrong, "replica_rebuilding"))
                .singleElement()
                .asString()
                .contains("number=4000000 already exists");
        cluster.auditCluster();
    }

    /** The shadow has started before the alteration, so it has the correct ids. */
    @Test
    void lastCopyWithWrongIdsRebuildsFromItsShadow() {
        var cluster = new DamageCluster(Map.of());
        Workload workload = cluster.started.workload;
        cluster.commitTransfers("USD", 2000);
        LedgerOperation retry = workload.getCalls().getLast().getOperation();
        SimulatedMachine lastCopy = cluster.replicas.getLast();
        List<SimulatedMachine> siblings = cluster.replicas.subList(0, 2);
        siblings.forEach(SimulatedMachine::pause);
        cluster.runFor(10);
        assertThat(ReplicaMemory.findShadow(lastCopy, 0)).isPresent();

        assertThat(AlteredFiles.alterIdRuns(lastCopy.getDisk(), "USD")).isTrue();
        var replies = new ArrayList<Reply>();
        TransferId id = ((Transfer) retry).id();
        workload.getAdmin()
                .sendRequestWithRetries(
                        new Request.LookupTransfer(Request.LATEST, 0, id.high(), id.low(), ""), replies::add);
        cluster.waitUntil("the lookup is answered", () -> !replies.isEmpty());

        assertThat(cluster.findEvents(lastCopy, "replica_rebuilding"))
                .singleElement()
                .asString()
                .contains(".run");
        siblings.forEach(SimulatedMachine::resume);
        cluster.auditCluster();
    }
}
