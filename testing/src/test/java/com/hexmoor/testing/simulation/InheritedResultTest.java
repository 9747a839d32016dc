package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.scheduling.Entry;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One USD replica has a wrong result for an exchange that waits for EUR, and a second computation then starts from its
 * snapshot. The two must not agree on that result.
 */
class InheritedResultTest {
    private static final long ACCOUNT = 4_000_000;
    private static final long BALANCE = 100;
    private static final long EXCHANGE_ID = 9_000_001;
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    /** EUR lacks ACCOUNT, which the checks of USD cannot show. */
    private static final Transfer REJECTED_BY_EUR = createExchange(ACCOUNT);

    private static final Transfer FUNDED = createExchange(PAYER);

    /** The computation that copies the diverged replica. The third replica is down. */
    enum Copy {
        EMPTY_REPLICA,
        SHADOW
    }

    private final DamageCluster cluster =
            new DamageCluster(new Topology(List.of("USD", "EUR", "GBP"), 3, 1, 0, 0), Map.of());
    private final Workload workload = cluster.started.workload;
    /** Its gateway still waits for the exchange when the copy starts. */
    private final SimulatedClient client = new SimulatedClient(
            cluster.context, workload.getAdmin().getPrincipal(), ClusterGenerator.ADMIN_TOKEN, 60_000);

    private final SimulatedMachine diverged = cluster.replicas.getFirst();
    private final List<SimulatedMachine> eurReplicas =
            cluster.context.findMachines(node -> node.ledgers().contains(1));

    @ParameterizedTest
    @EnumSource
    void lookupWaitsForTheCopysOwnOutcome(Copy copy) {
        copyWrongOutcome(copy, 1);
        assertThat(sendRequest(new Request.LookupTransfer(Request.LATEST, 0, 0, EXCHANGE_ID, "")))
                .isInstanceOf(Reply.Failure.class);
        requireOutcome(ResultCode.ACCOUNT_NOT_FOUND);
    }

    @ParameterizedTest
    @EnumSource
    void statementWaitsForTheCopysOwnOutcome(Copy copy) {
        copyWrongOutcome(copy, 1);
        String cursor = "";
        while (sendRequest(new Request.ReadStatement(Request.LATEST, 0, ACCOUNT, 0, Long.MAX_VALUE, cursor, 100))
                instanceof Reply.Statement page) {
            assertThat(page.entries()).isEmpty();
            cursor = page.nextCursor();
            assertThat(cursor).isNotEmpty();
        }
        requireOutcome(ResultCode.ACCOUNT_NOT_FOUND);
    }

    @ParameterizedTest
    @EnumSource
    void sequencedRetryWaitsForTheCopysOwnOutcome(Copy copy) {
        copyWrongOutcome(copy, 2);
        requireOutcome(ResultCode.ACCOUNT_NOT_FOUND);
    }

    /** The accounts and all outcomes are right, so only the verdict distinguishes the diverged replica's checkpoint. */
    @ParameterizedTest
    @EnumSource
    void wrongVerdictOfAWaitingTransferIsNotCertified(Copy copy) {
        prepareLedgers();
        eurReplicas.forEach(SimulatedMachine::pause);
        submitOperation(FUNDED);
        cluster.runFor(1);
        ReplicaMemory.findReplica(diverged, 0).orElseThrow().failOldestUndecided(0);
        cluster.commitIndependentTransfers("USD", 100);
        startCopy(copy);
        requireOutcome(ResultCode.COMMITTED);
    }

    /** The wrong interval still depends on the exchange, so the replicas have the same verdicts. */
    @ParameterizedTest
    @EnumSource
    void wrongIntervalOfAWaitingCheckIsNotCertified(Copy copy) {
        var dependent = Transfer.of(
                TransferId.of(EXCHANGE_ID + 1), new Leg("USD", PAYEE, BALANCE), new Leg("USD", ACCOUNT, -BALANCE));
        waitBehindExchange(dependent).setCheck(Outcome.INSUFFICIENT_FUNDS, 0, BALANCE / 2);
        copyAndRequireOutcome(copy, dependent, ResultCode.INSUFFICIENT_FUNDS);
    }

    /** The checkpoint is captured with the wrong interval, and the replica has the right one again before a sibling agrees. */
    @ParameterizedTest
    @EnumSource
    void intervalThatIsWrongOnlyDuringTheCaptureIsNotCertified(Copy copy) {
        var dependent = Transfer.of(
                TransferId.of(EXCHANGE_ID + 1), new Leg("USD", PAYEE, BALANCE), new Leg("USD", ACCOUNT, -BALANCE));
        prepareLedgers();
        eurReplicas.forEach(SimulatedMachine::pause);
        submitOperation(FUNDED);
        submitOperation(dependent);
        ReplicaMemory memory = ReplicaMemory.findReplica(diverged, 0).orElseThrow();
        cluster.waitUntil(
                "both transfers wait",
                () -> AdoptedOutcomeTest.getEngine(diverged).getUndecidedCount() == 2);
        Entry entry = memory.getEntryOfSecondUndecided();
        entry.setCheck(Outcome.INSUFFICIENT_FUNDS, 0, BALANCE / 2);
        cluster.runFor(5);
        entry.setCheck(Outcome.INSUFFICIENT_FUNDS, BALANCE, Long.MAX_VALUE);
        cluster.runFor(10);
        startCopy(copy);
        requireOutcome(ResultCode.COMMITTED);
        assertThat(workload.getCalls())
                .filteredOn(call -> dependent.equals(call.getOperation()))
                .extracting(call -> call.getLastResult().code())
                .containsExactly(ResultCode.INSUFFICIENT_FUNDS);
    }

