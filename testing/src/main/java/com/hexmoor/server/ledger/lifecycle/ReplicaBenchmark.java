package com.hexmoor.server.ledger.lifecycle;

import static java.util.Objects.requireNonNullElse;

import com.hexmoor.cli.bench.Population;
import com.hexmoor.cli.bench.TransferGenerator;
import com.hexmoor.cli.bench.Workload;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.ledger.input.Inbox;
import com.hexmoor.server.ledger.recovery.ConservationCheck;
import com.hexmoor.server.ledger.recovery.ReplicaDirectory;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.scheduling.LegRead;
import com.hexmoor.server.scheduling.Rank;
import com.hexmoor.testing.benchmark.BenchmarkRuntime;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;

/**
 * Measures one replica, with its id index, history and checkpoints, on the busiest ledger's part of a workload. The
 * benchmark answers as a relay would if the other ledgers' reads all pass, one slice later. Generating the input and
 * the answers is not timed. The replica certifies its own checkpoints, as a sibling would. The state hash is the same for every worker count and slice size.
 *
 * <p>Arguments: data directory, worker count, workload, ledger count, account count of all ledgers, operations per
 * slice, millions of transfers, and any settings as NAME=VALUE.
 * With one ledger there is no FX. Two more NAME=VALUE arguments imitate a cluster: answer_delay_slices spreads the answers over
 * that many later slices, out of order, and pause_micros is an untimed pause before each slice, in which the workers park.
 * Two others change the transfers: merged_transfers joins the legs of up to that many into one, and conditions adds that many
 * minimum balances of 0 on the accounts of its first legs. One transfer in transfers_per_retry (default 200; 0 for none) is a
 * retry, whose original is a log-uniform number of transfers older, as in the bench command.
 */
public final class ReplicaBenchmark implements ResultStream.Handler {
    private static final int ROUND_OPERATIONS = 2_000_000;
    private static final int MAX_RETRY_DISTANCE_BITS = 24;
    private static final long ROUND_TIMEOUT_NANOS = 60_000_000_000L;
    private static final long TIME_MILLIS = 1_800_000_000_000L;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final BenchmarkRuntime runtime;
    private final Replica replica;
    private final int sliceOperations;
    private final Operation operation = new Operation();
    private final ByteWriter scratch = new ByteWriter();
    private final ByteWriter record = new ByteWriter();
    private final Slice slice = new Slice(LogCursor.START);
    private final long pauseNanos;

    /** The answers that accompany the next slices, in order. */
    private final List<ResultStream> delayedAnswers;

    private final List<byte[]> slices = new ArrayList<>();

    /** The legs on other ledgers, as bit sets, of the operations in slices; indexed by position modulo its length. */
    private final long[] remoteLegs = new long[ROUND_OPERATIONS];

    private final short[] remoteConditions = new short[ROUND_OPERATIONS];
    private final byte[] localIdRanks = new byte[ROUND_OPERATIONS];
    private final byte[] participantCounts = new byte[ROUND_OPERATIONS];

    private final LongArrayList sliceNanos = new LongArrayList();

    private long position;
    private long inputHash;

    /** The node thread's CPU time in the timed parts, which a busy machine distorts less than their duration. */
    private long cpuNanos;

    /** The legs and conditions on the measured ledger. */
    private long checkCount;

    private ReplicaBenchmark(BenchmarkRuntime runtime, int sliceOperations, int answerDelaySlices, long pauseNanos) {
        this.runtime = runtime;
        this.sliceOperations = sliceOperations;
        this.pauseNanos = pauseNanos;
        delayedAnswers = Stream.generate(ResultStream::new)
                .limit(answerDelaySlices)
                .collect(Collectors.toCollection(ArrayList::new));
        var replicaDirectory = new ReplicaDirectory(runtime.getDisk(), "USD");
        replica = new Replica(
                runtime,
                0,
                replicaDirectory,
                NodeServices.create(runtime, () -> {}),
                LoadedCheckpoint.load(runtime, replicaDirectory.getCurrentGeneration(), false),
                new ConservationCheck());
        runtime.setSiblingListener(this::routeCertification);
        runtime.runUntil(nowNanos -> replica.doWork(nowNanos, false), () -> !replica.isRecovering());
    }

    public static void main(String[] arguments) throws IOException {
        runBenchmark(arguments);
    }

