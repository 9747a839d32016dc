package com.hexmoor.testing.simulation;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks directly that what clients have seen is durable on a majority of sequencers, and in two sites. Losing such data end to end takes
 * a power loss on all of them within one fsync's time, which random faults almost never achieve.
 */
final class DurabilityCheck {
    private static final int SAMPLE_COUNT = 8;

    private final SimulationContext context;
    private final Supervisor supervisor;

    DurabilityCheck(SimulationContext context, Supervisor supervisor) {
        this.context = context;
        this.supervisor = supervisor;
    }

    /** Schedules checks right after some of the acknowledgements within durationNanos. */
    void scheduleChecks(long durationNanos) {
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            context.getScheduler()
                    .schedule(
                            context.getRandom().source().nextLong(durationNanos),
                            () -> context.runOnTrigger(Trigger.ACKNOWLEDGEMENT, _ -> checkDisks()));
        }
    }

    private void checkDisks() {
        long position = context.getHistory().getObservedPosition();
        // A damaged disk may have held the position before the damage.
        Layout layout = context.getCluster().getConfig().layout();
        Map<NodeConfig, Long> durablePositions = new LinkedHashMap<>();
        for (NodeConfig voter : layout.findVoters()) {
            SimulatedMachine machine = context.getCluster().getMachine(voter.index());
            durablePositions.put(voter, supervisor.isDamaged(machine) ? Long.MAX_VALUE : recoverLastPosition(machine));
        }
        List<NodeConfig> holders = layout.findVoters().stream()
                .filter(voter -> durablePositions.getOrDefault(voter, 0L) >= position)
                .toList();
        // A fourth or sixth voter may lack what the others have committed before it joined. MembersTest checks those
        // quorums.
        int requiredCount = (layout.findVoters().size() + 1) / 2;
        PromiseViolation.require(
                holders.size() >= requiredCount
                        && holders.stream().map(NodeConfig::site).distinct().count() >= 2,
                "acknowledged means durable on a majority, and in two sites",
                () -> "a client saw position=" + position + ", but the sequencers' disks end at " + durablePositions);
    }

    /** Returns where the log would end if machine lost every unsynced write now. */
    private long recoverLastPosition(SimulatedMachine machine) {
        SimulatedMachine clone = new SimulatedCluster(0, context.getCluster().getConfig())
                .getMachine(machine.getConfig().index());
        clone.setDisk(machine.getDisk().copy());
        clone.getDisk().losePower(0);
        clone.start(_ -> new ScriptedNode((_, _) -> {}));
        return new SegmentLog(clone.getRunningProcess()).getLastPosition();
    }
}
