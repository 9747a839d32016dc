package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;

/** Chooses the leader of a simulated cluster. */
final class SequencerElections {
    private SequencerElections() {}

    /** Pauses each other leader until sequencer is elected. */
    static void electLeader(SimulationContext context, SimulatedMachine sequencer) {
        Scheduler scheduler = context.getScheduler();
        scheduler.runFor(3 * SECOND);
        for (int attempt = 0; attempt < 30 && !sequencer.getStatus().leader(); attempt++) {
            SimulatedMachine leader = context.findMachines(node -> node.role() == Role.SEQUENCER).stream()
                    .filter(machine -> machine.getStatus().leader())
                    .findFirst()
                    .orElseThrow();
            leader.pause();
            scheduler.runFor(2 * SECOND);
            leader.resume();
            scheduler.runFor(2 * SECOND);
        }
        assertThat(sequencer.getStatus().leader()).isTrue();
    }
}
