package com.hexmoor.testing.scenario;

import com.hexmoor.cli.accounts.AccountOpener;
import com.hexmoor.cli.bench.Population;
import com.hexmoor.cli.bench.TransferGenerator;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.client.OperationBatch;
import com.hexmoor.client.ResultListener;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.ResultCode;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/** The operations that scenarios submit without bench. */
final class DirectClient {
    /** Two mean amounts. */
    private static final long LOW_BALANCE = 20_000;

    private DirectClient() {}

    /** Opens every account of population with a low balance. Bench then finds them open. */
    static void openLowBalances(ScenarioCluster cluster, Population population) {
        try (HexmoorClient client = cluster.connectClient()) {
            openAccounts(client, population, _ -> LOW_BALANCE);
        }
    }

    /** Opens every account of population; chooseBalance maps the workload's opening balance. */
    static void openAccounts(HexmoorClient client, Population population, LongUnaryOperator chooseBalance) {
        var opener = new AccountOpener(
                client.withTimeout(Duration.ofMinutes(1)),
                0,
                number -> "account " + number,
                new PrintWriter(Writer.nullWriter()));
        var opening = new Operation();
        for (int ledger = 0; ledger < population.getLedgerCount(); ledger++) {
            for (int index = 0; index < population.getAccountCount(ledger); index++) {
                population.fillOpening(ledger, index, opening);
                opening.openingBalance = chooseBalance.applyAsLong(opening.openingBalance);
                opener.addOpening(opening, opening.account);
            }
        }
        opener.awaitResults();
    }

    /** Returns transferCount new transfers of population's workload that match filter. */
    static OperationBatch generateBatch(Population population, int transferCount, Predicate<Operation> filter) {
        var random = ThreadLocalRandom.current();
        var generator = new TransferGenerator(population, random.nextLong(), random.nextLong());
        var batch = new OperationBatch();
        var transfer = new Operation();
        for (long number = 0; batch.getCount() < transferCount; number++) {
            generator.fillTransfer(number, transfer);
            transfer.collectParticipants();
            if (filter.test(transfer)) {
                batch.add(transfer, number);
            }
        }
        return batch;
    }

    /** Submits batch. The future has the milliseconds until its last outcome, and fails at the first refusal or timeout. */
    static CompletableFuture<Double> submitBatch(HexmoorClient client, OperationBatch batch) {
        var elapsedMillis = new CompletableFuture<Double>();
        int transferCount = batch.getCount();
        long startNanos = System.nanoTime();
        client.submitBatch(batch, new ResultListener() {
            private int outcomeCount;

            @Override
            public void onOutcome(long tag, int outcome, long position, long timeMillis) {
                if (++outcomeCount == transferCount) {
                    elapsedMillis.complete((System.nanoTime() - startNanos) / 1e6);
                }
            }

            @Override
            public void onFailure(long tag, ResultCode code, String message) {
                elapsedMillis.completeExceptionally(new IllegalStateException(code + ": " + message));
            }
        });
        return elapsedMillis;
    }
}
