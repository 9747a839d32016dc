package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log loses transfers and continues, and some copies of USD return with the abandoned branch. */
class StaleCopyTest {
    private static final long FIRST_LOST_ID = 1000;
    private static final int LOST_COUNT = 300;

    private final StartedCluster cluster = new StartedCluster(
            new Topology(List.of("USD", "EUR"), 2, 1, 2, 0, 2),
            Map.of(
                    "checkpoint_interval_millis", "1000",
                    "snapshot_min_lag_bytes", "4096",
                    "history_segment_bytes", "4096"),
            Link.MAX_MESSAGE_BYTES);
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final SimulatedNetwork network = cluster.context.getCluster().getNetwork();
    private final BlockingClient client = new BlockingClient(cluster.context, ClusterGenerator.ADMIN_TOKEN);
    private final List<SimulatedMachine> standbys = cluster.context.findMachines(node -> node.role() == Role.STANDBY);
    private final List<SimulatedMachine> replicas = Stream.of("ledger-usd-0", "ledger-usd-1", "ledger-usd-2")
            .map(cluster::getMachine)
            .toList();

    /** A standby that keeps running has been confirmed on the abandoned branch, and only the gateway tells it of the new one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void standbysAnswerNoLookupOfALostTransfer(boolean restartsStandbys) {
        forkLog(standbys);
        commitTransfers("USD", 1, LOST_COUNT + 100);
        if (restartsStandbys) {
            restartMachines(standbys);
        } else {
            int gateway = cluster.getMachine("gateway-0").getConfig().index();
            for (SimulatedMachine standby : standbys) {
                network.unblock(gateway, standby.getConfig().index());
                network.unblock(standby.getConfig().index(), gateway);
            }
        }
        scheduler.runFor(3 * SECOND);
        replicas.subList(0, 2).forEach(SimulatedMachine::pause);

        assertThat(client.sendRequest(new Request.LookupTransfer(1, 0, 0, FIRST_LOST_ID, "")))
                .isInstanceOf(Reply.Failure.class);
    }

    @Test
    void emptiedReplicaCopiesOnlyTheCurrentBranch() {
        forkLog(standbys);
        commitTransfers("USD", 1, LOST_COUNT / 2);
        commitTransfers("EUR", 1, LOST_COUNT);
        restartMachines(standbys);
        scheduler.runFor(3 * SECOND);
        replicas.getFirst().crash();
        restartMachines(cluster.context.findMachines(node -> node.role() == Role.RELAY));
        scheduler.runFor(3 * SECOND);

        replicas.subList(1, 3).forEach(SimulatedMachine::pause);
        replicas.getFirst()
                .setDisk(new SimulatedDisk(cluster.context.getRandom().source()));
        replicas.getFirst().start(NodeFactory::createNode);
        scheduler.runFor(5 * SECOND);
        replicas.subList(1, 3).forEach(SimulatedMachine::resume);
        scheduler.runFor(20 * SECOND);

        assertThat(replicas.getFirst().getStatus().problems()).isEmpty();
        assertThat(replicas.getFirst().getStatus().ready()).isTrue();
    }

    /** Both branches end at one position, where the hashes of all five copies could be compared. */
    @Test
    void threeAbandonedCopiesOutvoteNoCurrentOne() {
        List<SimulatedMachine> staleMachines =
                Stream.concat(standbys.stream(), Stream.of(replicas.getLast())).toList();
        forkLog(staleMachines);
        commitTransfers("USD", 1, LOST_COUNT);
        replicas.subList(0, 2).forEach(SimulatedMachine::crash);
        restartMachines(staleMachines);
        scheduler.runFor(SECOND);
        restartMachines(replicas.subList(0, 2));
        scheduler.runFor(20 * SECOND);

        assertThat(cluster.context.getCluster().getLogEvents())
                .noneMatch(event -> event.name().equals("replica_rebuilding"));
        assertThat(replicas.subList(0, 2))
                .allMatch(replica -> replica.getStatus().ready());
        assertThat(replicas.getLast().getStatus().problems()).anyMatch(problem -> problem.contains("answers nothing"));
    }

    /** Isolates staleMachines, and returns all others to disks that lack the last LOST_COUNT transfers. */
    private void forkLog(List<SimulatedMachine> staleMachines) {
        List<SimulatedMachine> others = cluster.context.getCluster().getMachines().stream()
                .filter(machine -> !staleMachines.contains(machine))
                .toList();
        List<SimulatedDisk> oldDisks =
                others.stream().map(machine -> machine.getDisk().copy()).toList();
        commitTransfers("USD", FIRST_LOST_ID, LOST_COUNT);
        staleMachines.forEach(machine -> network.isolate(machine.getConfig().index()));
        for (int index = 0; index < others.size(); index++) {
            others.get(index).crash();
            others.get(index).setDisk(oldDisks.get(index));
        }
        others.forEach(machine -> machine.start(NodeFactory::createNode));
        scheduler.runFor(5 * SECOND);
    }

    private void restartMachines(List<SimulatedMachine> machines) {
        machines.forEach(SimulatedMachine::crash);
        network.heal();
        machines.forEach(machine -> machine.start(NodeFactory::createNode));
    }

    private void commitTransfers(String ledger, long firstId, int transferCount) {
        List<Long> accounts = AccountUniverse.FUNDED_ACCOUNTS;
        var results = new ArrayList<Result>();
        new FrameConnection(
                        cluster.context,
                        cluster.getMachine("gateway-0").getConfig().index(),
                        ClusterGenerator.ADMIN_TOKEN)
                .submitItems(
                        LongStream.range(firstId, firstId + transferCount)
                                .<LedgerOperation>mapToObj(id -> Transfer.of(
                                        new TransferId(0, id), ledger, accounts.getFirst(), accounts.getLast(), 1))
                                .map(transfer -> new Connection.Item(transfer, results::add))
                                .toList(),
                        5000);
        scheduler.runFor(5 * SECOND);
        assertThat(results).hasSize(transferCount).allMatch(Result::isCommitted);
    }
}
