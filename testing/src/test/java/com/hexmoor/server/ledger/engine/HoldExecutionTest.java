package com.hexmoor.server.ledger.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.verify.SerialExecutor;
import com.hexmoor.cli.verify.SerialLedger;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.scheduling.EvictedCopy;
import com.hexmoor.server.scheduling.EvictedOperations;
import com.hexmoor.server.scheduling.HoldChange;
import com.hexmoor.server.scheduling.LegRead;
import com.hexmoor.server.scheduling.Rank;
import com.hexmoor.server.scheduling.StoredGraph;
import com.hexmoor.server.scheduling.StoredGraphCheck;
import com.hexmoor.server.simulation.ComponentHarness;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the engine of ledger 0 with the serial executor. The test plays ledger 1, whose reads arrive late and in any order, so that
 * holds, resolutions, checks, balance reads and checkpoints meet while they are undecided.
 */
class HoldExecutionTest {
    private static final int ACCOUNT_COUNT = 5;
    private static final int SLICE_COUNT = 60;
    private static final long MISSING_ACCOUNT = 99;

    /** From this seed on, logs also have blocked accounts, overrides and wide transfers. */
    private static final int FIRST_CONTROL_SEED = 300;

    /** From this seed on, some resolutions name a rejected hold, another position or another deadline. */
    private static final int FIRST_UNOPENED_SEED = 450;

