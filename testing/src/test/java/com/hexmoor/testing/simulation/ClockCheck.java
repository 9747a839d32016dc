package com.hexmoor.testing.simulation;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.HashSet;
import java.util.Set;

/** Makes wall clocks jump, and checks batch times against the true time. */
final class ClockCheck {
    /** A sample and the monotonic clock that extrapolates it are each rounded to milliseconds. */
    private static final long MAX_LEAD_MILLIS = 2;

    /** The sequencers see each other's clocks late by the delay of a message. */
    private static final long MAX_LAG_MILLIS = 100;

    /** Pauses and partitions delay messages by seconds. */
    private static final long MAX_LAG_WITH_RANDOM_FAULTS_MILLIS = 6000;

    private static final long MAX_STEP_MILLIS = 5000;

    private final SimulationContext context;
    private final Set<Integer> wrongSequencers = new HashSet<>();

    /** Only a scripted test does this. Sequencers that start then cannot know the true time. */
    private boolean haveAllClocksAgreedWrongly;

    ClockCheck(SimulationContext context) {
        this.context = context;
    }

    long getTrueEpochMillis() {
        return SimulatedProcess.getTrueEpochMillis(context.getScheduler());
    }

    /** Sets machine's clock up to a day ahead or behind, or right again. */
    void injectClockJump(SimulatedMachine machine) {
        RandomChoices random = context.getRandom();
        setClockOffset(machine, random.drawLogUniform(1, 100_000_000) * random.drawInt(-1, 1));
    }

    void setClockOffset(SimulatedMachine machine, long offsetMillis) {
        machine.setClockOffsetMillis(offsetMillis);
        if (machine.getConfig().role() == Role.SEQUENCER && machine.getClockOffsetMillis() != 0) {
            wrongSequencers.add(machine.getConfig().index());
        }
        haveAllClocksAgreedWrongly |= offsetMillis != 0
                && context.findMachines(_ -> true).stream()
                        .allMatch(other -> other.getClockOffsetMillis() == offsetMillis);
    }

    /** Checks the time of an operation that was submitted at the true time submissionMillis, and answered now. */
    void checkBatchTime(long batchMillis, long submissionMillis) {
        if (haveAllClocksAgreedWrongly) {
            return;
        }
        // Two wrong sequencers decide while the witnesses are down, but only a small step.
        long stepMillis = wrongSequencers.size() <= 1 ? 0 : MAX_STEP_MILLIS;
        long nowMillis = getTrueEpochMillis();
        long maxLagMillis =
                context.getScenario() == Scenario.RANDOM_FAULTS ? MAX_LAG_WITH_RANDOM_FAULTS_MILLIS : MAX_LAG_MILLIS;
        context.getStatistics().addCount("batch_times_checked.wrong_clocks_" + wrongSequencers.size(), 1);
        PromiseViolation.require(
                batchMillis >= submissionMillis - maxLagMillis - stepMillis
                        && batchMillis <= nowMillis + MAX_LEAD_MILLIS + stepMillis,
                "one wrong clock does not move batch time, and several only by a small step",
                () -> "batchMillis=%d, but the operation was submitted at %d and answered at %d"
                        .formatted(batchMillis, submissionMillis, nowMillis));
    }
}
