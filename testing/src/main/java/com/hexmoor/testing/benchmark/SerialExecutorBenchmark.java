package com.hexmoor.testing.benchmark;

import com.hexmoor.cli.bench.Population;
import com.hexmoor.cli.bench.TransferGenerator;
import com.hexmoor.cli.bench.Workload;
import com.hexmoor.cli.verify.LogRecord;
import com.hexmoor.cli.verify.SerialExecutor;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import java.util.Arrays;

/**
 * Measures the reference executor on the input of ReplicaBenchmark, as a ceiling for one thread: it keeps ids in memory,
 * writes no history or checkpoint, and waits for no other ledger, whose legs it drops after decoding.
 *
 * <p>Arguments: workload, ledger count, account count of all ledgers, and millions of transfers.
 */
public final class SerialExecutorBenchmark {
    private static final int ROUND_OPERATIONS = 1_000_000;
    private static final int PREFETCH_GROUP_SIZE = 32;

    private final SerialExecutor executor = new SerialExecutor();
    private final LogRecord[] group = new LogRecord[PREFETCH_GROUP_SIZE];
    private long committedCount;

    private SerialExecutorBenchmark() {
        Arrays.setAll(group, _ -> new LogRecord());
    }

    public static void main(String[] arguments) {
        var population = new Population(
                Workload.parseName(arguments[0]), Integer.parseInt(arguments[1]), Long.parseLong(arguments[2]));
        new SerialExecutorBenchmark().runTransfers(population, Long.parseLong(arguments[3]));
    }

    private void runTransfers(Population population, long roundCount) {
        var operation = new Operation();
        for (int index = 0; index < population.getAccountCount(0); index++) {
            population.fillOpening(0, index, operation);
            executor.execute(operation, 0, executor.getLastPosition() + 1, 0);
        }
        var generator = new TransferGenerator(population, 1, 1);
        var encoded = new ByteWriter();
        long transferNumber = 0;
        long totalNanos = 0;
        for (int round = 0; round < roundCount; round++) {
            encoded.clear();
            for (int count = 0; count < ROUND_OPERATIONS; count++) {
                do {
                    generator.fillTransfer(transferNumber++, operation);
                    operation.collectParticipants();
                } while (operation.findParticipant(0) < 0);
                OperationCodec.encode(operation, encoded);
            }
            long startNanos = System.nanoTime();
            executeRound(new ByteReader().wrap(encoded.getArray(), 0, encoded.getLength()));
            totalNanos += System.nanoTime() - startNanos;
        }
        double transferCount = roundCount * (double) ROUND_OPERATIONS;
        System.out.printf(
                "%.0f transfers/s; %.1f%% committed%n",
                transferCount * 1e9 / totalNanos, 100 * committedCount / transferCount);
    }

    private void executeRound(ByteReader in) {
        while (in.hasRemaining()) {
            int count = 0;
            for (; count < group.length && in.hasRemaining(); count++) {
                OperationCodec.decode(in, group[count].operation);
                dropRemoteLegs(group[count].operation);
            }
            executor.prefetch(group, count);
            for (int index = 0; index < count; index++) {
                int outcome = executor.execute(group[index].operation, 0, executor.getLastPosition() + 1, 0);
                committedCount += outcome == Outcome.COMMITTED ? 1 : 0;
            }
        }
    }

    private static void dropRemoteLegs(Operation transfer) {
        int legCount = transfer.legCount;
        transfer.legCount = 0;
        for (int leg = 0; leg < legCount; leg++) {
            if (transfer.legLedgers[leg] == 0) {
                transfer.addLeg(0, transfer.legAccounts[leg], transfer.legAmounts[leg]);
            }
        }
        transfer.collectParticipants();
    }
}