    /** outcome is the serial executor's. accounts are those of ledger 0 after the operation. */
    private record Step(byte[] payload, long timeMillis, int outcome, List<SerialLedger.Account> accounts) {}

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("holdSeeds", FIRST_UNOPENED_SEED + 150));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyOrderOfDecisionsGivesTheSerialResults(int seed) {
        var log = new Log(seed);
        Set<Long> stalledPositions = new HashSet<>();
        for (long position = 2 * ACCOUNT_COUNT; seed % 2 == 0 && position < log.steps.size(); position += 37) {
            stalledPositions.add(position);
        }
        var first = new Replica(log, new SplittableRandom(seed), stalledPositions, Mode.RESTARTS);
        var second = new Replica(log, new SplittableRandom(~seed), stalledPositions, Mode.READS);

        // Both have got the same results, at other times. Bounds that wrap around 2^63 can settle a check on only one.
        if (log.unit == 1) {
            assertThat(first.engine.getHashes().computeDecidedHash())
                    .isEqualTo(second.engine.getHashes().computeDecidedHash());
            assertThat(first.engine.getHashes().hashUndecided(Long.MAX_VALUE))
                    .isEqualTo(second.engine.getHashes().hashUndecided(Long.MAX_VALUE));
        }
        // A common hash does not follow an undecided update.
        if (second.listUndecidedOperations().noneMatch(Operation::updatesAccount)) {
            second.engine.getHashes().announceRecord(log.steps.size() + 1, Long.MAX_VALUE / 2000);
        }
        first.decideAll();
        second.decideAll();

        assertThat(first.engine.getHashes().getStateHash())
                .isEqualTo(second.engine.getHashes().getStateHash());
        first.checkFinalState();
        second.checkFinalState();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyTimeOfEvictionGivesTheSerialResults(int seed) {
        var log = new Log(seed);
        Set<Long> stalledPositions = new HashSet<>();
        for (long position = 2 * ACCOUNT_COUNT; position < log.steps.size(); position += 5 + seed % 40) {
            stalledPositions.add(position);
        }
        var evicting = new Replica(log, new SplittableRandom(seed), stalledPositions, Mode.EVICTIONS);
        var resident = new Replica(log, new SplittableRandom(~seed), stalledPositions, Mode.READS);

        evicting.finishPasses();
        // Bounds that wrap around 2^63 can settle a check on only one. A resolution that differs from its evicted hold
        // waits for it.
        if (log.unit == 1 && seed < FIRST_UNOPENED_SEED) {
            assertThat(evicting.engine.getReads().listUndecidedPositions())
                    .isEqualTo(resident.engine.getReads().listUndecidedPositions());
            assertThat(evicting.engine.getHashes().computeDecidedHash())
                    .isEqualTo(resident.engine.getHashes().computeDecidedHash());
            // A resolution that waits for an evicted hold prevents checkpoints.
            if (resident.listUndecidedOperations()
                    .noneMatch(operation -> operation.getHoldEffect() == HoldEffect.RESERVE)) {
                assertThat(evicting.engine.getCheckpoints().isSettled()).isTrue();
            }
            assertThat(evicting.engine.getHashes().hashUndecided(log.steps.size() / 2))
                    .isEqualTo(resident.engine.getHashes().hashUndecided(log.steps.size() / 2));
            assertThat(evicting.engine.getHashes().hashUndecided(Long.MAX_VALUE))
                    .isEqualTo(resident.engine.getHashes().hashUndecided(Long.MAX_VALUE));
        }

        evicting.decideAll();
        resident.decideAll();
        evicting.checkFinalState();
        assertThat(evicting.engine.getHashes().getStateHash())
                .isEqualTo(resident.engine.getHashes().getStateHash());
    }

    /** The restored engine gets no result from another ledger. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoredBatchesTakeTheOutcomesInTheHistory(int seed) {
        var log = new Log(seed);
        var replica = new Replica(
                log,
                new SplittableRandom(seed),
                LongStream.range(1, log.steps.size()).boxed().collect(Collectors.toSet()),
                Mode.EVICTIONS);
        replica.finishPasses();
        if (replica.engine.getCheckpoints().isSettled()) {
            replica.restartFromCheckpoint(replica::decideAll);
            for (int round = 0; round < 2000 && replica.engine.getUndecidedCount() > 0; round++) {
                replica.nowNanos += 60_000_000_000L;
                replica.engine.advanceEvicted(replica.nowNanos, true);
            }
            assertThat(replica.engine.getUndecidedCount()).isZero();
            replica.checkFinalState();
        }
    }

    @Test
    void logsReachEveryOutcomeOfAHold() {
        var outcomes = new HashSet<String>();
        listSeeds()
                .limit(100)
                .mapToObj(Log::new)
                .flatMap(log -> log.steps.stream())
                .forEach(step -> {
                    Operation operation = decodeStep(step);
                    outcomes.add(operation.type
                            + (operation.isOverdue() ? " overdue " : " ")
                            + Outcome.getCode(step.outcome));
                });

        assertThat(outcomes)
                .contains(
                        "HOLD 1",
                        "HOLD 3",
                        "HOLD 4",
                        "HOLD 5",
                        "HOLD 6",
                        "HOLD 7",
                        "HOLD 8",
                        "HOLD 9",
                        "POST_HOLD 1",
                        "POST_HOLD 2",
                        "POST_HOLD overdue 1",
                        "VOID_HOLD 1",
                        "VOID_HOLD overdue 1",
                        "EXPIRE_HOLD overdue 1",
                        "UPDATE_ACCOUNT 11",
                        "TRANSFER 8");
    }

    @Test
    void logsReachResolutionsOfHoldsThatAreNotOpen() {
        assertThat(new Log(FIRST_UNOPENED_SEED + 1).steps)
                .extracting(Step::outcome)
                .contains(Outcome.encodeLegFailure(Outcome.HOLD_NOT_OPEN, 0));
    }

    @Test
    void resolutionFromBeforeClusterVersion5ReplaysUnchecked() {
        var log = new Log(1);
        var replica = new Replica(log, new SplittableRandom(1), Set.of(), Mode.READS);
        var payload = new ByteWriter();
        Operation transfer =
                new Operation().resetTransfer(1, 1).addLeg(0, 0, -1).addLeg(0, 1, 1);
        RecordPayload.encode(1, transfer.convertToHold(0, "").convertToResolution(HoldState.VOIDED, 1, 0), payload);
        Step last = log.steps.getLast();
        log.steps.add(new Step(payload.toByteArray(), last.timeMillis, Outcome.COMMITTED, last.accounts));
        replica.executeSlice(log.steps.size() - 1, log.steps.size());
        var record = new HistoryRecord();
        replica.harness.history.read(log.steps.size(), record);
        assertThat(record.outcome).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void logsReachEveryOutcomeOfAWideTransfer() {
        List<Integer> outcomes = IntStream.range(FIRST_CONTROL_SEED, FIRST_CONTROL_SEED + 20)
                .mapToObj(Log::new)
                .flatMap(log -> log.steps.stream())
                .filter(step -> decodeStep(step).isWide())
                .map(Step::outcome)
                .toList();
        assertThat(outcomes)
                .contains(
                        Outcome.COMMITTED,
                        Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 62),
                        Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 1018),
                        Outcome.encodeLegFailure(Outcome.ACCOUNT_BLOCKED, 65),
                        Outcome.encodeConditionFailure(Outcome.CONDITION_FAILED, 0));
    }

    private static Operation decodeStep(Step step) {
        var operation = new Operation();
        RecordPayload.decodeOperation(new ByteReader(step.payload), operation);
        operation.applyBatchTime(step.timeMillis);
        return operation;
    }

    /** Random operations on a few accounts. A third of the logs have amounts near the limits of 64 bits. */
    private static final class Log {
        final List<Step> steps = new ArrayList<>();
        final SerialExecutor serial = new SerialExecutor();

        private final SplittableRandom random;
        private final List<Integer> holdPositions = new ArrayList<>();
        private final long unit;
        private final boolean hasControls;
        private final boolean hasUnopenedHolds;
        private long timeMillis = 1000;

        Log(int seed) {
            random = new SplittableRandom(seed).split();
            hasControls = seed >= FIRST_CONTROL_SEED;
            hasUnopenedHolds = seed >= FIRST_UNOPENED_SEED;
            unit = seed % 3 == 0 ? 1L << 58 : 1;
            for (int account = 0; account < ACCOUNT_COUNT; account++) {
                addStep(new Operation()
                        .resetOpening(0, account, unit * random.nextInt(32), unit * random.nextInt(4), 0));
            }
            // Ledger 1 has these accounts only in the serial executor.
            serial.execute(
                    new Operation().resetOpening(1, 1, Integer.MAX_VALUE, 0, 0), 1, ACCOUNT_COUNT + 1, timeMillis);
            steps.add(steps.getLast());
            serial.execute(new Operation().resetOpening(1, 2, 0, 0, 0), 1, ACCOUNT_COUNT + 2, timeMillis);
            steps.add(steps.getLast());
            while (steps.size() < 5 * SLICE_COUNT) {
                timeMillis += random.nextInt(4) == 0 ? 1 : 0;
                addStep(createOperation());
            }
        }

        static boolean isOnLedgerZero(long position) {
            return position <= ACCOUNT_COUNT || position > ACCOUNT_COUNT + 2;
        }

        private void addStep(Operation operation) {
            var payload = new ByteWriter();
            RecordPayload.encode(1, operation, payload);
            if (operation.resolvesHold()) {
                RecordPayload.appendHoldCheck(payload);
            }
            int outcome = serial.execute(operation, 1, steps.size() + 1, timeMillis);
            var accounts = new ArrayList<SerialLedger.Account>();
            for (int account = 0; account < ACCOUNT_COUNT; account++) {
                accounts.add(serial.getLedger(0).findAccount(account));
            }
            steps.add(new Step(payload.toByteArray(), timeMillis, outcome, accounts));
            if (operation.type == OperationKind.HOLD && (outcome == Outcome.COMMITTED || hasUnopenedHolds)) {
                holdPositions.add(steps.size());
            }
        }

        private Operation createOperation() {
            int choice = random.nextInt(100);
            if (choice < 30 && !holdPositions.isEmpty()) {
                return createResolution();
            }
            if (choice < 36) {
                int state = random.nextInt(3) == 0 ? Operation.STATE_CLOSED : random.nextInt(4) / 3;
                state = hasControls && state != Operation.STATE_OPEN && random.nextInt(4) > 0
                        ? Operation.STATE_BLOCKED
                        : state;
                return new Operation()
                        .resetUpdate(
                                0,
                                steps.size(),
                                0,
                                drawAccount(),
                                random.nextBoolean() ? Operation.UNCHANGED : unit * random.nextInt(4),
                                state);
            }
            Operation transfer = createTransfer();
            if (choice < 70
                    && transfer.convertToHold(1000 * (timeMillis + random.nextInt(20)), "")
                                    .findInvalidValue()
                            != null) {
                return createOperation();
            }
            return transfer;
        }

        private Operation createTransfer() {
            Operation transfer = new Operation().resetTransfer(0, steps.size());
            transfer.overridesState = hasControls && random.nextInt(4) == 0;
            if (hasControls && random.nextInt(3) == 0) {
                // Legs that cancel out give the other accounts' first legs an index around or above 64.
                long account = drawAccount();
                for (int remaining = random.nextInt(4) == 0 ? 509 : random.nextInt(31, 34);
                        remaining > 0;
                        remaining--) {
                    transfer.addLeg(0, account, -1).addLeg(0, account, 1);
                }
            }
            int firstLeg = transfer.legCount;
            do {
                long amount = unit * random.nextInt(1, 8);
                transfer.addLeg(0, drawAccount(), -amount).addLeg(0, drawAccount(), amount);
            } while (transfer.legCount < firstLeg + 6 && random.nextInt(firstLeg > 0 ? 2 : 5) == 0);
            if (firstLeg == 0 && random.nextInt(3) > 0) {
                transfer.addLeg(1, 1, -1).addLeg(1, random.nextInt(5) == 0 ? MISSING_ACCOUNT : 2, 1);
            }
            if (random.nextInt(4) == 0) {
                transfer.addCondition(
                        0,
                        drawAccount(),
                        random.nextBoolean() ? Long.MIN_VALUE : unit * random.nextInt(10),
                        random.nextInt(4) == 0 ? Long.MAX_VALUE : unit * random.nextInt(32));
            }
            return transfer;
        }

        private Operation createResolution() {
            int position =
                    holdPositions.get(Math.max(0, holdPositions.size() - 1 - random.nextInt(random.nextInt(1, 9))));
            Operation hold = decodeStep(steps.get(position - 1));
            if (hasUnopenedHolds && random.nextInt(6) == 0) {
                hold.holdUntilMicros += random.nextInt(2);
                return hold.convertToResolution(HoldState.POSTED, position + random.nextInt(-1, 2), 0);
            }
            if (hold.holdUntilMicros <= 1000 * timeMillis && random.nextBoolean()) {
                return hold.convertToResolution(HoldState.EXPIRED, position, 0);
            }
            if (random.nextInt(3) == 0) {
                return hold.convertToResolution(HoldState.VOIDED, position, 0);
            }
            long amount = hold.legCount == 2 && random.nextBoolean()
                    ? unit * random.nextLong(1, hold.legAmounts[1] / unit + 1)
                    : 0;
            return hold.convertToResolution(HoldState.POSTED, position, amount);
        }

        private long drawAccount() {
            return random.nextInt(ACCOUNT_COUNT);
        }
    }

    /** What a replica does between slices. A restart or an eviction would drop balance reads. */
    private enum Mode {
        READS,
        RESTARTS,
        EVICTIONS
    }

    /** Executes a log, and delivers ledger 1's results except those of stalledPositions. */
    private static final class Replica {
        LedgerEngine engine;

        private final Log log;
        private final SplittableRandom random;
        private final NodeRuntime runtime = new ComponentHarness(1, Map.of()).getRuntime();
        private final EngineHarness harness = new EngineHarness(runtime);
        private final List<Long> undeliveredPositions = new ArrayList<>();
        private final List<Long> stalledPositions = new ArrayList<>();
        private Accounts accounts = harness.accounts;
        private @Nullable StoredGraph storedGraph;
        private long storedPosition;
        private long storedEvictedHash;
        private int waitingReadCount;
        private long nowNanos;

        Replica(Log log, SplittableRandom random, Set<Long> stalled, Mode mode) {
            this.log = log;
            this.random = random;
            engine = harness.engine;
            while (engine.getCursor().position() < log.steps.size()) {
                long start = engine.getCursor().position();
                long end = Math.min(log.steps.size(), Math.max(ACCOUNT_COUNT, start + random.nextInt(1, 10)));
                executeSlice(start, end);
                LongStream.rangeClosed(start + 1, end)
                        .filter(position -> decodeStep(getStep(position)).participantCount > 1)
                        .forEach(position ->
                                (stalled.contains(position) ? stalledPositions : undeliveredPositions).add(position));
                deliverResults(
                        undeliveredPositions,
                        random.nextInt(4) == 0 ? undeliveredPositions.size() : random.nextInt(3),
                        false);
                if (mode == Mode.READS) {
                    readAccounts(end);
                } else if (mode == Mode.EVICTIONS) {
                    if (random.nextInt(4) == 0) {
                        storedGraph = null;
                        engine.tryEvictUndecided(
                                "evicted", new EvictedOperations.BatchLimits(1 << 20, random.nextInt(1, 20)));
                        assertThat(engine.getEvictableCount())
                                .as("operations left by an eviction")
                                .isZero();
                    }

                    for (int round = random.nextInt(-2, 3); round > 0; round--) {
                        advancePass();
                    }
                    if (random.nextInt(4) == 0 && engine.getCheckpoints().isSettled()) {
                        restartFromCheckpoint(() -> {});
                    }
                } else if (random.nextInt(4) == 0) {
                    restartFromCheckpoint(() -> {});
                }
            }
            deliverResults(undeliveredPositions, undeliveredPositions.size(), false);
            for (int round = 0; round < 50; round++) {
                advanceTime();
            }
        }

        void finishPasses() {
            for (int round = 0; round < 300; round++) {
                advancePass();
            }
        }

        void decideAll() {
            executeSlice(log.steps.size(), log.steps.size());
            deliverResults(stalledPositions, stalledPositions.size(), true);
            for (int round = 0; round < 2000 && engine.getUndecidedCount() > 0; round++) {
                advancePass();
            }
            for (int round = 0; round < 10; round++) {
                advanceTime();
            }
        }

        void checkFinalState() {
            assertThat(engine.getUndecidedCount()).isZero();
            assertThat(engine.estimateUndecidedBytes()).isZero();
            readAccounts(log.steps.size());
            assertThat(waitingReadCount).isZero();
            engine.getHashes()
                    .getCommonHashes()
                    .streamHashesSince(0)
                    .forEach(hash ->
                            assertThat(hash).isEqualTo(engine.getHashes().computeDecidedHash()));
            var record = new HistoryRecord();
            LongStream.rangeClosed(1, log.steps.size())
                    .filter(Log::isOnLedgerZero)
                    .forEach(position -> {
                        harness.history.read(position, record);
                        int expected = getStep(position).outcome;
                        assertThat(record.outcome)
                                .as("position %d", position)
                                .isEqualTo(Outcome.isDuplicate(expected) ? Outcome.REPEAT : expected);
                    });
            assertThat(engine.getOpenHolds().listDueParts(0, Long.MAX_VALUE, 0, Integer.MAX_VALUE).parts().stream()
                            .map(HoldChange::holdPosition)
                            .distinct())
                    .containsExactlyInAnyOrderElementsOf(log.serial.getOpenHoldPositions());
            assertThat(engine.getOpenHolds().estimateBytes(1))
                    .isEqualTo(engine.getOpenHolds().estimateBytes());
        }

        Stream<Operation> listUndecidedOperations() {
            return LongStream.rangeClosed(1, log.steps.size())
                    .filter(position -> engine.findUndecided(position) != null)
                    .mapToObj(position -> decodeStep(getStep(position)));
        }

        private Step getStep(long position) {
            return log.steps.get((int) position - 1);
        }

        private void executeSlice(long start, long end) {
            var items = new ByteWriter();
            long previous = start;
            for (long position = start + 1; position <= end; position++) {
                if (Log.isOnLedgerZero(position)) {
                    items.writeVarint(0).writeVarint(getStep(position).timeMillis);
                    items.writeVarint(position - previous).writeSizedBytes(getStep(position).payload);
                    previous = position;
                }
            }
            engine.executeSlices(
                    List.of(new SliceInput(
                            new ByteReader(items.toByteArray()),
                            new LogCursor(end, 0),
                            new ByteReader(new byte[0]),
                            0,
                            () -> {})),
                    true);
        }

        /** Only a known outcome can decide an operation before the ones that its checks depend on. */
        private void deliverResults(List<Long> positions, int count, boolean mayBeOutcomes) {
            var results = new ResultStream();
            for (int remaining = Math.min(count, positions.size()); remaining > 0; remaining--) {
                long position = positions.remove(random.nextInt(positions.size()));
                if (mayBeOutcomes && Outcome.isFirstUse(getStep(position).outcome) && random.nextBoolean()) {
                    results.addOutcome(position, getStep(position).outcome, 0, 0);
                } else {
                    ByteWriter reads = encodeRemoteReads(decodeStep(getStep(position)));
                    results.addReads(position, 1, reads.getArray(), 0, reads.getLength());
                }
            }
            var bytes = new ByteWriter();
            results.drainTo(bytes);
            engine.applyResults(new ByteReader(bytes.toByteArray()));
            advanceTime();
            assertThat(accounts.getImbalance()).isZero();
        }

        /** Lets the window time out, and delivers the results of its operations that are not stalled again. */
        private void advancePass() {
            nowNanos += random.nextBoolean() ? 60_000_000_000L : 0;
            engine.advanceEvicted(nowNanos, true);
            var positions = new ArrayList<Long>();
            for (Decision decision = engine.getOldestUndecided();
                    decision != null;
                    decision = engine.getNextUndecided(decision)) {
                if (decision.getParticipantCount() > 0 && !stalledPositions.contains(decision.position)) {
                    positions.add(decision.position);
                }
            }
            deliverResults(positions, positions.size(), stalledPositions.isEmpty() && random.nextBoolean());
        }

        private static ByteWriter encodeRemoteReads(Operation operation) {
            var reads = new ByteWriter().writeByte(1).writeSignedVarint(LegRead.PASSED);
            for (int leg = 0; leg < operation.legCount; leg++) {
                if (operation.legLedgers[leg] == 1) {
                    reads.writeByte(Rank.FIRST_LEG + leg)
                            .writeSignedVarint(
                                    operation.legAccounts[leg] == MISSING_ACCOUNT
                                            ? LegRead.encodeFailure(Outcome.ACCOUNT_NOT_FOUND)
                                            : LegRead.PASSED);
                }
            }
            return reads;
        }

        private void advanceTime() {
            nowNanos += 10_000_000;
            engine.doWork(nowNanos);
            engine.collectPublication(true).clear();
        }

        private void readAccounts(long position) {
            for (int number = 0; number < ACCOUNT_COUNT; number++) {
                SerialLedger.Account expected = getStep(position).accounts.get(number);
                waitingReadCount++;
                engine.getReads()
                        .observeAccount(
                                number,
                                (_, account) -> {
                                    waitingReadCount--;
                                    assertThat(SerialLedger.Account.fromRecord(account))
                                            .as("position %d", position)
                                            .isEqualTo(expected);
                                },
                                0);
            }
            advanceTime();
        }

        /** The previous checkpoint must agree with every later state. */
        private void verifyStoredGraph() {
            if (storedGraph == null
                    || log.unit != 1
                    || storedEvictedHash != engine.getHashes().hashEvicted(Long.MAX_VALUE)) {
                return;
            }
            var record = new HistoryRecord();
            StoredGraphCheck.Result result = storedGraph.verifyAgainst(
                    engine.getHashes().captureVerdicts(storedPosition),
                    (position, operation) -> {
                        harness.history.read(position, record);
                        record.decodeOperation(operation);
                        return new StoredGraphCheck.RecordResult(record.outcome, record.originalPosition != 0);
                    },
                    0);
            assertThat(result).isNotEqualTo(StoredGraphCheck.Result.INCONSISTENT);
        }

        /** beforeCrash runs between the checkpoint and the restart. */
        private void restartFromCheckpoint(Runnable beforeCrash) {
            long undecidedHash = engine.getHashes().hashUndecided(Long.MAX_VALUE);
            var state = new ByteWriter();
            engine.getCheckpoints().encodeState(state);
            verifyStoredGraph();
            storedGraph = engine.getCheckpoints().wrapStoredGraph(state.toByteArray());
            storedPosition = engine.getCursor().position();
            storedEvictedHash = engine.getHashes().hashEvicted(Long.MAX_VALUE);
            var batches = new ArrayList<ByteReader>();
            for (EvictedCopy copy = engine.getCheckpoints().startEvictedCopy(); copy != null && !copy.isComplete(); ) {
                batches.add(copy.readNextBatch());
            }
            var restored = new Accounts(runtime);
            engine.getCheckpoints()
                    .startCheckpointScan(true, restored::restoreAccount)
                    .advance(Integer.MAX_VALUE);
            int undecidedCount = engine.getUndecidedCount();
            beforeCrash.run();
            boolean hasLaterOutcomes = engine.getUndecidedCount() < undecidedCount;
            accounts = restored;
            engine.close();
            engine = new LedgerEngine(runtime, 0, accounts, harness.history, harness.idIndex);
            batches.forEach(batch -> engine.restoreEvictedBatch("evicted", batch, true));
            engine.getCheckpoints().restoreState(new ByteReader(state.toByteArray()));
            if (!hasLaterOutcomes) {
                assertThat(engine.getHashes().hashUndecided(Long.MAX_VALUE)).isEqualTo(undecidedHash);
            }
            // A checkpoint omits the other ledgers' passed checks, so a replica fetches them again.
            for (long position = 1; position <= engine.getCursor().position(); position++) {
                if (engine.findUndecided(position) != null
                        && decodeStep(getStep(position)).participantCount > 1
                        && !stalledPositions.contains(position)
                        && !undeliveredPositions.contains(position)) {
                    undeliveredPositions.add(position);
                }
            }
        }
    }
}
