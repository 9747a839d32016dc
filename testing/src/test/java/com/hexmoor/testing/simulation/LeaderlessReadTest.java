package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Two zones are down, so the sequencers have no leader. */
class LeaderlessReadTest {
    private static final String PROMISE = "a read with min_position needs no sequencer";

    @Test
    void restartedRelayServesAReadWithAMinimumPosition() {
        requireReadAfterRelayRestart(_ -> {});
    }

    @Test
    void restartedRelayServesAReadAfterItsSequencerHasRestarted() {
        requireReadAfterRelayRestart(sequencer -> {
            sequencer.crash();
            sequencer.start(NodeFactory::createNode);
        });
    }

    @Test
    void restartedRelayServesAReadWithoutASequencer() {
        requireReadAfterRelayRestart(SimulatedMachine::crash);
    }

    private static void requireReadAfterRelayRestart(Consumer<SimulatedMachine> changeSequencer) {
        var cluster = new StartedCluster(Map.of());
        Scheduler scheduler = cluster.context.getScheduler();
        long position = cluster.getDecidedPosition();
        cluster.context.findMachines(node -> node.zone() != 0).forEach(SimulatedMachine::crash);
        scheduler.runFor(2 * SECOND);
        changeSequencer.accept(cluster.getMachine("sequencer-0"));
        SimulatedMachine relay = cluster.getMachine("relay-0");
        relay.crash();
        relay.start(NodeFactory::createNode);
        scheduler.runFor(10 * SECOND);

        var replies = new ArrayList<Reply>();
        var account = new Request.AccountKey(0, AccountUniverse.FUNDED_ACCOUNTS.getFirst());
        cluster.workload
                .getAdmin()
                .sendRequestWithRetries(new Request.ReadBalances(position, List.of(account)), replies::add);
        scheduler.runFor(5 * SECOND);

        assertThat(replies).as(PROMISE).singleElement().isInstanceOf(Reply.Balances.class);
    }
}
