package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.sequencer.state.TestGateway;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Batch time while wall clocks are wrong. */
class SequencerClockTest {
    private static final long DAY_MILLIS = 86_400_000;

    /** A step that sequencers follow if most clocks make it. */
    private static final long SMALL_STEP_MILLIS = 4000;

    private static final long MAX_ERROR_MILLIS = 10;
    private static final long ROUNDING_ERROR_MILLIS = 2;

    /** The default maxslewrate of chrony, which also applies to the monotonic clock. */
    private static final long MAX_SLEW_PARTS_PER_MILLION = 83_333;

    private final SequencerGroup group = new SequencerGroup(1, Map.of());
    private final int leader = group.findLeader();
    private final int firstFollower = (leader + 1) % 3;
    private final int secondFollower = (leader + 2) % 3;

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS, SMALL_STEP_MILLIS, -SMALL_STEP_MILLIS})
    void ignoresJumpOnAnyOneSequencer(long offsetMillis) {
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            checkBatchTimeDuringJump(sequencer, offsetMillis);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS, SMALL_STEP_MILLIS, -SMALL_STEP_MILLIS})
    void ignoresJumpWhileOneSequencerIsDead(long offsetMillis) {
        group.getMachine(secondFollower).crash();
        group.scheduler.runFor(5 * SECOND);

        checkBatchTimeDuringJump(leader, offsetMillis);
        checkBatchTimeDuringJump(firstFollower, offsetMillis);
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS, SMALL_STEP_MILLIS, -SMALL_STEP_MILLIS})
    void ignoresClockOfNewLeaderThatStartedWithIt(long offsetMillis) {
        restartWithClockOffset(firstFollower, offsetMillis);

        electFirstFollower();

        checkBatchTime();
        group.scheduler.runFor(5 * SECOND);
        checkBatchTime();
    }

    @Test
    void forgetsClockThatWasCorrected() {
        group.getMachine(secondFollower).setClockOffsetMillis(DAY_MILLIS);
        restartWithClockOffset(firstFollower, 0);
        group.getMachine(secondFollower).setClockOffsetMillis(0);
        group.scheduler.runFor(5 * SECOND);
        group.getMachine(firstFollower).setClockOffsetMillis(DAY_MILLIS);
        group.scheduler.runFor(SECOND);

        electFirstFollower();

        checkBatchTime();
    }

    @Test
    void ignoresDelayOfMessages() {
        group.cluster.getNetwork().setExtraLatencyNanos(firstFollower, SECOND / 20);
        group.cluster.getNetwork().setExtraLatencyNanos(secondFollower, SECOND / 20);
        group.scheduler.runFor(SECOND);

        checkBatchTime();
    }

    /** The leader's slow clock and a follower's old replies would otherwise be a majority. */
    @Test
    void ignoresMessagesFromBeforePartitionWhileOwnClockIsSlow() {
        group.getMachine(leader).setClockOffsetMillis(-DAY_MILLIS);
        group.cluster.getNetwork().block(secondFollower, leader);
        group.scheduler.runFor(SECOND / 10);
        group.getMachine(secondFollower).pause();
        group.scheduler.runFor(SECOND);

        group.cluster.getNetwork().heal();
        group.scheduler.runFor(SECOND / 10);

        checkBatchTime();
    }

    @Test
    void returnsWithClocksThatJumpedWhileLogWasIdle() {
        IntStream.range(0, 3).forEach(sequencer -> group.getMachine(sequencer).setClockOffsetMillis(DAY_MILLIS));
        group.scheduler.runFor(SECOND);
        IntStream.range(0, 3).forEach(sequencer -> group.getMachine(sequencer).setClockOffsetMillis(0));
        group.scheduler.runFor(3 * SECOND);

        checkBatchTime();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
    void ignoresWitnessesThatAgreeWithNoSequencer(long offsetMillis) {
        setClockOffsets(node -> node.role() != Role.SEQUENCER, offsetMillis / 2);
        group.getMachine(firstFollower).setClockOffsetMillis(offsetMillis);
        group.scheduler.runFor(SECOND);

        checkBatchTime();
    }

    @Test
    void reportsAMajorityOfClocksThatIsBehind() {
        String metric = "hexmoor_raft_clock_offset_seconds";
        assertThat(group.readMetric(leader, metric)).isCloseTo(0, within(0.01));

        setClockOffsets(node -> node.role() != Role.SEQUENCER, -SMALL_STEP_MILLIS);
        group.getMachine(firstFollower).setClockOffsetMillis(-SMALL_STEP_MILLIS);
        group.scheduler.runFor(3 * SECOND);

        for (int sequencer : new int[] {leader, secondFollower}) {
            assertThat(group.readMetric(sequencer, metric)).isCloseTo(4, within(0.01));
        }
    }

    @Test
    void followsSmallStepOfFiveOfTheNineClocks() {
        setClockOffsets(node -> node.role() == Role.RELAY, SMALL_STEP_MILLIS);
        group.getMachine(firstFollower).setClockOffsetMillis(SMALL_STEP_MILLIS);
        group.getMachine(secondFollower).setClockOffsetMillis(SMALL_STEP_MILLIS);
        group.scheduler.runFor(SECOND);

        checkBatchTime(SMALL_STEP_MILLIS);
        assertThat(group.readMetric(leader, "hexmoor_raft_clock_offset_seconds"))
                .isCloseTo(-4, within(0.01));
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
    void ignoresLargeStepOfAllSequencersAlsoAfterEachHasRestarted(long offsetMillis) {
        group.scheduler.runFor(SECOND);
        setClockOffsets(node -> node.role() == Role.SEQUENCER, offsetMillis);
        checkBatchTimesForTwoSeconds();

        for (int sequencer = 0; sequencer < 3; sequencer++) {
            restartWithClockOffset(sequencer, offsetMillis);
            checkBatchTimesForTwoSeconds();
        }
        assertThat(group.readMetric(leader, "hexmoor_raft_clock_offset_seconds"))
                .isCloseTo(offsetMillis / 1e3, within(0.1));
    }

    @Test
    void ignoresLargeStepOfTheWitnessesAndOfASequencerThatRestarts() {
        group.scheduler.runFor(SECOND);
        setClockOffsets(node -> node.role() != Role.SEQUENCER, DAY_MILLIS);
        group.getMachine(firstFollower).crash();
        group.getMachine(firstFollower).setClockOffsetMillis(DAY_MILLIS);
        group.start(firstFollower);

        checkBatchTimesForTwoSeconds();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
    void largeStepOfAllClocksStopsTheLogUntilTheyReturn(long offsetMillis) {
        stepAllClocks(offsetMillis);

        setClockOffsets(_ -> true, 0);
        group.waitUntilPlaced();
        checkBatchTime();
    }

    @Test
    void followsLargeStepOfAllClocksOnceAllSequencersHaveStopped() {
        stepAllClocks(DAY_MILLIS);

        restartAllSequencers();
        checkBatchTime(DAY_MILLIS);
        setClockOffsets(_ -> true, 0);
        group.scheduler.runFor(3 * SECOND);
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            assertThat(group.readMetric(sequencer, "hexmoor_log_time_ahead_seconds"))
                    .isBetween(86_390.0, 86_401.0);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
    void witnessesOutvoteSequencersThatAllStartWithWrongClocks(long offsetMillis) {
        setClockOffsets(node -> node.role() == Role.SEQUENCER, offsetMillis);
        restartAllSequencers();

        checkBatchTimesForTwoSeconds();
    }

    /** The witnesses are within a small step of the leader's wall clock, but have not made its step. */
    @Test
    void stepOfTheLeaderNearTheLimitDoesNotStopTheLog() {
        findMachines(node -> node.role() == Role.RELAY || node.role() == Role.LEDGER)
                .forEach(machine -> machine.setClockOffsetMillis(20));
        group.scheduler.runFor(SECOND);
        group.getMachine(leader).setClockOffsetMillis(5010);

        checkBatchTimesForTwoSeconds();
    }

    @ParameterizedTest
    @CsvSource({"600000, false", "-600000, false", "600000, true"})
    void largeStepOfAllClocksButTheLeadersStopsTheLog(long offsetMillis, boolean isOneFollowerDead) {
        group.scheduler.runFor(SECOND);
        if (isOneFollowerDead) {
            group.getMachine(secondFollower).crash();
        }
        setClockOffsets(node -> node.index() != leader, offsetMillis);
        group.scheduler.runFor(SECOND / 2);
        checkLogIsStoppedByStep();

        setClockOffsets(_ -> true, 0);
        group.waitUntilPlaced();
        checkBatchTime();
    }

    @Test
    void restartOfTheSteppedFollowersDoesNotResumeTheLog() {
        group.scheduler.runFor(SECOND);
        setClockOffsets(node -> node.index() != leader, DAY_MILLIS);
        for (int follower : new int[] {firstFollower, secondFollower}) {
            group.getMachine(follower).crash();
            group.start(follower);
            group.scheduler.runFor(3 * SECOND);
        }

        checkLogIsStoppedByStep();
    }

    @ParameterizedTest
    @CsvSource({"-3000, 3", "3000, 3", "-3000, 1"})
    void followsCorrectionOfDriftedSequencers(long driftMillis, int correctedCount) {
        for (int count = 1; count <= 3; count++) {
            group.scheduler.runFor(2 * SECOND);
            setClockOffsets(node -> node.role() == Role.SEQUENCER, count * driftMillis);
        }
        group.scheduler.runFor(10 * SECOND);
        checkBatchTime(3 * driftMillis);

        for (int count = 1; count <= correctedCount; count++) {
            group.getMachine((leader + count) % 3).setClockOffsetMillis(0);
        }
        group.scheduler.runFor(10 * SECOND);

        checkBatchTimesForTwoSeconds();
    }

    @Test
    void largeStepToWitnessesThatSteppedEarlierIsNoCorrection() {
        group.scheduler.runFor(SECOND);
        setClockOffsets(node -> node.role() != Role.SEQUENCER, DAY_MILLIS);
        group.scheduler.runFor(30 * SECOND);

        stepAllClocks(DAY_MILLIS);
    }

    /** The wall clock of a virtual machine is set when it resumes. */
    @Test
    void followsThePeersAfterALongSuspensionOfTheLeader() {
        group.getMachine(secondFollower).pause();
        group.scheduler.runFor(2 * SECOND);
        group.getMachine(leader).pause();
        group.scheduler.runFor(60 * SECOND);
        group.getMachine(leader).getRunningProcess().advanceClockSource(-60 * SECOND);
        group.getMachine(leader).setClockOffsetMillis(60_000);
        group.getMachine(leader).resume();

        checkBatchTimesForTwoSeconds();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, SMALL_STEP_MILLIS})
    void witnessesBetweenTheSequencersClocksOutvoteThem(long offsetMillis) {
        group.getMachine(leader).setClockOffsetMillis(-2000);
        group.scheduler.runFor(4 * SECOND);
        group.getMachine(firstFollower).setClockOffsetMillis(offsetMillis);
        group.getMachine(secondFollower).setClockOffsetMillis(offsetMillis);

        checkBatchTimesForTwoSeconds();
    }

    @ParameterizedTest
    @ValueSource(longs = {-DAY_MILLIS, -SMALL_STEP_MILLIS})
    void earlierPauseDoesNotLetTwoSlowSequencersHoldTheTimeBack(long offsetMillis) {
        crashSecondFollowerWithLeaderOffset(0);
        List<SimulatedMachine> survivors = List.of(group.getMachine(leader), group.getMachine(firstFollower));
        survivors.forEach(SimulatedMachine::pause);
        group.scheduler.runFor(20 * SECOND);
        survivors.forEach(SimulatedMachine::resume);
        checkBatchTime();

        survivors.forEach(machine -> machine.setClockOffsetMillis(offsetMillis));
        group.scheduler.runFor(25 * SECOND);

        checkBatchTime();
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 3000, -3000, 20_000})
    void ignoresDriftOfNewLeader(long partsPerMillion) {
        startDrift(firstFollower, partsPerMillion);
        electFirstFollower();

        checkBatchTime();
        group.scheduler.runFor(80 * SECOND);
        checkBatchTime();
    }

    @ParameterizedTest
    @CsvSource({"150000, true", "-150000, true", "150000, false"})
    void restartedSequencersIgnoreTheDriftOfTheRunningOne(long partsPerMillion, boolean isLeaderRunning) {
        int running = isLeaderRunning ? leader : firstFollower;
        startDrift(running, partsPerMillion);

        IntStream.range(0, 3)
                .filter(index -> index != running)
                .forEach(index -> group.getMachine(index).crash());
        IntStream.range(0, 3).filter(index -> index != running).forEach(group::start);
        group.waitUntilReady();

        checkBatchTimesForTwoSeconds();
    }

    @Test
    void restartedSequencersIgnoreALongPauseOfTheRunningOne() {
        group.getMachine(leader).pause();
        List.of(firstFollower, secondFollower)
                .forEach(index -> group.getMachine(index).crash());
        group.scheduler.runFor(20 * SECOND);
        List.of(firstFollower, secondFollower).forEach(group::start);
        group.scheduler.runFor(SECOND / 10);
        group.getMachine(leader).resume();
        group.waitUntilReady();

        checkBatchTimesForTwoSeconds();
    }

    @ParameterizedTest
    @ValueSource(longs = {3000, -3000, 20_000})
    void ignoresDriftOfLeaderAlsoAfterAFollowerHasDied(long partsPerMillion) {
        startDrift(leader, partsPerMillion);
        checkBatchTime();

        group.getMachine(secondFollower).crash();
        group.scheduler.runFor(80 * SECOND);
        checkBatchTime();
    }

    @ParameterizedTest
    @ValueSource(longs = {3000, -3000})
    void ignoresDriftOfTheOnlyFollower(long partsPerMillion) {
        startDrift(firstFollower, partsPerMillion);
        assertThat(group.readMetric(firstFollower, "hexmoor_raft_clock_offset_seconds"))
                .isCloseTo(80 * partsPerMillion / 1e6, within(0.01));

        group.getMachine(secondFollower).crash();
        group.scheduler.runFor(80 * SECOND);
        checkBatchTime();
    }

    @Test
    void leaderWithInexactClockIgnoresJumpOfTheOnlyFollower() {
        crashSecondFollowerWithLeaderOffset(8);

        checkBatchTimeDuringJump(firstFollower, DAY_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"-8, 200", "8, -200", "-8, 40", "-100, 200"})
    void leaderWithConstantOffsetIgnoresPermanentJumpOfTheOnlyFollower(long leaderOffsetMillis, long jumpMillis) {
        crashSecondFollowerWithLeaderOffset(leaderOffsetMillis);

        group.getMachine(firstFollower).setClockOffsetMillis(jumpMillis);
        group.scheduler.runFor(80 * SECOND);

        checkBatchTime();
    }

    @ParameterizedTest
    @CsvSource({"-8, 3000", "8, -3000"})
    void leaderWithInexactClockIgnoresDriftOfTheOnlyFollower(long leaderOffsetMillis, long partsPerMillion) {
        crashSecondFollowerWithLeaderOffset(leaderOffsetMillis);

        startDrift(firstFollower, partsPerMillion);

        checkBatchTime();
    }

    @ParameterizedTest
    @CsvSource({"100, 0, 3000", "-100, 0, -3000", "100, -8, 3000"})
    void leaderWithCorrectedClockIgnoresDriftOfTheOnlyFollower(
            long jumpMillis, long correctedOffsetMillis, long partsPerMillion) {
        crashSecondFollowerWithLeaderOffset(jumpMillis);
        group.getMachine(leader).setClockOffsetMillis(correctedOffsetMillis);
        group.scheduler.runFor(5 * SECOND);

        startDrift(firstFollower, partsPerMillion);

        checkBatchTime();
    }

    /** Only the witnesses tell this from a follower that starts to run slow. */
    @Test
    void ignoresDriftOfLeaderThatBeginsWhileOneSequencerIsDead() {
        group.getMachine(secondFollower).crash();
        group.scheduler.runFor(5 * SECOND);

        startDrift(leader, 3000);

        checkBatchTime();
    }

    @ParameterizedTest
    @ValueSource(longs = {3000, -3000})
    void ignoresDriftOfLeaderThatBeginsWhileAZoneIsDead(long partsPerMillion) {
        findMachines(node -> node.zone() == secondFollower && node.role() != Role.GATEWAY)
                .forEach(SimulatedMachine::crash);
        group.scheduler.runFor(5 * SECOND);
        startDrift(leader, partsPerMillion);
        checkBatchTime();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS, SMALL_STEP_MILLIS, -SMALL_STEP_MILLIS, 200})
    void ignoresJumpOnAnyTwoSequencers(long offsetMillis) {
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.getMachine(sequencer).setClockOffsetMillis(offsetMillis);
            checkBatchTimeDuringJump((sequencer + 1) % 3, offsetMillis);
            group.getMachine(sequencer).setClockOffsetMillis(0);
            group.scheduler.runFor(SECOND);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS, SMALL_STEP_MILLIS, -SMALL_STEP_MILLIS})
    void ignoresJumpOfEveryClockInTheLeadersZone(long offsetMillis) {
        setClockOffsets(node -> node.zone() == leader, offsetMillis);
        group.scheduler.runFor(5 * SECOND);
        checkBatchTime();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS, SMALL_STEP_MILLIS, -SMALL_STEP_MILLIS})
    void witnessesAloneDoNotMoveTheTime(long offsetMillis) {
        setClockOffsets(node -> node.role() != Role.SEQUENCER, offsetMillis);
        group.scheduler.runFor(5 * SECOND);
        checkBatchTime();
        group.getMachine(secondFollower).crash();
        group.scheduler.runFor(5 * SECOND);
        checkBatchTime();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS, SMALL_STEP_MILLIS, -SMALL_STEP_MILLIS, 0})
    void sequencersThatStartWithDifferentClocksWaitForWitnesses(long offsetMillis) {
        List<SimulatedMachine> paused =
                findMachines(node -> node.role() == Role.RELAY || (node.role() == Role.LEDGER && node.zone() == 2));
        paused.forEach(SimulatedMachine::pause);
        IntStream.range(0, 3).forEach(sequencer -> group.getMachine(sequencer).crash());
        setClockOffsets(node -> node.index() < 2, offsetMillis);
        IntStream.range(0, 3).forEach(group::start);
        group.scheduler.runFor(10 * SECOND);
        assertThat(group.gateways.getFirst().client.isAcceptingChunks()).isEqualTo(offsetMillis == 0);

        paused.forEach(SimulatedMachine::resume);
        checkBatchTime();
    }

    @Test
    void delayedSamplesDoNotHoldTheTimeBackWithASlowClockAndADeadSequencer() {
        crashSecondFollowerWithLeaderOffset(0);
        group.getMachine(leader).setClockOffsetMillis(-DAY_MILLIS);
        group.cluster.getNetwork().setExtraLatencyNanos(firstFollower, SECOND / 25);
        group.scheduler.runFor(30 * SECOND);
        group.cluster.getNetwork().setExtraLatencyNanos(firstFollower, 0);
        group.scheduler.runFor(5 * SECOND);
        checkBatchTime();
    }

    @ParameterizedTest
    @CsvSource({"60, false", "900, false", "3600000, false", "60, true", "3600000, true"})
    void ignoresJumpOfTheLeadersClockSource(long jumpMillis, boolean isFollowerDead) {
        if (isFollowerDead) {
            crashSecondFollowerWithLeaderOffset(0);
        }
        checkBatchTimeAfterClockSourceJump(jumpMillis);
        group.scheduler.runFor(5 * SECOND);
        checkBatchTime();
    }

    @Test
    void ignoresShortJumpOfTheLeadersClockSource() {
        checkBatchTimeAfterClockSourceJump(20);
    }

    @Test
    void ignoresShortJumpJustBeforeAGatewayConnects() {
        SimulatedMachine machine =
                findMachines(node -> node.role() == Role.GATEWAY).getFirst();
        machine.crash();
        group.scheduler.runFor(SECOND);
        advanceLeaderClockSource(20);
        long startMillis = SimulatedProcess.getTrueEpochMillis(group.scheduler);
        machine.start(runtime -> {
            var gateway = new TestGateway(runtime);
            gateway.appendTransfers(USD, 1);
            group.gateways.set(0, gateway);
            return gateway;
        });
        group.waitUntil(
                "the chunk is placed",
                () -> !group.gateways.getFirst().placements.isEmpty());

        assertThat(group.gateways.getFirst().placements.getLast().timeMillis())
                .isBetween(startMillis, SimulatedProcess.getTrueEpochMillis(group.scheduler) + MAX_ERROR_MILLIS);
    }

    @Test
    void cutoffAfterAShortJumpDoesNotAdvanceTheTime() {
        group.scheduler.runFor(SECOND);
        advanceLeaderClockSource(20);
        long cutoffMillis = SimulatedProcess.getTrueEpochMillis(group.scheduler) - MAX_ERROR_MILLIS;
        var isPassed = new AtomicBoolean();
        group.runOnGateway(
                0, gateway -> gateway.client.advanceTimePast(cutoffMillis, refusal -> isPassed.set(refusal == null)));
        group.waitUntil("the log has passed the cut-off", isPassed::get);

        checkBatchTime();
    }

    /** The jump comes before, during or after the batch's round trip. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresShortJumpAtAnyPointOfABatch(boolean isZoneDead) {
        group.scheduler.runFor(SECOND);
        findMachines(node -> isZoneDead && node.zone() == secondFollower && node.role() != Role.GATEWAY)
                .forEach(SimulatedMachine::crash);
        var random = new Random(1);
        for (int repeat = 0; repeat < 200; repeat++) {
            group.scheduler.runFor(SECOND + random.nextLong(SECOND));
            group.scheduler.schedule(
                    random.nextLong(2 * SECOND / 1000), () -> advanceLeaderClockSource(random.nextLong(1, 50)));
            for (int batch = 0; batch < 4; batch++) {
                checkBatchTime(0, ROUNDING_ERROR_MILLIS);
            }
        }
    }

    /** A peer's probe that waited for part of the pause restores only part of the time. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "-86400000, false"})
    void pauseOfTheLeaderDoesNotHoldTheTimeBack(long leaderOffsetMillis, boolean areWitnessesDead) {
        group.getMachine(leader).setClockOffsetMillis(leaderOffsetMillis);
        group.scheduler.runFor(SECOND);
        findMachines(node -> areWitnessesDead && (node.role() == Role.RELAY || node.role() == Role.LEDGER))
                .forEach(SimulatedMachine::crash);
        var random = new Random(1);
        for (int repeat = 0; repeat < 100; repeat++) {
            group.scheduler.runFor(SECOND + random.nextLong(SECOND));
            group.getMachine(leader).pause();
            group.scheduler.schedule(67 * SECOND / 1000, group.getMachine(leader)::resume);
            group.scheduler.runFor(65 * SECOND / 1000);

            checkBatchTime(0, ROUNDING_ERROR_MILLIS);
        }
    }

    /** A commit needs one round trip of 20 ms to a follower, and a clock round 5 ms until a witness confirms it. */
    @Test
    void stampOfAnotherZoneSavesTheRoundTrip() {
        delayFollowers(SECOND / 50);
        assertThat(measurePlacementMillis(findForeignGateway())).isBetween(20L, 23L);
    }

    @ParameterizedTest
    @ValueSource(longs = {40, -40, DAY_MILLIS, -DAY_MILLIS})
    void wrongStampWaitsForTheRoundTrip(long offsetMillis) {
        delayFollowers(SECOND / 50);
        setClockOffsets(node -> node.role() == Role.GATEWAY, offsetMillis);
        assertThat(measurePlacementMillis(findForeignGateway())).isBetween(25L, 30L);
        checkBatchTime(0, ROUNDING_ERROR_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {40, -40, DAY_MILLIS})
    void stampWithAConstantOffsetSavesTheRoundTrip(long offsetMillis) {
        measureStampOffsets(offsetMillis);
        delayFollowers(SECOND / 50);
        assertThat(measurePlacementMillis(findForeignGateway())).isBetween(20L, 23L);
        checkBatchTime(0, ROUNDING_ERROR_MILLIS);
    }

    /** Some jumps of the leader equal the gateways' offset, and so make the uncorrected stamps agree. */
    @ParameterizedTest
    @CsvSource({"40, 40", "40, 20", "-40, 40", "-40, 4", "40, 5000"})
    void correctedStampsDoNotHideAJumpOfTheLeader(long offsetMillis, long jumpMillis) {
        measureStampOffsets(offsetMillis);
        advanceLeaderClockSource(jumpMillis);
        long startMillis = SimulatedProcess.getTrueEpochMillis(group.scheduler);
        long endMillis = startMillis + measurePlacementMillis(findForeignGateway());
        assertThat(group.gateways.get(findForeignGateway()).placements.getLast().timeMillis())
                .isBetween(startMillis - ROUNDING_ERROR_MILLIS, endMillis + ROUNDING_ERROR_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {40, -40, -1000})
    void correctedStampsDoNotHideASuspensionOfTheLeader(long offsetMillis) {
        measureStampOffsets(offsetMillis);
        checkBatchTimeAfterSuspension(() -> {});
    }

    @ParameterizedTest
    @ValueSource(longs = {MAX_SLEW_PARTS_PER_MILLION, -MAX_SLEW_PARTS_PER_MILLION})
    void offsetsThatAreMeasuredDuringASlewOfTheLeaderDoNotHideIt(long partsPerMillion) {
        group.getMachine(leader).getRunningProcess().startClockDrift(partsPerMillion);
        measureStampOffsets(40);
        checkBatchTimesForTwoSeconds();
    }

    /** Gives the gateways' clocks offsetMillis, and lets each send enough chunks for the leader to measure it. */
    private void measureStampOffsets(long offsetMillis) {
        setClockOffsets(node -> node.role() == Role.GATEWAY, offsetMillis);
        for (int count = 0; count < 40 * group.gateways.size(); count++) {
            measurePlacementMillis(count % group.gateways.size());
        }
    }

    /** Any offset of the gateways, small ones included, leaves the time within the rounding error. */
    @Test
    void inexactStampsDoNotMoveTheTime() {
        for (long offsetMillis = -8; offsetMillis <= 8; offsetMillis++) {
            setClockOffsets(node -> node.role() == Role.GATEWAY, offsetMillis);
            checkBatchTimesFor(SECOND / 2);
        }
    }

    /** Some chunk always waits for its round trip here. */
    @Test
    void tokenCommandCommitsDuringAStreamOfChunks() {
        group.cluster.getNetwork().setRouteDelayNanos(leader, firstFollower, SECOND / 250);
        group.cluster.getNetwork().setRouteDelayNanos(leader, secondFollower, SECOND / 250);
        var creation = new TokenCommand.Create("hash", "reader", TokenRole.READ, Scope.UNRESTRICTED);
        for (int step = 0; step < 200; step++) {
            group.runOnGateway(step % 2, gateway -> gateway.appendTransfers(USD, 1));
            if (step == 40) {
                group.runOnGateway(
                        0, gateway -> gateway.client.changeTokens(TestGateway.ADMIN_TOKEN_ID, creation, _ -> {}));
            }
            group.scheduler.runFor(SECOND / 4000);
        }

        assertThat(group.gateways.getFirst().client.getTokenTable().findValidToken("hash"))
                .isNotNull();
        group.scheduler.runFor(SECOND / 20);
        assertThat(group.gateways).allMatch(TestGateway::hasPlacedAll);
    }

    /** Short pauses, as on a loaded machine, must neither hold up a batch nor put its time before the chunk's send. */
    @Test
    void schedulingJitterDelaysNoBatchBeyondThePause() {
        var random = new Random(1);
        for (int repeat = 0; repeat < 300; repeat++) {
            long pauseNanos = random.nextLong(20 * SECOND / 1000);
            group.getMachine(leader).pause();
            group.scheduler.schedule(pauseNanos, group.getMachine(leader)::resume);
            long startMillis = SimulatedProcess.getTrueEpochMillis(group.scheduler);

            checkBatchTime(0, ROUNDING_ERROR_MILLIS);

            assertThat(SimulatedProcess.getTrueEpochMillis(group.scheduler) - startMillis)
                    .isLessThan(pauseNanos / 1_000_000 + 15);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {20, DAY_MILLIS})
    void ignoresJumpOfAGatewaysClockSource(long jumpMillis) {
        group.scheduler.runFor(SECOND);
        findMachines(node -> node.role() == Role.GATEWAY)
                .forEach(machine -> machine.getRunningProcess().advanceClockSource(jumpMillis * (SECOND / 1000)));

        checkBatchTimesFor(2 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresSlowSlewOfTheLeadersClock(boolean areFourWitnessesDead) {
        if (areFourWitnessesDead) {
            // Every witness answers once before four of them stop.
            group.scheduler.runFor(SECOND);
            findMachines(node -> node.role() == Role.LEDGER).forEach(SimulatedMachine::crash);
            findMachines(node -> node.role() == Role.RELAY).getLast().crash();
        }
        group.scheduler.runFor(2 * SECOND);
        group.getMachine(leader).getRunningProcess().startClockDrift(-MAX_SLEW_PARTS_PER_MILLION);
        group.scheduler.runFor(SECOND);

        checkBatchTimesForTwoSeconds();
    }

    @Test
    void ignoresFastSlewOfTheLeadersClock() {
        group.getMachine(leader).getRunningProcess().startClockDrift(MAX_SLEW_PARTS_PER_MILLION);
        group.scheduler.runFor(SECOND);

        checkBatchTimesForTwoSeconds();
    }

    @Test
    void ignoresTheStartOfASlewOfTheLeadersClock() {
        group.scheduler.runFor(SECOND + SECOND / 8);
        group.getMachine(leader).getRunningProcess().startClockDrift(-MAX_SLEW_PARTS_PER_MILLION);

        checkBatchTimesForTwoSeconds();
    }

    /** As in a suspended virtual machine, the leader's clocks do not count its pause. No follower can replace it. */
    @Test
    void ignoresSuspensionOfTheLeader() {
        checkBatchTimeAfterSuspension(() -> {});
    }

    /** No message shows the pause before the chunk is appended. */
    @Test
    void ignoresSuspensionOfTheLeaderThatNoPeerReports() {
        checkBatchTimeAfterSuspension(() -> {
            group.getMachine(firstFollower).pause();
            group.scheduler.schedule(SECOND + SECOND / 100, group.getMachine(firstFollower)::resume);
        });
    }

    private void checkBatchTimeAfterSuspension(Runnable onSuspended) {
        group.getMachine(secondFollower).pause();
        group.scheduler.runFor(2 * SECOND);
        group.getMachine(leader).pause();
        onSuspended.run();
        group.scheduler.runFor(SECOND);
        group.getMachine(leader).getRunningProcess().advanceClockSource(-SECOND);
        group.getMachine(leader).resume();

        checkBatchTime();
    }

    @Test
    void ignoresSlewOfAGatewaysClock() {
        findMachines(node -> node.role() == Role.GATEWAY)
                .forEach(machine -> machine.getRunningProcess().startClockDrift(-MAX_SLEW_PARTS_PER_MILLION));
        group.scheduler.runFor(SECOND);

        checkBatchTimesForTwoSeconds();
    }

    @Test
    void pauseOfAllSequencersDoesNotHoldTheTimeBack() {
        IntStream.range(0, 3).forEach(sequencer -> group.getMachine(sequencer).pause());
        group.scheduler.runFor(2 * SECOND);
        group.getMachine(leader).resume();
        group.scheduler.schedule(SECOND / 100, group.getMachine(firstFollower)::resume);
        group.scheduler.schedule(SECOND / 100, group.getMachine(secondFollower)::resume);
        checkBatchTime();
    }

    @Test
    void commandAfterAPauseDoesNotAppendChunksWithAStaleTime() {
        group.scheduler.runFor(SECOND);
        List<SimulatedMachine> paused = findMachines(node -> node.role() != Role.GATEWAY);
        paused.forEach(SimulatedMachine::pause);
        group.scheduler.runFor(SECOND);
        long startMillis = SimulatedProcess.getTrueEpochMillis(group.scheduler);
        var creation = new TokenCommand.Create("hash", "reader", TokenRole.READ, Scope.UNRESTRICTED);
        group.runOnGateway(0, gateway -> {
            gateway.appendTransfers(USD, 1);
            gateway.client.changeTokens(TestGateway.ADMIN_TOKEN_ID, creation, _ -> {});
        });
        group.getMachine(leader).resume();
        group.scheduler.runFor(SECOND / 100);
        paused.stream().filter(machine -> !machine.isActive()).forEach(SimulatedMachine::resume);

        group.waitUntilPlaced();

        TestGateway gateway = group.gateways.getFirst();
        assertThat(gateway.placements.getLast().timeMillis()).isGreaterThan(startMillis - MAX_ERROR_MILLIS);
        group.waitUntil("the token exists", () -> gateway.client.getTokenTable().findValidToken("hash") != null);
    }

    /** The replies to the leader's messages between the pauses wait in its sockets during the second. */
    @ParameterizedTest
    @ValueSource(longs = {300, 499, 600})
    void twoPausesWithoutASampleBetweenThemDoNotHoldTheTimeBack(long secondPauseMillis) {
        group.scheduler.runFor(SECOND);
        List<SimulatedMachine> followers = List.of(group.getMachine(firstFollower), group.getMachine(secondFollower));
        group.getMachine(leader).pause();
        followers.forEach(SimulatedMachine::pause);
        group.scheduler.runFor(SECOND);
        group.getMachine(leader).resume();
        group.scheduler.runFor(SECOND / 100_000);
        group.getMachine(leader).pause();
        group.scheduler.runFor(SECOND / 200);
        followers.forEach(SimulatedMachine::resume);
        group.scheduler.runFor(SECOND / 200);
        followers.forEach(SimulatedMachine::pause);
        group.scheduler.runFor((secondPauseMillis - 10) * (SECOND / 1000));
        group.getMachine(leader).resume();
        followers.forEach(follower -> group.scheduler.schedule(SECOND / 100, follower::resume));
        // The witnesses answer as late as the followers.
        for (SimulatedMachine witness : findMachines(node -> node.role() == Role.RELAY || node.role() == Role.LEDGER)) {
            witness.pause();
            group.scheduler.schedule(SECOND / 100, witness::resume);
        }

        checkBatchTime();
    }

    /** Checks that the leader then sequences nothing, and says why. */
    private void stepAllClocks(long offsetMillis) {
        group.scheduler.runFor(SECOND);
        setClockOffsets(_ -> true, offsetMillis);
        checkLogIsStoppedByStep();
    }

    private void checkLogIsStoppedByStep() {
        group.runOnGateway(0, gateway -> gateway.appendTransfers(USD, 1));
        group.scheduler.runFor(10 * SECOND);

        assertThat(group.gateways.getFirst().hasPlacedAll()).isFalse();
        assertThat(group.getStatus(leader).problems())
                .anyMatch(problem -> problem.contains("most clocks have stepped"));
    }

    private void restartAllSequencers() {
        IntStream.range(0, 3).forEach(sequencer -> group.getMachine(sequencer).crash());
        IntStream.range(0, 3).forEach(group::start);
        group.waitUntilReady();
    }

    private void checkBatchTimeAfterClockSourceJump(long jumpMillis) {
        group.scheduler.runFor(SECOND);
        advanceLeaderClockSource(jumpMillis);
        checkBatchTime();
    }

    private void delayFollowers(long delayNanos) {
        group.cluster.getNetwork().setRouteDelayNanos(leader, firstFollower, delayNanos);
        group.cluster.getNetwork().setRouteDelayNanos(leader, secondFollower, delayNanos);
        group.scheduler.runFor(SECOND);
    }

    /** Returns the index of a gateway outside the leader's zone, which is also the gateway's zone. */
    private int findForeignGateway() {
        return leader == 0 ? 1 : 0;
    }

    private long measurePlacementMillis(int gateway) {
        long startMillis = SimulatedProcess.getTrueEpochMillis(group.scheduler);
        group.runOnGateway(gateway, node -> node.appendTransfers(USD, 1));
        group.waitUntilPlaced();
        return SimulatedProcess.getTrueEpochMillis(group.scheduler) - startMillis;
    }

    private void advanceLeaderClockSource(long jumpMillis) {
        group.getMachine(leader).getRunningProcess().advanceClockSource(jumpMillis * (SECOND / 1000));
    }

    private void checkBatchTimesFor(long durationNanos) {
        long intervalNanos = SECOND / 30;
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += intervalNanos) {
            checkBatchTime(0, ROUNDING_ERROR_MILLIS);
            group.scheduler.runFor(intervalNanos);
        }
    }

    private List<SimulatedMachine> findMachines(Predicate<NodeConfig> isSelected) {
        return group.cluster.getMachines().stream()
                .filter(machine -> isSelected.test(machine.getConfig()))
                .toList();
    }

    private void setClockOffsets(Predicate<NodeConfig> isSelected, long offsetMillis) {
        findMachines(isSelected).forEach(machine -> machine.setClockOffsetMillis(offsetMillis));
    }

    private void crashSecondFollowerWithLeaderOffset(long offsetMillis) {
        group.getMachine(leader).setClockOffsetMillis(offsetMillis);
        group.scheduler.runFor(SECOND);
        group.getMachine(secondFollower).crash();
        group.scheduler.runFor(5 * SECOND);
    }

    private void startDrift(int sequencer, long partsPerMillion) {
        group.getMachine(sequencer).getRunningProcess().startClockDrift(partsPerMillion);
        group.scheduler.runFor(80 * SECOND);
    }

    private void checkBatchTimeDuringJump(int sequencer, long offsetMillis) {
        group.getMachine(sequencer).setClockOffsetMillis(offsetMillis);
        checkBatchTime();
        group.scheduler.runFor(5 * SECOND);
        checkBatchTime();
        group.getMachine(sequencer).setClockOffsetMillis(0);
        group.scheduler.runFor(SECOND);
    }

    private void restartWithClockOffset(int sequencer, long offsetMillis) {
        group.getMachine(sequencer).crash();
        group.getMachine(sequencer).setClockOffsetMillis(offsetMillis);
        group.start(sequencer);
        group.waitUntilReady();
    }

    /** Gives the first follower the longer log, and kills the leader. */
    private void electFirstFollower() {
        group.cluster.getNetwork().block(leader, secondFollower);
        group.commitChunks(USD, 1);
        group.getMachine(leader).crash();
        group.waitUntil("the first follower leads", () -> group.findLeader() == firstFollower);
    }

    private void checkBatchTimesForTwoSeconds() {
        for (int count = 0; count < 100; count++) {
            checkBatchTime();
            group.scheduler.runFor(SECOND / 50);
        }
    }

    private void checkBatchTime() {
        checkBatchTime(0);
    }

    private void checkBatchTime(long expectedOffsetMillis) {
        checkBatchTime(expectedOffsetMillis, MAX_ERROR_MILLIS);
    }

    private void checkBatchTime(long expectedOffsetMillis, long maxErrorMillis) {
        long startMillis = SimulatedProcess.getTrueEpochMillis(group.scheduler);
        group.commitChunks(USD, 1);
        long endMillis = SimulatedProcess.getTrueEpochMillis(group.scheduler);
        assertThat(group.gateways.getFirst().placements.getLast().timeMillis() - expectedOffsetMillis)
                .isBetween(startMillis - maxErrorMillis, endMillis + maxErrorMillis);
    }
}
