package com.hexmoor.server.ledger;

import com.hexmoor.cli.bench.Population;
import com.hexmoor.cli.bench.TransferGenerator;
import com.hexmoor.cli.bench.Workload;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.query.QueryQueues;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.ResultStream;
import com.hexmoor.server.wire.Slice;
import com.hexmoor.testing.benchmark.BenchmarkRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Measures one replica, with its id index, history and checkpoints, on the busiest ledger's part of a workload. The
 * other ledgers' reads all pass, and arrive one slice later. Generating the input is not timed.
 *
 * <p>Arguments: data directory, worker count, workload, ledger count, account count of all ledgers, operations per
 * slice, and millions of transfers. With one ledger there is no FX.
 */
public final class ReplicaBenchmark {
    private static final int ROUND_OPERATIONS = 2_000_000;
    private static final long TIME_MILLIS = 1_800_000_000_000L;

    private record Input(byte[] slice, byte[] reads) {}

    private final BenchmarkRuntime runtime;
    private final Replica replica;
    private final int sliceOperations;
    private final Operation operation = new Operation();
    private final ByteWriter scratch = new ByteWriter();
    private final ByteWriter record = new ByteWriter();
    private final Slice slice = new Slice(LogCursor.START);
    private final ResultStream reads = new ResultStream();
    private final List<Input> inputs = new ArrayList<>();
    private byte[] delayedReads = new byte[0];
    private long position;

    private ReplicaBenchmark(BenchmarkRuntime runtime, int sliceOperations) {
        this.runtime = runtime;
        this.sliceOperations = sliceOperations;
        replica = new Replica(
                runtime,
                0,
                new ReplicaDirectory(runtime.getDisk(), "USD"),
                new PeerLinks(runtime),
                new QueryQueues(runtime));
        runtime.runUntil(nowNanos -> replica.doWork(nowNanos, false), () -> !replica.isRecovering());
    }

    public static void main(String[] arguments) throws IOException {
        var runtime = new BenchmarkRuntime(
                Path.of(arguments[0]), Integer.parseInt(arguments[1]), Map.of("scheduling", "deferred"));
        var population = new Population(
                Workload.parseName(arguments[2]), Integer.parseInt(arguments[3]), Long.parseLong(arguments[4]));
        var benchmark = new ReplicaBenchmark(runtime, Integer.parseInt(arguments[5]));
        benchmark.openAccounts(population);
        benchmark.runTransfers(population, Long.parseLong(arguments[6]) * 1_000_000);
    }

    private void openAccounts(Population population) {
        long nanos = 0;
        for (int index = 0; index < population.getAccountCount(0); index++) {
            population.fillOpening(0, index, operation);
            addOperation();
            nanos += position % ROUND_OPERATIONS == 0 ? executeInputs() : 0;
        }
        nanos += executeInputs();
        System.out.printf("opened %,d accounts: %,.0f/s%n", position, position * 1e9 / nanos);
    }

    private void runTransfers(Population population, long transferCount) {
        var generator = new TransferGenerator(population, 1, 1);
        long transferNumber = 0;
        long totalNanos = 0;
        long reportNanos = 0;
        long reportCount = Math.max(1, transferCount / ROUND_OPERATIONS / 10) * ROUND_OPERATIONS;
        for (long count = 1; count <= transferCount; count++) {
            do {
                generator.fillTransfer(transferNumber++, operation);
                operation.collectParticipants();
            } while (operation.findParticipant(0) < 0);
            addOperation();
            if (count % ROUND_OPERATIONS == 0 || count == transferCount) {
                long nanos = executeInputs();
                totalNanos += nanos;
                reportNanos += nanos;
            }
            if (count % reportCount == 0) {
                System.out.printf("through %,d transfers: %,.0f/s%n", count, reportCount * 1e9 / reportNanos);
                reportNanos = 0;
            }
        }
        System.out.printf(
                "%.0f transfers/s; state hash %016x; history %.1f B per operation%n",
                transferCount * 1e9 / totalNanos,
                replica.executor.getStateHash(),
                replica.getHistory().getEndLocation() / (double) position);
    }

    private void addOperation() {
        OperationCodec.encode(operation, scratch.clear().writeVarint(1));
        record.clear().writeVarint(scratch.getLength()).writeBytes(scratch);
        slice.addRecord(++position, TIME_MILLIS, record.getArray(), 0, record.getLength());
        if (operation.participantCount > 1) {
            reads.addPassed(position, ResultStream.ALL_PARTICIPANTS, LegRead.PASSED);
        }
        if (position % sliceOperations == 0) {
            finishSlice();
        }
    }

    private void finishSlice() {
        slice.drainTo(new LogCursor(position, 0), scratch.clear());
        inputs.add(new Input(scratch.toByteArray(), delayedReads));
        reads.drainTo(scratch.clear());
        delayedReads = scratch.toByteArray();
    }

    /** Returns the time taken. */
    private long executeInputs() {
        // The second, empty slice carries the last reads.
        finishSlice();
        finishSlice();
        long startNanos = System.nanoTime();
        for (Input input : inputs) {
            var in = new ByteReader(input.slice);
            replica.inbox.addSlice(LogCursor.decode(in), LogCursor.decode(in), in.readSection(), true);
            replica.inbox.add(new Inbox.ResultsItem(new ByteReader(input.reads), input.reads.length));
            runtime.runUntil(nowNanos -> replica.doWork(nowNanos, false), replica.inbox::isEmpty);
            replica.executor.collectPublication(true);
            replica.executor.decider.results.clear();
        }
        inputs.clear();
        if (replica.executor.graph.getUndecidedCount() != 0) {
            throw new IllegalStateException("undecidedCount=" + replica.executor.graph.getUndecidedCount());
        }
        return System.nanoTime() - startNanos;
    }
}
