package com.hexmoor.server.ledger.input;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.ledger.engine.EngineHarness;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.QueuePool;
import com.hexmoor.server.simulation.ComponentHarness;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Accounts 1 to PAYEE_COUNT each have a credit that waits for another ledger. An item's id is its account. */
class BalanceReaderTest {
    private static final int PAYEE_COUNT = 30_000;
    private static final long POSITION = 2 * PAYEE_COUNT + 1;
    private static final int INBOX_BYTES = 100_000;

    private final EngineHarness harness = new EngineHarness(Map.of());
    private final ResultStream out = new ResultStream();
    private final HeapBudget budget;
    private final BalanceReader reader;

    BalanceReaderTest() {
        harness.executeSlice(LongStream.rangeClosed(0, PAYEE_COUNT)
                .mapToObj(account -> EngineHarness.createOpening(account, PAYEE_COUNT))
                .toList());
        harness.executeSlice(LongStream.rangeClosed(1, PAYEE_COUNT)
                .mapToObj(payee -> new Operation()
                        .resetTransfer(0, payee)
                        .addLeg(0, 0, -1)
                        .addLeg(0, payee, 1)
                        .addLeg(1, 1, -1)
                        .addLeg(1, 2, 1))
                .toList());
        var component = new ComponentHarness(
                1, Map.of("max_inbox_bytes", Integer.toString(INBOX_BYTES)), List.of("USD", "EUR"));
        component.getMachine().setMemoryBytes(256 << 20);
        budget = new HeapBudget(component.getRuntime());
        reader = new BalanceReader(
                0,
                harness.engine,
                harness.history,
                component.getRuntime().createBackgroundQueue("undo"),
                budget.getShare(0));
    }

    @Test
    void waitingReadDoesNotRetainItsRequest() {
        WeakReference<byte[]> items = readAccounts(POSITION, PAYEE_COUNT, 1000);
        System.gc();

        assertThat(items.get()).isNull();
        commitTransfers();
        assertThat(listAnsweredItems()).hasSize(1000);
    }

    @Test
    void oldestWaitingReadsGiveWayToNewOnes() {
        long initialBytes = harness.engine.estimateUndecidedBytes();
        for (long account = 1; account <= PAYEE_COUNT; account += 1000) {
            readAccounts(POSITION, account, 1000);
            harness.engine.doWork(0);
        }

        assertThat(harness.engine.estimateUndecidedBytes() - initialBytes)
                .isEqualTo(10_000L * QueuePool.WAITING_ENTRY_BYTES);
        commitTransfers();
        assertThat(listAnsweredItems().stream().sorted().toList())
                .isEqualTo(LongStream.rangeClosed(PAYEE_COUNT - 9999, PAYEE_COUNT)
                        .boxed()
                        .toList());
    }

    @Test
    void readsOfAStalledLedgerCancelNoneOfAnother() {
        stallOtherLedger(10_000);
        readAccounts(POSITION, 1, 10_000);
        commitTransfers();
        assertThat(listAnsweredItems().size()).isEqualTo(10_000);
    }

    @Test
    void ledgerThatStallsTooSharesTheLimitAgain() {
        stallOtherLedger(2000);
        readAccounts(POSITION, 1, 5000);
        readAccounts(POSITION, 5001, 5000);
        budget.getShare(0).setStalled(true);
        reader.doWork();
        commitTransfers();
        assertThat(listAnsweredItems().size()).isEqualTo(5000);
    }

    @Test
    void earlyReadsTakeAtMostHalfOfTheInboxLimit() {
        // An item has 8 bytes, so six requests fit.
        long firstAccount = 10_000_000;
        for (int request = 0; request < 100; request++) {
            readAccounts(POSITION + 1, firstAccount + request * 1000L, 1000);
        }
        harness.executeSlice(List.of(EngineHarness.createOpening(PAYEE_COUNT + 1, 0)));
        reader.doWork();

        assertThat(listAnsweredItems()).hasSize(6000).startsWith(firstAccount + 94_000);
    }

    @Test
    void readsOfAccountsWithWaitingChecksKeepTheOperationEstimate() {
        executeDependentDebits(1000);
        long expectedBytes = estimateOperationBytes();

        readAccounts(POSITION + 1000, 1, 1000);
        assertThat(estimateOperationBytes()).isEqualTo(expectedBytes);

        // These reads evict the first 1,000.
        readAccounts(POSITION + 1000, 10_001, 10_000);
        assertThat(estimateOperationBytes()).isEqualTo(expectedBytes);
    }

    @Test
    void repeatedReadsKeepTheOperationEstimate() {
        long expectedBytes = estimateOperationBytes();
        readAccounts(POSITION, 10_001, 10_000);
        readAccounts(POSITION, 1, 1000);
        readAccounts(POSITION, 1, 1000);

        assertThat(estimateOperationBytes()).isEqualTo(expectedBytes);
        commitTransfers();
        assertThat(estimateOperationBytes()).isZero();
    }

    @Test
    void checkBehindAWaitingReadIsChargedForTheQueue() {
        readAccounts(POSITION, 1, 1000);
        executeDependentDebits(1000);

        assertThat(reader.estimateWaitingBytes()).isEqualTo(1000L * QueuePool.ENTRY_BYTES);
    }

