package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.simulation.SimulatedClient.Call;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Known issues of ordering, execution and reads. Each expected failure is followed by its control, which omits the trigger. */
class KnownIssuesTest {
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final long NEW_ACCOUNT = 4_000_000;
    private static final String READ_PROMISE = "a read equals serial execution";
    private static final String STATEMENT_PROMISE = "an account without waiting transfers has a statement";
    private static final String COMMIT_PROMISE = "a valid transfer commits";

    private final StartedCluster cluster = new StartedCluster(Map.of());
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final Transfer payment = Transfer.of(TransferId.of(1), "USD", PAYER, PAYEE, 1);

    @Test
    void divergedReplicaGivesNoWrongAnswer() {
        checkReadAfterDivergence("ledger-usd-0");
    }

    @Test
    void divergedReplicaOutsideTheGatewaysZoneGivesNoWrongAnswer() {
        checkReadAfterDivergence("ledger-usd-2");
    }

    /** The two cases differ only in a balance of the lost ledger; see journal/limits-of-lost-ledgers-and-clocks.md. */
    @ParameterizedTest
    @CsvSource({"5, COMMITTED", "4, INSUFFICIENT_FUNDS"})
    void dependentTransferWaitsForALostLedgerAndThenGetsItsSerialOutcome(long eurBalance, ResultCode expected) {
        submitWaitingCredit(PAYER, 0, eurBalance);
        requireWaitAndOutcome(Transfer.of(TransferId.of(3), "USD", NEW_ACCOUNT, PAYEE, 5), expected);
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 4})
    void transferFundedByCorrelatedOutcomesWaitsForALostLedgerAndThenCommits(long eurBalance) {
        requireWaitAndOutcome(submitCorrelatedCredits(eurBalance), ResultCode.COMMITTED);
    }

    @Test
    @ExpectedFailure(COMMIT_PROMISE)
    void transferFundedByCorrelatedOutcomesCommitsWhileAnotherLedgerIsLost() {
        requireCommit(submitCorrelatedCredits(5));
    }

    /** Under either outcome of the waiting transfer, exactly one of two credits commits. Returns a debit of their account. */
    private Transfer submitCorrelatedCredits(long eurBalance) {
        long payer = NEW_ACCOUNT + 1;
        long collector = NEW_ACCOUNT + 2;
        submitOperation(new AccountOpening("USD", payer, 5, 0));
        submitOperation(new AccountOpening("USD", collector, 0, 0));
        submitWaitingCredit(payer, 0, eurBalance);
        submitOperation(Transfer.of(TransferId.of(3), "USD", payer, collector, 5));
        submitOperation(Transfer.of(TransferId.of(4), "USD", NEW_ACCOUNT, collector, 5));
        return Transfer.of(TransferId.of(5), "USD", collector, PAYEE, 5);
    }

    /** While EUR is paused, dependent must get no outcome and delay no independent transfer. */
    private void requireWaitAndOutcome(Transfer dependent, ResultCode expected) {
        Call call = submitOperation(dependent);
        requireCommit(payment);
        scheduler.runFor(300 * SECOND);
        assertThat(call.isFinished()).as("%s has an outcome", call).isFalse();

        cluster.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::resume);
        cluster.requireFinished(30 * SECOND);
        assertThat(call.getLastResult().code()).isEqualTo(expected);
        new FinalAudit(cluster.context, cluster.workload.getAdmin()).auditCluster();
    }

    @Test
    void fundedTransferCommitsWhileAnotherLedgerIsLost() {
        submitWaitingCredit(PAYER, 5, 5);
        requireCommit(Transfer.of(TransferId.of(3), "USD", NEW_ACCOUNT, PAYEE, 5));
    }

    @Test
    @ExpectedFailure(COMMIT_PROMISE)
    void twoSequencersCommitAfterOneOfThemRestarts() {
        cluster.getMachine("sequencer-0").crash();
        scheduler.runFor(5 * SECOND);
        cluster.getMachine("sequencer-1").crash();
        cluster.getMachine("sequencer-1").start(NodeFactory::createNode);
        requireCommit(payment);
    }

    @Test
    void twoSequencersCommit() {
        cluster.getMachine("sequencer-0").crash();
        scheduler.runFor(5 * SECOND);
        requireCommit(payment);
    }

    @Test
    void twoWrongClocksExpireNoTransfer() {
        checkExpiryAfterClockJumps(2);
    }

    @Test
    void oneWrongClockExpiresNoTransfer() {
        checkExpiryAfterClockJumps(1);
    }

    @Test
    void statusReportsAHungDisk() {
        checkFaultIsReported(machine -> machine.setTaskDelayNanos(100_000 * SECOND));
    }

    @Test
    void statusReportsAFullDisk() {
        checkFaultIsReported(
                machine -> machine.getDisk().setCapacityBytes(machine.getDisk().getUsedBytes() + (1 << 20)));
    }

    @Test
    void pastTimeIsResolvedWhileAnotherLedgerIsLost() {
        checkPastTime(3);
    }

    @Test
    void pastTimeIsResolvedWhileAnotherLedgerHasOneReplica() {
        checkPastTime(2);
    }

    @Test
    void statementOfAnUninvolvedAccountIsReadWhileATransferWaits() {
        submitWaitingCredit(PAYER, 0, 5);
        requirePayeeStatement();
    }

    @Test
    void statementIsReadWhileAnotherLedgerIsLost() {
        cluster.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::pause);
        scheduler.runFor(100 * MILLISECOND);
        requirePayeeStatement();
    }

    @Test
    void pageOfUninvolvedAccountsIsReadWhileATransferWaits() {
        submitOperation(new AccountOpening("USD", NEW_ACCOUNT + 1, 7, 0));
        submitWaitingCredit(PAYER, 0, 5);
        List<Reply> involved = requestAccount(NEW_ACCOUNT);
        List<Reply> uninvolved = requestAccount(NEW_ACCOUNT + 1);
        scheduler.runFor(SECOND);
        assertThat(uninvolved).as("the page without waiting transfers").hasSize(1);
        assertThat(((Reply.Accounts) uninvolved.getFirst()).accounts())
                .containsExactly(new AccountRecord(NEW_ACCOUNT + 1, 7, 0, 0));
        assertThat(involved).isEmpty();

        cluster.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::resume);
        assertThat(scheduler.runUntil(() -> !involved.isEmpty(), 30 * SECOND)).isTrue();
        assertThat(((Reply.Accounts) involved.getFirst()).accounts())
                .containsExactly(new AccountRecord(NEW_ACCOUNT, 5, 0, 0));
    }

    private List<Reply> requestAccount(long account) {
        var replies = new ArrayList<Reply>();
        cluster.workload
                .getAdmin()
                .sendRequestWithRetries(new Request.ListAccounts(Request.LATEST, 0, account, 1, ""), replies::add);
        return replies;
    }

    /** Reads the statement of PAYEE in USD, which the transfer of submitWaitingCredit does not name. */
    private void requirePayeeStatement() {
        var request = new Request.ReadStatement(Request.LATEST, 0, PAYEE, 0, Long.MAX_VALUE, "", 10);
        var replies = new ArrayList<Reply>();
        cluster.workload.getAdmin().sendRequestWithRetries(request, replies::add);
        assertThat(scheduler.runUntil(() -> !replies.isEmpty(), 30 * SECOND))
                .as(STATEMENT_PROMISE)
                .isTrue();
        assertThat(replies).singleElement().isInstanceOf(Reply.Statement.class);
    }

    private void checkFaultIsReported(Consumer<SimulatedMachine> fault) {
        assertThat(listProblemsAndWarnings()).isEmpty();
        fault.accept(cluster.getMachine("ledger-usd-0"));
        requireCommit(payment);
        scheduler.runFor(300 * SECOND);
        assertThat(listProblemsAndWarnings())
                .as("the problems and warnings of all nodes")
                .isNotEmpty();
    }

    private List<String> listProblemsAndWarnings() {
        return cluster.context.getCluster().getMachines().stream()
                .map(SimulatedMachine::getStatus)
                .flatMap(status -> Stream.concat(status.problems().stream(), status.warnings().stream()))
                .toList();
    }

    /** A read of USD at a time starts with this request. */
    private void checkPastTime(int stoppedEurReplicaCount) {
        long timeMillis = cluster.context.getClockCheck().getTrueEpochMillis();
        var expected = new Reply.Position(cluster.getDecidedPosition());
        scheduler.runFor(5 * SECOND);
        requireCommit(payment);
        cluster.context.findMachines(node -> node.ledgers().contains(1)).stream()
                .limit(stoppedEurReplicaCount)
                .forEach(SimulatedMachine::crash);

        var replies = new ArrayList<Reply>();
        cluster.workload.getAdmin().sendRequestWithRetries(new Request.FindPosition(timeMillis), replies::add);
        scheduler.runFor(30 * SECOND);
        assertThat(replies).as("the position of a past time").containsExactly(expected);
    }

    private void checkReadAfterDivergence(String nodeId) {
        new Divergence(cluster.context, cluster.getMachine(nodeId)).alterOpening(cluster.workload, 0);
        cluster.requireFinished(SECOND);

        var page = (Reply.Accounts) new FinalAudit(cluster.context, cluster.workload.getAdmin())
                .sendRequests(List.of(new Request.ListAccounts(Request.LATEST, 0, Divergence.ACCOUNT, 1, "")))
                .getFirst();
        assertThat(page.accounts().getFirst().balance()).as(READ_PROMISE).isEqualTo(Divergence.OPENING_BALANCE);
    }

    /** Opens NEW_ACCOUNT with openingBalance, pauses EUR, and credits it with 5 from payer in an FX transfer, which also debits 5 from a EUR account with eurBalance. */
    private void submitWaitingCredit(long payer, long openingBalance, long eurBalance) {
        submitOperation(new AccountOpening("EUR", NEW_ACCOUNT, eurBalance, 0));
        submitOperation(new AccountOpening("USD", NEW_ACCOUNT, openingBalance, 0));
        cluster.requireFinished(SECOND);
        cluster.context.findMachines(node -> node.ledgers().contains(1)).forEach(SimulatedMachine::pause);
        submitOperation(Transfer.of(
                TransferId.of(2),
                new Leg("USD", payer, -5),
                new Leg("USD", NEW_ACCOUNT, 5),
                new Leg("EUR", NEW_ACCOUNT, -5),
                new Leg("EUR", PAYEE, 5)));
        scheduler.runFor(100 * MILLISECOND);
        assertThat(cluster.getMachine("ledger-usd-0")
                        .getStatus()
                        .replicas()
                        .getFirst()
                        .waitingCount())
                .isOne();
    }

    private void checkExpiryAfterClockJumps(int wrongClockCount) {
        for (int zone = 0; zone < wrongClockCount; zone++) {
            cluster.context
                    .getClockCheck()
                    .setClockOffset(
                            cluster.getMachine("sequencer-" + zone),
                            Duration.ofDays(1).toMillis());
        }
        scheduler.runFor(5 * SECOND);
        Instant now = Instant.ofEpochMilli(cluster.context.getClockCheck().getTrueEpochMillis());
        requireCommit(payment.withExpiry(now.plus(Duration.ofHours(1))));
    }

    private void requireCommit(Transfer transfer) {
        Call call = submitOperation(transfer);
        assertThat(scheduler.runUntil(call::isFinished, 30 * SECOND)
                        && call.getLastResult().isCommitted())
                .as("%s: %s", COMMIT_PROMISE, call.getLastResult())
                .isTrue();
    }

    private Call submitOperation(LedgerOperation operation) {
        return cluster.workload
                .submitOperations(cluster.workload.getAdmin(), List.of(operation))
                .getFirst();
    }
}
