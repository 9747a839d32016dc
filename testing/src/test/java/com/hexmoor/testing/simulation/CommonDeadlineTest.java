package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Many holds have one deadline, and the round trips between gateways and replicas are long. */
class CommonDeadlineTest {
    private static final long BUSY_PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long OTHER_PAYER = AccountUniverse.FUNDED_ACCOUNTS.getLast();

    private final HoldCluster cluster = new HoldCluster(Map.of());
    private final Scheduler scheduler = cluster.context.getScheduler();
    private long deadlineNanos;

    private void createHolds(int holdCount) {
        for (SimulatedMachine machine : cluster.context.findMachines(node -> node.role() == Role.LEDGER)) {
            machine.crash();
            machine.setMemoryBytes(2L << 30);
            machine.start(NodeFactory::createNode);
        }
        scheduler.runFor(10 * SECOND);
        deadlineNanos = scheduler.getNowNanos() + 20 * SECOND;
        for (int round = 0; round < holdCount / 5000; round++) {
            cluster.commitHolds(BUSY_PAYER, 5000, deadlineNanos);
        }
        cluster.commitHolds(OTHER_PAYER, 1, deadlineNanos + 100 * MILLISECOND);
        for (SimulatedMachine gateway : cluster.context.findMachines(node -> node.role() == Role.GATEWAY)) {
            for (SimulatedMachine replica :
                    cluster.context.findMachines(node -> node.ledgers().contains(0))) {
                cluster.context
                        .getCluster()
                        .getNetwork()
                        .setRouteDelayNanos(
                                gateway.getConfig().index(), replica.getConfig().index(), 20 * MILLISECOND);
            }
        }
    }

    @Test
    @ExpectedFailure("the holds that are open after 1 s")
    void allAreReleasedWithinASecond() {
        createHolds(60_000);
        scheduler.runFor(deadlineNanos + SECOND - scheduler.getNowNanos());

        assertThat(cluster.countOpenHolds(BUSY_PAYER))
                .as("the holds that are open after 1 s")
                .isZero();
    }

    @Test
    void laterHoldOvertakesThem() {
        createHolds(20_000);
        scheduler.runFor(deadlineNanos + 600 * MILLISECOND - scheduler.getNowNanos());
        assertThat(cluster.countOpenHolds(OTHER_PAYER)).isZero();

        scheduler.runFor(3 * SECOND);
        assertThat(cluster.countOpenHolds(BUSY_PAYER)).isZero();
    }
}
