package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Operations that wait or do not fit are refused by their own cause, and never stop the rest of their ledger. */
class ReplicaLimitsTest {
    private static final long FUNDED = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long EMPTY = 3_000_000;

    private final StartedCluster cluster = new StartedCluster(Map.of(
            "max_undecided_operations", "1000", "max_undecided_accounts", "2000", "max_unsettled_per_account", "100"));
    private long nextId = 1L << 40;

    @Test
    void retriesOfAWaitingTransferDoNotStopItsLedger() {
        stallCreditToEmptyAccount();
        Transfer payment = Transfer.of(createId(), "USD", EMPTY, FUNDED, 5);
        var attempts = new ArrayList<SimulatedClient.Call>();
        for (int round = 0; round < 30; round++) {
            attempts.addAll(submitAndRun(Collections.nCopies(100, payment)));
        }

        requireOtherTransferCommitted();
        assertThat(cluster.getMachine("ledger-usd-0")
                        .getStatus()
                        .replicas()
                        .getFirst()
                        .waitingCount())
                .isEqualTo(2);
        resumeEuroLedger();
        assertThat(attempts).allMatch(call -> call.getLastResult().isCommitted());
        assertThat(attempts.stream()
                        .map(call -> call.getLastResult().position())
                        .distinct())
                .hasSize(1);
    }

    @Test
    void creditsBehindAWaitingCloseDoNotStopTheLedger() {
        stallCreditToEmptyAccount();
        SimulatedClient.Call close = submitAndRun(
                        List.of(new AccountUpdate(createId(), "USD", EMPTY, null, AccountState.CLOSED)))
                .getFirst();
        var credits = new ArrayList<SimulatedClient.Call>();
        for (int round = 0; round < 30; round++) {
            credits.addAll(submitAndRun(
                    Stream.<LedgerOperation>generate(() -> Transfer.of(createId(), "USD", FUNDED, EMPTY, 1))
                            .limit(100)
                            .toList()));
        }

        requireOtherTransferCommitted();
        assertThat(credits.getLast().getLastResult().code()).isEqualTo(ResultCode.OVERLOADED);
        resumeEuroLedger();
        assertThat(close.getLastResult().code()).isEqualTo(ResultCode.BALANCE_NOT_ZERO);
        assertThat(credits).allMatch(call -> call.getLastResult().isCommitted());
    }

    /** The operations and their heap stay far below their own limits. */
    @Test
    void waitingWideTransfersStayBelowTheLimitOfUndecidedAccounts() {
        int payeeCount = 500;
        int transferCount = 15;
        submitAndRun(LongStream.rangeClosed(1, (long) payeeCount * transferCount)
                .<LedgerOperation>mapToObj(offset -> new AccountOpening("USD", EMPTY + offset, 0, 0))
                .toList());
        cluster.requireFinished(10 * SECOND);
        stallCredit(payeeCount);

        for (long index = 0; index < transferCount; index++) {
            long firstPayee = EMPTY + 1 + index * payeeCount;
            submitAndRun(List.of(Transfer.of(
                    createId(),
                    Stream.concat(
                                    Stream.of(new Leg("USD", EMPTY, -payeeCount)),
                                    LongStream.range(firstPayee, firstPayee + payeeCount)
                                            .mapToObj(payee -> new Leg("USD", payee, 1)))
                            .toArray(Leg[]::new))));
        }

        requireOtherTransferCommitted();
        assertThat(cluster.getMachine("ledger-usd-0")
                        .getStatus()
                        .replicas()
                        .getFirst()
                        .waitingCount())
                .isBetween(2L, 1 + 2000L / payeeCount);
        resumeEuroLedger();
    }

    /** Leaves a credit of 5 to a new USD account waiting for EUR. */
    private void stallCreditToEmptyAccount() {
        stallCredit(5);
    }

    private void stallCredit(long amount) {
        submitAndRun(List.of(new AccountOpening("USD", EMPTY, 0, 0, AccountState.OPEN)));
        listEuroMachines().forEach(SimulatedMachine::pause);
        submitAndRun(List.of(Transfer.of(
                createId(),
                new Leg("USD", FUNDED, -amount),
                new Leg("USD", EMPTY, amount),
                new Leg("EUR", FUNDED, -5),
                new Leg("EUR", FUNDED + 1, 5))));
    }

    private void requireOtherTransferCommitted() {
        SimulatedClient.Call call = submitAndRun(List.of(Transfer.of(createId(), "USD", FUNDED, FUNDED + 1, 1)))
                .getFirst();
        assertThat(call.isFinished() && call.getLastResult().isCommitted())
                .as(call::toString)
                .isTrue();
    }

    private void resumeEuroLedger() {
        listEuroMachines().forEach(SimulatedMachine::resume);
        cluster.requireFinished(30 * SECOND);
    }

    private List<SimulatedMachine> listEuroMachines() {
        return cluster.context.findMachines(node -> node.ledgers().contains(1));
    }

    private List<SimulatedClient.Call> submitAndRun(List<LedgerOperation> operations) {
        List<SimulatedClient.Call> calls = cluster.workload.submitOperations(cluster.workload.getAdmin(), operations);
        cluster.context.getScheduler().runFor(100 * MILLISECOND);
        return calls;
    }

    private TransferId createId() {
        return TransferId.of(nextId++);
    }
}
