package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Batch time after a short jump of the leader's monotonic clock, in the schedules of many seeds. */
class LeaderClockJumpTest {
    private static final long ROUNDING_ERROR_MILLIS = 2;

    static LongStream listSeeds() {
        return LongStream.range(0, 16);
    }

    /** With a zone down, every remaining clock is needed for a majority, so the witness with the longest delay bounds the time. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void ignoresJumpWithADeadZoneAndADelayedWitness(long seed) {
        var group = new SequencerGroup(seed, Map.of());
        int leader = group.findLeader();
        group.scheduler.runFor(SECOND);
        for (SimulatedMachine machine : group.cluster.getMachines()) {
            NodeConfig node = machine.getConfig();
            if (node.zone() == (leader + 2) % 3 && node.role() != Role.GATEWAY) {
                machine.crash();
            } else if (node.zone() == leader && node.role() == Role.LEDGER) {
                group.cluster.getNetwork().setRouteDelayNanos(leader, node.index(), seed * MILLISECOND);
            }
        }
        var random = new Random(seed);
        for (int repeat = 0; repeat < 50; repeat++) {
            group.scheduler.runFor(SECOND + random.nextLong(SECOND));
            group.scheduler.schedule(
                    random.nextLong(2 * MILLISECOND), () -> advanceClockSource(group, leader, random.nextLong(1, 50)));
            for (int batch = 0; batch < 4; batch++) {
                checkBatchTime(group, 0);
            }
        }
    }

    /** Delayed chunks have the same stamps as the chunks of a gateway whose clock is slow by delayMillis. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void ignoresJumpThatEqualsAnEarlierDelayOfTheChunks(long seed) {
        var group = new SequencerGroup(seed, Map.of());
        int leader = group.findLeader();
        int gateway = leader == 0 ? 1 : 0;
        int gatewayNode = group.cluster.getMachines().stream()
                .map(SimulatedMachine::getConfig)
                .filter(node -> node.role() == Role.GATEWAY && node.zone() == gateway)
                .findFirst()
                .orElseThrow()
                .index();
        long delayMillis = 4 + 2 * seed;
        group.cluster.getNetwork().setRouteDelayNanos(gatewayNode, leader, delayMillis * MILLISECOND);
        for (int batch = 0; batch < 80; batch++) {
            checkBatchTime(group, gateway);
        }
        group.cluster.getNetwork().setRouteDelayNanos(gatewayNode, leader, 0);
        group.scheduler.runFor(SECOND);

        advanceClockSource(group, leader, delayMillis);

        checkBatchTime(group, gateway);
    }

    private static void advanceClockSource(SequencerGroup group, int sequencer, long jumpMillis) {
        group.getMachine(sequencer).getRunningProcess().advanceClockSource(jumpMillis * MILLISECOND);
    }

    private static void checkBatchTime(SequencerGroup group, int gateway) {
        long startMillis = SimulatedProcess.getTrueEpochMillis(group.scheduler);
        group.runOnGateway(gateway, node -> node.appendTransfers(USD, 1));
        group.waitUntilPlaced();
        long endMillis = SimulatedProcess.getTrueEpochMillis(group.scheduler);
        assertThat(group.gateways.get(gateway).placements.getLast().timeMillis())
                .isBetween(startMillis - ROUNDING_ERROR_MILLIS, endMillis + ROUNDING_ERROR_MILLIS);
    }
}