    @Test
    void capturesKeepNoQueueOfACancelledRead() {
        long expectedBytes = estimateOperationBytes();
        readAccounts(POSITION, 1, 10_000);
        harness.engine.getReads().captureAccountHash(_ -> {});
        harness.engine.getReads().captureAccounts(_ -> {}, _ -> {});
        readAccounts(POSITION, 10_001, 10_000);

        assertThat(estimateOperationBytes()).isEqualTo(expectedBytes);
        assertThat(reader.estimateWaitingBytes()).isEqualTo(10_000L * QueuePool.WAITING_ENTRY_BYTES);
    }

    @Test
    void capturesIncludeACommitBehindAWaitingRead() {
        readAccounts(POSITION, 1, 2);
        harness.executeSlice(List.of(new Operation()
                .resetTransfer(0, PAYEE_COUNT + 1)
                .addLeg(0, 1, -7)
                .addLeg(0, 2, 7)));
        var hashes = new ArrayList<Long>();
        var balances = new long[PAYEE_COUNT + 1];
        harness.engine.getReads().captureAccountHash(hashes::add);
        harness.engine
                .getReads()
                .captureAccounts(account -> balances[(int) account.number()] = account.balance(), _ -> {});
        commitTransfers();
        for (long nowNanos = 0; nowNanos < 1_000_000_000; nowNanos += 10_000_000) {
            harness.engine.doWork(nowNanos);
        }
        harness.engine.getReads().captureAccountHash(hashes::add);
        harness.engine.doWork(1_000_000_000);

        assertThat(balances).startsWith(0, PAYEE_COUNT - 6, PAYEE_COUNT + 8, PAYEE_COUNT + 1);
        assertThat(hashes).hasSize(2).containsOnly(hashes.getLast());
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 10_000})
    void waitingCreditsBehindReadsFitTheHeapCredit(int readCount) {
        long creditBytes = 1 << 20;
        int legCount = 60;
        readAccounts(POSITION, 1, readCount);
        harness.executeSlice(List.of(EngineHarness.createOpening(PAYEE_COUNT + 1, PAYEE_COUNT)));
        long initialBytes = estimateOperationBytes();
        long chargedBytes = DependencyGraph.OPERATION_BYTES
                + QueuePool.QUEUE_BYTES
                + (legCount + 1L) * (DependencyGraph.UNORDERED_LEG_BYTES + QueuePool.ENTRY_BYTES);

        long transferCount = reader.reserveQueueAllowance(creditBytes) / chargedBytes;
        for (long index = 0; index < transferCount; index++) {
            var transfer = new Operation().resetTransfer(1, index).addLeg(0, PAYEE_COUNT + 1, -legCount);
            LongStream.rangeClosed(index * legCount + 1, (index + 1) * legCount)
                    .forEach(payee -> transfer.addLeg(0, payee, 1));
            harness.executeSlice(List.of(transfer.addLeg(1, 1, -1).addLeg(1, 2, 1)));
        }

        assertThat(estimateOperationBytes() - initialBytes).isBetween(creditBytes / 4, creditBytes);
    }

    private long estimateOperationBytes() {
        return harness.engine.estimateUndecidedBytes() - reader.estimateWaitingBytes();
    }

    /** Debits accounts 1 to payerCount by an amount that needs their undecided credits. */
    private void executeDependentDebits(int payerCount) {
        harness.executeSlice(LongStream.rangeClosed(1, payerCount)
                .mapToObj(payer -> new Operation()
                        .resetTransfer(0, PAYEE_COUNT + payer)
                        .addLeg(0, payer, -PAYEE_COUNT - 1)
                        .addLeg(0, 0, PAYEE_COUNT + 1))
                .toList());
    }

    private void stallOtherLedger(int waitingReadCount) {
        budget.getShare(1).setWaitingReadCount(waitingReadCount);
        budget.getShare(1).setStalled(true);
    }

    private WeakReference<byte[]> readAccounts(long position, long firstAccount, int accountCount) {
        var items = new ByteWriter();
        LongStream.range(firstAccount, firstAccount + accountCount)
                .forEach(account -> items.writeVarint(account).writeVarint(account));
        byte[] bytes = items.toByteArray();
        reader.addRequest(new BalanceReader.Request(position, new ByteReader(bytes), out, 0));
        reader.startDueReads();
        return new WeakReference<>(bytes);
    }

    private void commitTransfers() {
        harness.executeSlice(
                List.of(),
                LongStream.rangeClosed(POSITION - PAYEE_COUNT + 1, POSITION).toArray());
    }

    private List<Long> listAnsweredItems() {
        var itemIds = new ArrayList<Long>();
        var encoded = new ByteWriter();
        out.drainTo(encoded);
        ResultStream.decode(new ByteReader(encoded.toByteArray()), new ResultStream.Handler() {
            @Override
            public void onBalance(long itemId, long position, AccountRecord account) {
                if (account.state() != ResultStream.STATE_RETRY) {
                    itemIds.add(itemId);
                }
            }
        });
        return itemIds;
    }
}