    /** The close would commit, whereas the diverged replica would leave the account open. */
    @ParameterizedTest
    @EnumSource
    void wrongTermsOfAWaitingUpdateAreNotCertified(Copy copy) throws ReflectiveOperationException {
        var close = new AccountUpdate(TransferId.of(EXCHANGE_ID + 1), "USD", ACCOUNT, null, AccountState.CLOSED);
        Object detail = FieldSupport.extraction().fieldValue("detail", Object.class, waitBehindExchange(close));
        Field state = detail.getClass().getDeclaredField("state");
        state.setAccessible(true);
        state.setInt(detail, Effects.STATE_OPEN);
        copyAndRequireOutcome(copy, close, ResultCode.COMMITTED);
    }

    /** Returns the diverged replica's entry of operation, which depends on the outcome of FUNDED. */
    private Entry waitBehindExchange(LedgerOperation operation) {
        prepareLedgers();
        eurReplicas.forEach(SimulatedMachine::pause);
        submitOperation(FUNDED);
        submitOperation(operation);
        cluster.runFor(1);
        return ReplicaMemory.findReplica(diverged, 0).orElseThrow().getEntryOfSecondUndecided();
    }

    private void copyAndRequireOutcome(Copy copy, LedgerOperation operation, ResultCode expectedCode) {
        cluster.commitIndependentTransfers("USD", 100);
        startCopy(copy);
        requireOutcome(ResultCode.COMMITTED);
        assertThat(workload.getCalls())
                .filteredOn(call -> operation.equals(call.getOperation()))
                .extracting(call -> call.getLastResult().code())
                .containsExactly(expectedCode);
    }

    private void prepareLedgers() {
        submitOperation(new AccountOpening("USD", ACCOUNT, BALANCE, 0));
        cluster.commitTransfers("USD", 8000);
    }

    /** Sequences the exchange submissionCount times, and makes only the diverged replica commit it. */
    private void copyWrongOutcome(Copy copy, int submissionCount) {
        prepareLedgers();
        eurReplicas.forEach(SimulatedMachine::pause);
        for (int index = 0; index < submissionCount; index++) {
            submitOperation(REJECTED_BY_EUR);
        }
        cluster.runFor(3);
        cluster.replicas.subList(1, 3).forEach(SimulatedMachine::crash);
        LedgerEngine engine = AdoptedOutcomeTest.getEngine(diverged);
        var results = new ResultStream();
        results.addOutcome(engine.getOldestUndecided().position, Outcome.COMMITTED, 0, 0);
        var message = new ByteWriter();
        results.drainTo(message);
        engine.applyResults(new ByteReader(message.toByteArray()));
        startCopy(copy);
    }

    private void startCopy(Copy copy) {
        cluster.replicas.subList(1, 3).forEach(SimulatedMachine::crash);
        cluster.runFor(5);
        if (copy == Copy.EMPTY_REPLICA) {
            cluster.restartWithEmptyDisk(cluster.replicas.getLast());
        } else {
            cluster.restartMachine(diverged, _ -> {});
        }
        cluster.runFor(10);
        assertThat(
                        copy == Copy.SHADOW
                                ? cluster.findEvents(diverged, "shadow_snapshot_installed")
                                : cluster.findEvents(cluster.replicas.getLast(), "snapshot_installed"))
                .isNotEmpty();
    }

    /** Returns the answer, or a failure after which the client retries. */
    private Reply sendRequest(Request request) {
        var replies = new ArrayList<Reply>();
        workload.getAdmin().sendRequest(request, replies::add);
        cluster.waitUntil("the request has ended", () -> !replies.isEmpty());
        if (replies.getFirst() instanceof Reply.Failure failure) {
            assertThat(failure.code().isRetryable())
                    .as("%s is retryable", failure)
                    .isTrue();
        }
        return replies.getFirst();
    }

    /** EUR returns, and every submission of the exchange must end with expectedCode. */
    private void requireOutcome(ResultCode expectedCode) {
        eurReplicas.forEach(SimulatedMachine::resume);
        cluster.runFor(30);
        cluster.replicas.stream()
                .filter(machine -> !machine.isActive())
                .forEach(machine -> machine.start(NodeFactory::createNode));
        cluster.started.requireFinished(60 * SECOND);
        assertThat(workload.getCalls())
                .filteredOn(call -> List.of(REJECTED_BY_EUR, FUNDED).contains(call.getOperation()))
                .extracting(call -> call.getLastResult().code())
                .containsOnly(expectedCode);
        cluster.auditCluster();
    }

    private void submitOperation(LedgerOperation operation) {
        workload.submitOperations(client, List.of(operation));
    }

    private static Transfer createExchange(long eurPayer) {
        return Transfer.of(
                TransferId.of(EXCHANGE_ID),
                new Leg("USD", ACCOUNT, -BALANCE),
                new Leg("USD", PAYEE, BALANCE),
                new Leg("EUR", eurPayer, -BALANCE),
                new Leg("EUR", PAYEE, BALANCE));
    }
}
