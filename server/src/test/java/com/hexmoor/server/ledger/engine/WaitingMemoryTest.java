package com.hexmoor.server.ledger.engine;

import static com.hexmoor.server.ledger.engine.EngineHarness.createOpening;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.engine.state.OutcomeHash;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.GraphCodec;
import com.hexmoor.server.scheduling.QueuePool;
import com.hexmoor.server.simulation.ComponentHarness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Account 0 has 1 for each payee, and pays each in a transfer that waits for another ledger. Those to odd payees commit. */
class WaitingMemoryTest {
    private static final int PAYEE_COUNT = 20_000;
    private static final long LAST_OPENING_POSITION = PAYEE_COUNT + 1;

    private final EngineHarness harness = new EngineHarness(Map.of());
    private final LedgerEngine engine = harness.engine;
    private final long waitingBytes;

    WaitingMemoryTest() {
        harness.executeSlice(LongStream.rangeClosed(0, PAYEE_COUNT)
                .mapToObj(account -> createOpening(account, account == 0 ? PAYEE_COUNT : 0))
                .toList());
        harness.executeSlice(LongStream.rangeClosed(1, PAYEE_COUNT)
                .mapToObj(
                        payee -> createPayment(payee, 0, payee).addLeg(1, 1, -1).addLeg(1, 2, 1))
                .toList());
        waitingBytes = engine.estimateUndecidedBytes();
    }

    @Test
    void checkpointAndItsRestorationKeepTheSize() {
        var state = new ByteWriter();
        engine.getCheckpoints().encodeState(state);

        assertThat(engine.estimateUndecidedBytes()).isEqualTo(waitingBytes);

        var accounts = new Accounts(new ComponentHarness(1, Map.of()).getRuntime());
        LongStream.rangeClosed(0, PAYEE_COUNT)
                .forEach(account -> accounts.restoreAccount(new AccountRecord(account, 0, 0, Operation.STATE_OPEN)));
        var graph = new DependencyGraph(accounts.queues, (_, _) -> {});
        var in = new ByteReader(state.toByteArray());
        LogCursor.decodeWithInputHash(in);
        in.readSizedBytes();
        new OutcomeHash(0).decode(in);
        GraphCodec.decode(in, graph, accounts::restoreQueue);

        assertThat(graph.estimateBytes()).isEqualTo(waitingBytes);
        for (long payee = 1; payee <= PAYEE_COUNT; payee++) {
            graph.addOutcome(graph.findDecision(LAST_OPENING_POSITION + payee), getOutcome(payee));
        }
        graph.drain();
        assertThat(accounts.getHash()).isEqualTo(hashExpectedBalances());
    }

    @Test
    void capturesKeepTheSizeAndExcludeRejectedAndLaterLegs() {
        var balances = new HashMap<Long, Long>();
        var hashes = new ArrayList<Long>();
        engine.getReads().captureAccounts(account -> balances.put(account.number(), account.balance()), _ -> {});
        engine.getReads().captureAccountHash(hashes::add);

        assertThat(engine.estimateUndecidedBytes()).isEqualTo(waitingBytes);

        // These checks wait, so their chains give the first two payees' legs entries.
        harness.executeSlice(List.of(createPayment(PAYEE_COUNT + 1, 1, 3), createPayment(PAYEE_COUNT + 2, 2, 3)));
        engine.collectPublication(true);
        var results = new ResultStream();
        for (long payee = 1; payee <= PAYEE_COUNT; payee++) {
            results.addOutcome(LAST_OPENING_POSITION + payee, getOutcome(payee), 0, 0);
        }
        var encoded = new ByteWriter();
        results.drainTo(encoded);
        engine.applyResults(new ByteReader(encoded.toByteArray()));
        LongStream.range(0, 10).forEach(second -> engine.doWork(second * 1_000_000_000));

        assertThat(engine.getUndecidedCount()).isZero();
        assertThat(balances).isEqualTo(computeExpectedBalances());
        assertThat(hashes).containsExactly(hashExpectedBalances());
    }

    @Test
    void capturesOfAccountsWithWaitingChecksKeepTheSize() {
        harness.executeSlice(LongStream.rangeClosed(1, 1000)
                .mapToObj(payer -> createPayment(PAYEE_COUNT + payer, payer, 0))
                .toList());
        long admittedBytes = engine.estimateUndecidedBytes();

        engine.getReads().captureAccounts(_ -> {}, _ -> {});
        engine.getReads().captureAccountHash(_ -> {});

        assertThat(engine.estimateUndecidedBytes()).isEqualTo(admittedBytes);
        harness.executeSlice(
                List.of(),
                LongStream.rangeClosed(LAST_OPENING_POSITION + 1, LAST_OPENING_POSITION + PAYEE_COUNT)
                        .toArray());
        engine.doWork(0);
        assertThat(engine.estimateUndecidedBytes()).isZero();
    }

    @Test
    void chainGivesEntriesOnlyToTheLegsOfItsAccount() {
        harness.executeSlice(List.of(createPayment(PAYEE_COUNT + 1, 1, 3)));
        engine.collectPublication(true);

        assertThat(engine.getPublishedEntryCount()).isEqualTo(2);
        long captureReserveBytes = 4L * QueuePool.ENTRY_BYTES;
        assertThat(engine.estimateUndecidedBytes() - waitingBytes - captureReserveBytes)
                .isLessThan(2000);
    }

    private static Operation createPayment(long id, long payer, long payee) {
        return new Operation().resetTransfer(0, id).addLeg(0, payer, -1).addLeg(0, payee, 1);
    }

    private static int getOutcome(long payee) {
        return payee % 2 == 1 ? Outcome.COMMITTED : Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 2);
    }

    private static Map<Long, Long> computeExpectedBalances() {
        var balances = new HashMap<>(Map.of(0L, PAYEE_COUNT / 2L));
        LongStream.rangeClosed(1, PAYEE_COUNT).forEach(payee -> balances.put(payee, payee % 2));
        return balances;
    }

    private static long hashExpectedBalances() {
        return computeExpectedBalances().entrySet().stream()
                .mapToLong(entry -> AccountTable.hashValues(
                        new AccountRecord(entry.getKey(), entry.getValue(), 0, Operation.STATE_OPEN)))
                .sum();
    }
}
