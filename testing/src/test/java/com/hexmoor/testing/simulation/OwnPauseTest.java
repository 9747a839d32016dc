package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** After its own pause, a node does not take the peers whose reports it has yet to read for lost. */
class OwnPauseTest {
    private final StartedCluster cluster = new StartedCluster(1, Map.of("relay_direct_nodes", "1"));

    @Test
    void gatewayKeepsTheLedgersOfTheOtherRelays() {
        requireReadAfterPause(
                Role.GATEWAY, node -> node.role() == Role.RELAY && !node.id().equals("relay-0"));
    }

    @Test
    void relaysKeepTheirReplicas() {
        requireReadAfterPause(Role.RELAY, node -> node.role() == Role.LEDGER);
    }

    private void requireReadAfterPause(Role pausedRole, Predicate<NodeConfig> isReadLate) {
        Scheduler scheduler = cluster.context.getScheduler();
        SimulatedNetwork network = cluster.context.getCluster().getNetwork();
        List<SimulatedMachine> paused = cluster.context.findMachines(node -> node.role() == pausedRole);
        for (SimulatedMachine machine : paused) {
            machine.pause();
            cluster.context
                    .findMachines(isReadLate)
                    .forEach(peer -> network.block(
                            peer.getConfig().index(), machine.getConfig().index()));
        }
        scheduler.runFor(700 * MILLISECOND);
        paused.forEach(SimulatedMachine::resume);
        scheduler.runFor(20 * MILLISECOND);

        long account = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
        var replies = new ArrayList<Reply>();
        var read = new Request.ReadBalances(
                0, List.of(new Request.AccountKey(0, account), new Request.AccountKey(1, account)));
        cluster.workload.getAdmin().sendRequest(read, replies::add);
        scheduler.runFor(20 * MILLISECOND);
        network.heal();
        scheduler.runFor(SECOND);

        assertThat(replies).singleElement().isInstanceOf(Reply.Balances.class);
    }
}
