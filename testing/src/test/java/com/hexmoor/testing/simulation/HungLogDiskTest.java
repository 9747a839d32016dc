package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HungLogDiskTest {
    @Test
    void followerReportsAWriteThatDoesNotComplete() {
        var cluster = new DamageCluster(Map.of());
        SimulatedMachine follower = cluster.context.findMachines(node -> node.role() == Role.SEQUENCER).stream()
                .filter(machine -> !machine.getStatus().leader())
                .findFirst()
                .orElseThrow();
        cluster.runFor(30);
        assertThat(follower.getStatus().problems()).isEmpty();

        follower.setTaskDelayNanos(TimeUnit.DAYS.toNanos(1));
        cluster.commitTransfers("USD", 10);
        cluster.runFor(30);

        assertThat(follower.getStatus().problems()).anyMatch(problem -> problem.contains("its disk is hung"));
    }
}
