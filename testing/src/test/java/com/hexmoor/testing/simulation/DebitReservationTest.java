package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** EUR is lost and USD is saturated. Two debits need the same funds, so the second would wait for a stalled credit. */
class DebitReservationTest {
    private static final long MAKER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYER = 5_000_000;
    private static final long UNFUNDED = PAYER + 1;
    private static final long FUNDS = 100;
    private static final String PROMISE = "a debit that would wait is refused";

    private final StartedCluster cluster = new StartedCluster(Map.of("max_undecided_operations", "1000"));
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final List<ResultCode> payerCodes = new ArrayList<>();
    private long nextId = 1L << 40;

    @BeforeEach
    void stallCredits() {
        cluster.workload.submitOperations(
                cluster.workload.getAdmin(),
                List.of(new AccountOpening("USD", PAYER, FUNDS, 0), new AccountOpening("USD", UNFUNDED, 0, 0)));
        cluster.requireFinished(SECOND);
        cluster.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::pause);
        cluster.workload.submitOperations(
                cluster.workload.getAdmin(),
                Stream.<LedgerOperation>generate(() -> Transfer.of(
                                new TransferId(0, nextId++),
                                new Leg("EUR", MAKER + 1, -1),
                                new Leg("EUR", MAKER, 1),
                                new Leg("USD", MAKER, -1),
                                new Leg("USD", PAYER, 1)))
                        .limit(850)
                        .toList());
        scheduler.runFor(3 * SECOND);
    }

    @Test
    void equalIdsOfTwoPrincipalsHaveSeparateReservations() {
        var replies = new ArrayList<Reply>();
        cluster.workload
                .getAdmin()
                .sendRequestWithRetries(new Request.CreateToken("member", TokenRole.TRANSFER, List.of()), replies::add);
        scheduler.runFor(SECOND);
        Transfer debit = createDebit(PAYER);

        submitFrame(ClusterGenerator.ADMIN_TOKEN, recordResult(debit));
        submitFrame(((Reply.CreatedToken) replies.getFirst()).secret(), recordResult(debit));
        pauseSequencers(50);

        requireOneRefusal();
    }

    @Test
    void reservationOutlastsAShortPauseOfTheLog() {
        submitDebitsDuringPause(400);
        requireOneRefusal();
    }

    @Test
    @ExpectedFailure(PROMISE)
    void reservationOutlastsALongPauseOfTheLog() {
        submitDebitsDuringPause(1300);
        requireOneRefusal();
    }

    @Test
    void debitThatOutlastsItsReservationStopsNothing() {
        submitDebitsDuringPause(1300);
        requireOneWaitingDebit();
    }

    @Test
    void heldDebitDoesNotReleaseAnAdmittedOne() {
        checkDebitsAroundAHold(false);
    }

    @Test
    void deferredRepeatDoesNotReleaseItsAdmittedOriginal() {
        checkDebitsAroundAHold(true);
    }

    @Test
    @ExpectedFailure(PROMISE)
    void debitIsRefusedBehindAnUpdateThatRemovesItsOverdraftLimit() {
        submitDebitBehindLimitUpdate();
        requireOneRefusal();
    }

    @Test
    void debitBehindAnUpdateThatRemovesItsOverdraftLimitStopsNothing() {
        submitDebitBehindLimitUpdate();
        requireOneWaitingDebit();
    }

    private void submitDebitBehindLimitUpdate() {
        submitFrame(ClusterGenerator.ADMIN_TOKEN, recordResult(createLimitUpdate(FUNDS)));
        submitFrame(ClusterGenerator.ADMIN_TOKEN, recordResult(createDebit(PAYER)));
        scheduler.runFor(3 * SECOND);
        assertThat(payerCodes).containsExactly(ResultCode.COMMITTED, ResultCode.COMMITTED);
        payerCodes.clear();

        submitFrame(ClusterGenerator.ADMIN_TOKEN, recordResult(createLimitUpdate(0)), recordResult(createDebit(PAYER)));
    }

    private AccountUpdate createLimitUpdate(long overdraftLimit) {
        return new AccountUpdate(new TransferId(0, nextId++), "USD", PAYER, overdraftLimit, null);
    }

    private void submitDebitsDuringPause(long pauseMillis) {
        pauseSequencers(pauseMillis);
        submitFrame(ClusterGenerator.ADMIN_TOKEN, recordResult(createDebit(PAYER)));
        scheduler.runFor((pauseMillis - 250) * MILLISECOND);
        submitFrame(ClusterGenerator.ADMIN_TOKEN, recordResult(createDebit(PAYER)));
    }

    private void checkDebitsAroundAHold(boolean endsWithRepeat) {
        Transfer original = createDebit(PAYER);
        pauseSequencers(400);
        submitFrame(
                ClusterGenerator.ADMIN_TOKEN,
                recordResult(original),
                new Connection.Item(createDebit(UNFUNDED), _ -> {}),
                recordResult(createDebit(PAYER)),
                new Connection.Item(endsWithRepeat ? original : createDebit(UNFUNDED), _ -> {}));

        requireOneRefusal();
    }

    private void requireOneRefusal() {
        scheduler.runFor(3 * SECOND);
        assertThat(payerCodes).contains(ResultCode.COMMITTED);
        assertThat(payerCodes).as(PROMISE).containsExactlyInAnyOrder(ResultCode.COMMITTED, ResultCode.OVERLOADED);
    }

    /** A debit that no probe has refused waits beside independent transfers, and commits once the stalled credits fund it. */
    private void requireOneWaitingDebit() {
        scheduler.runFor(3 * SECOND);
        List<SimulatedClient.Call> calls = cluster.workload.submitOperations(
                cluster.workload.getAdmin(),
                List.of(Transfer.of(new TransferId(0, nextId++), "USD", MAKER, UNFUNDED, 1)));
        scheduler.runFor(SECOND);
        assertThat(calls)
                .allMatch(call -> call.isFinished() && call.getLastResult().isCommitted());
        assertThat(payerCodes).containsExactly(ResultCode.COMMITTED);

        cluster.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::resume);
        scheduler.runFor(3 * SECOND);
        assertThat(payerCodes).containsExactly(ResultCode.COMMITTED, ResultCode.COMMITTED);
    }

    private void pauseSequencers(long pauseMillis) {
        for (SimulatedMachine sequencer : cluster.context.findMachines(node -> node.role() == Role.SEQUENCER)) {
            sequencer.pause();
            scheduler.schedule(pauseMillis * MILLISECOND, sequencer::resume);
        }
    }

    private Connection.Item recordResult(LedgerOperation operation) {
        return new Connection.Item(operation, result -> payerCodes.add(result.code()));
    }

    private void submitFrame(String token, Connection.Item... items) {
        int gatewayIndex = cluster.getMachine("gateway-0").getConfig().index();
        new FrameConnection(cluster.context, gatewayIndex, token).submitItems(Arrays.asList(items), 10_000);
    }

    private Transfer createDebit(long account) {
        return Transfer.of(new TransferId(0, nextId++), "USD", account, MAKER, FUNDS);
    }
}
