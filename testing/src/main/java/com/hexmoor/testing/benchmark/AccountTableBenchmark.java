package com.hexmoor.testing.benchmark;

import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.checkpoint.CheckpointStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongUnaryOperator;

/**
 * Measures one account table and its checkpoint. Arguments: a data directory, the account count, and "dense", "random"
 * or the stride of the account numbers.
 */
public final class AccountTableBenchmark {
    private static final String DIRECTORY = "checkpoints";
    private static final int GROUP_SIZE = 128;
    private static final long[] GROUP_SLOTS = new long[GROUP_SIZE];
    private static final int UPDATE_COUNT = 1 << 24;
    /** The legs of 20 s at 200,000 transfers a second. */
    private static final int INCREMENT_UPDATE_COUNT = 8_000_000;

    private AccountTableBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        int accountCount = Integer.parseInt(arguments[1]);
        LongUnaryOperator numbering = parseNumbering(arguments[2]);
        long emptyHeapBytes = measureHeapBytes();
        var table = new AccountTable(new SipHash(1, 2));
        long startNanos = System.nanoTime();
        for (int index = 0; index < accountCount; index++) {
            table.insert(numbering.applyAsLong(index), 1_000_000, 0, 0);
        }
        printTime("insert", startNanos, accountCount);
        System.out.printf("heap: %.1f B per account%n", (measureHeapBytes() - emptyHeapBytes) / (double) accountCount);

        var random = new SplittableRandom(1);
        for (int repeat = 0; repeat < 3; repeat++) {
            long[] numbers =
                    random.longs(UPDATE_COUNT, 0, accountCount).map(numbering).toArray();
            startNanos = System.nanoTime();
            long checksum = 0;
            for (int start = 0; start < numbers.length; start += GROUP_SIZE) {
                checksum += updateGroup(table, numbers, start);
            }
            printTime("prefetch, find and setBalance (checksum " + (checksum & 0xF) + ")", startNanos, UPDATE_COUNT);
        }

        startNanos = System.nanoTime();
        table.startSnapshot(true, true, _ -> {}).advance(Integer.MAX_VALUE);
        printTime("snapshot scan", startNanos, accountCount);
        for (int repeat = 0; repeat < 3; repeat++) {
            measureIncrement(
                    table,
                    random.longs(INCREMENT_UPDATE_COUNT, 0, accountCount)
                            .map(numbering)
                            .toArray());
        }
        var runtime = new BenchmarkRuntime(Path.of(arguments[0]), 1, Map.of());
        startNanos = System.nanoTime();
        writeCheckpoint(runtime, table);
        printTime("full checkpoint", startNanos, accountCount);
        try (var file = runtime.getDisk()
                .open(DIRECTORY + "/" + runtime.getDisk().list(DIRECTORY).getLast())) {
            System.out.printf("disk: %.1f B per account%n", file.getSize() / (double) accountCount);
        }
        var copy = new AccountTable(new SipHash(1, 2));
        startNanos = System.nanoTime();
        new CheckpointStore(runtime, DIRECTORY).load(copy::put);
        printTime("checkpoint load", startNanos, accountCount);
        if (copy.getHash() != table.getHash()) {
            throw new IllegalStateException("copy has hash=" + copy.getHash() + ", expected=" + table.getHash());
        }
    }

    /** Prints the CPU time for the updates between two checkpoints, and for the scan of their increment. */
    private static void measureIncrement(AccountTable table, long[] numbers) {
        var threads = ManagementFactory.getThreadMXBean();
        long startNanos = threads.getCurrentThreadCpuTime();
        for (int start = 0; start < numbers.length; start += GROUP_SIZE) {
            updateGroup(table, numbers, start);
        }
        long scanStartNanos = threads.getCurrentThreadCpuTime();
        AccountTable.Snapshot snapshot = table.startSnapshot(true, true, _ -> {});
        boolean skipsUnchanged = snapshot.trySkipUnchanged();
        snapshot.advance(Integer.MAX_VALUE);
        System.out.printf(
                "%d updates: %d ms; their increment: %d ms, skipsUnchanged=%b%n",
                numbers.length,
                (scanStartNanos - startNanos) / 1_000_000,
                (threads.getCurrentThreadCpuTime() - scanStartNanos) / 1_000_000,
                skipsUnchanged);
    }

    private static void writeCheckpoint(BenchmarkRuntime runtime, AccountTable table) {
        CheckpointStore.Writer writer = new CheckpointStore(runtime, DIRECTORY).startCheckpoint(true);
        AccountTable.Snapshot snapshot = table.startSnapshot(false, true, writer.createVisitor());
        while (!snapshot.advance(1)) {
            writer.flush();
            runtime.runUntil(nowNanos -> Long.MAX_VALUE, () -> !writer.isBacklogged());
        }
        var isDurable = new AtomicBoolean();
        writer.commit(new byte[0], () -> isDurable.set(true));
        runtime.runUntil(nowNanos -> Long.MAX_VALUE, isDurable::get);
    }

    private static long updateGroup(AccountTable table, long[] numbers, int start) {
        table.findAll(Arrays.copyOfRange(numbers, start, start + GROUP_SIZE), GROUP_SLOTS, 0, GROUP_SIZE);
        long checksum = 0;
        for (long slot : GROUP_SLOTS) {
            table.addToBalance(slot, 1);
            checksum += table.getBalance(slot);
        }
        return checksum;
    }

    private static LongUnaryOperator parseNumbering(String name) {
        if (name.equals("random")) {
            return index -> AccountTable.hashAccount(index) >>> 1;
        }
        long stride = name.equals("dense") ? 1 : Long.parseLong(name);
        return index -> index * stride;
    }

    private static long measureHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static void printTime(String operation, long startNanos, int operationCount) {
        System.out.printf("%s: %.1f ns%n", operation, (System.nanoTime() - startNanos) / (double) operationCount);
    }
}