    /** Returns the final state hash. */
    static long runBenchmark(String... arguments) throws IOException {
        Map<String, String> settings = Arrays.stream(arguments)
                .skip(7)
                .map(argument -> argument.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        int answerDelaySlices = Integer.parseInt(requireNonNullElse(settings.remove("answer_delay_slices"), "1"));
        long pauseNanos = 1000 * Long.parseLong(requireNonNullElse(settings.remove("pause_micros"), "0"));
        int mergedCount = Integer.parseInt(requireNonNullElse(settings.remove("merged_transfers"), "1"));
        int conditionCount = Integer.parseInt(requireNonNullElse(settings.remove("conditions"), "0"));
        int retryInterval = Integer.parseInt(requireNonNullElse(settings.remove("transfers_per_retry"), "200"));
        var runtime = new BenchmarkRuntime(Path.of(arguments[0]), Integer.parseInt(arguments[1]), settings);
        var population = new Population(
                Workload.parseName(arguments[2]), Integer.parseInt(arguments[3]), Long.parseLong(arguments[4]));
        var benchmark = new ReplicaBenchmark(runtime, Integer.parseInt(arguments[5]), answerDelaySlices, pauseNanos);
        benchmark.openAccounts(population);
        benchmark.runTransfers(
                population, Long.parseLong(arguments[6]) * 1_000_000, mergedCount, conditionCount, retryInterval);
        benchmark.replica.close();
        return benchmark.replica.engine.getHashes().getStateHash();
    }

    @Override
    public void onPassed(long passedPosition, int participantIndex, long tightestRead) {
        selectAnswers(passedPosition).addPassed(passedPosition, ResultStream.ALL_PARTICIPANTS, tightestRead);
    }

    @Override
    public void onReads(long readPosition, int ledger, byte[] bytes, int offset, int length) {
        int index = (int) (readPosition % ROUND_OPERATIONS);
        if (remoteLegs[index] == 0) {
            return;
        }
        scratch.clear();
        for (int rank = 0; rank < participantCounts[index]; rank++) {
            if (rank != localIdRanks[index]) {
                scratch.writeByte(rank).writeSignedVarint(LegRead.PASSED);
            }
        }
        for (long legs = remoteLegs[index]; legs != 0; legs &= legs - 1) {
            scratch.writeByte(Rank.FIRST_LEG + Long.numberOfTrailingZeros(legs)).writeSignedVarint(LegRead.PASSED);
        }
        for (int bits = Short.toUnsignedInt(remoteConditions[index]); bits != 0; bits &= bits - 1) {
            scratch.writeByte(Rank.FIRST_CONDITION + Integer.numberOfTrailingZeros(bits))
                    .writeSignedVarint(LegRead.PASSED);
        }
        selectAnswers(readPosition).addReads(readPosition, 1, scratch.getArray(), 0, scratch.getLength());
    }

    private void routeCertification(Link link, ByteReader message) {
        MessageType type = MessageType.read(message);
        if (type == MessageType.COMPARE_STATE || type == MessageType.STATE_MATCH) {
            message.readVarint();
            ReplicaMessages.routeMessage(replica, link, type, message, runtime.getNanoTime());
        }
    }

    private ResultStream selectAnswers(long answeredPosition) {
        return delayedAnswers.get(Math.floorMod(BitMixer.mix(answeredPosition), delayedAnswers.size()));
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

    private void runTransfers(
            Population population, long transferCount, int mergedCount, int conditionCount, int retryInterval) {
        var generator = new TransferGenerator(population, 1, 1);
        sliceNanos.clear();
        cpuNanos = 0;
        checkCount = 0;
        var part = new Operation();
        var random = new SplittableRandom(1);
        long transferNumber = 0;
        long totalNanos = 0;
        long reportNanos = 0;
        long reportCount = Math.max(1, transferCount / ROUND_OPERATIONS / 10) * ROUND_OPERATIONS;
        for (long count = 1; count <= transferCount; count++) {
            boolean isRetry = retryInterval > 0 && count % retryInterval == 0 && transferNumber > 0;
            do {
                long number = isRetry ? drawEarlierNumber(random, transferNumber, mergedCount) : transferNumber;
                transferNumber += isRetry ? 0 : mergedCount;
                generator.fillTransfer(number, operation);
                for (int index = 1; index < mergedCount; index++) {
                    generator.fillTransfer(number + index, part);
                    for (int leg = 0;
                            leg < part.legCount && operation.legCount - leg + part.legCount <= Operation.MAX_LEGS;
                            leg++) {
                        operation.addLeg(part.legLedgers[leg], part.legAccounts[leg], part.legAmounts[leg]);
                    }
                }
                for (int leg = 0; leg < Math.min(conditionCount, operation.legCount); leg++) {
                    operation.addCondition(operation.legLedgers[leg], operation.legAccounts[leg], 0, Long.MAX_VALUE);
                }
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
        long[] sortedNanos = sliceNanos.toLongArray();
        Arrays.sort(sortedNanos);
        System.out.printf(
                "slice time: p50 %.2f ms, p99 %.2f ms, maximum %.2f ms%n",
                sortedNanos[sortedNanos.length / 2] / 1e6,
                sortedNanos[sortedNanos.length * 99 / 100] / 1e6,
                sortedNanos[sortedNanos.length - 1] / 1e6);
        System.out.printf(
                "median slice: %.0f ns a transfer; node thread CPU: %.0f ns a transfer, %.0f ns a leg or condition%n",
                sortedNanos[sortedNanos.length / 2] / (double) sliceOperations,
                cpuNanos / (double) transferCount,
                cpuNanos / (double) checkCount);
        System.out.printf(
                "%,d cold id checks; %,d chain links; %d checkpoints%n",
                replica.idIndex.getStatistics().checkCount(),
                replica.engine.getPublishedEntryCount(),
                replica.checkpointer.getCompletedCount());
        System.out.printf(
                "%.0f transfers/s; state hash %016x; history %.1f B per operation%n",
                transferCount * 1e9 / totalNanos,
                replica.engine.getHashes().getStateHash(),
                replica.getHistory().getByteCount() / (double) position);
    }

    /** Returns a multiple of step below limit, which is also one. */
    private static long drawEarlierNumber(SplittableRandom random, long limit, int step) {
        long maxDistance = Math.min(limit / step, 1L << random.nextInt(MAX_RETRY_DISTANCE_BITS + 1));
        return limit - step * (1 + random.nextLong(maxDistance));
    }

    private void addOperation() {
        OperationCodec.encode(operation, scratch.clear().writeVarint(1));
        record.clear().writeVarint(scratch.getLength()).writeBytes(scratch);
        slice.addRecord(++position, TIME_MILLIS, record.getArray(), 0, record.getLength());
        inputHash += InputHash.hashPrefixedRecord(position, TIME_MILLIS, record.getArray(), 0, record.getLength());
        slice.setInputHash(inputHash);
        int index = (int) (position % ROUND_OPERATIONS);
        localIdRanks[index] = (byte) operation.findParticipant(0);
        remoteLegs[index] = 0;
        for (int leg = 0; leg < operation.legCount; leg++) {
            remoteLegs[index] |= operation.legLedgers[leg] == 0 ? 0 : 1L << leg;
        }
        int conditionBits = 0;
        for (int condition = 0; condition < operation.conditionCount; condition++) {
            conditionBits |= operation.conditionLedgers[condition] == 0 ? 0 : 1 << condition;
        }
        remoteConditions[index] = (short) conditionBits;
        participantCounts[index] = (byte) operation.participantCount;
        checkCount += operation.legCount
                + operation.conditionCount
                - Long.bitCount(remoteLegs[index])
                - Integer.bitCount(conditionBits);
        if (position % sliceOperations == 0) {
            finishSlice();
        }
    }

    private void finishSlice() {
        slice.drainTo(new LogCursor(position, 0), scratch.clear());
        slices.add(scratch.toByteArray());
    }

    /** Returns the time taken. */
    private long executeInputs() {
        // The second, empty slice is followed by the last answers.
        finishSlice();
        finishSlice();
        long totalNanos = 0;
        // A cold id check may outlast the input, and its operation then needs another exchange.
        for (int index = 0;
                index < slices.size() || (replica.engine.getUndecidedCount() > 0 && totalNanos < ROUND_TIMEOUT_NANOS);
                index++) {
            byte[] sliceBytes = slices.get(Math.min(index, slices.size() - 1));
            delayedAnswers.getFirst().drainTo(scratch.clear());
            Collections.rotate(delayedAnswers, -1);
            byte[] answers = scratch.toByteArray();
            LockSupport.parkNanos(pauseNanos);
            long startCpuNanos = THREADS.getCurrentThreadCpuTime();
            long startNanos = System.nanoTime();
            var in = new ByteReader(sliceBytes);
            replica.inbox.addSlice(Slice.decode(in), true);
            replica.inbox.add(new Inbox.ResultsItem(new ByteReader(answers), answers.length));
            runtime.runUntil(nowNanos -> replica.doWork(nowNanos, false), replica.inbox::isEmpty);
            replica.engine.collectPublication(true).drainTo(record.clear());
            sliceNanos.addLong(System.nanoTime() - startNanos);
            cpuNanos += THREADS.getCurrentThreadCpuTime() - startCpuNanos;
            totalNanos += sliceNanos.getLong(sliceNanos.size() - 1);
            ResultStream.decode(new ByteReader().wrap(record.getArray(), 0, record.getLength()), this);
        }
        slices.clear();
        if (replica.engine.getUndecidedCount() != 0) {
            throw new IllegalStateException("undecidedCount=" + replica.engine.getUndecidedCount());
        }
        return totalNanos;
    }
}
