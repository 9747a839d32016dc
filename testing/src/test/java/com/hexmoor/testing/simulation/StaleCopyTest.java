package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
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

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void conflictOfAbandonedStandbysRebuildsNoCopy(int stoppedReplicaCount) {
        forkAtAnUndecidedExchange();
        // The lag then exceeds snapshot_min_lag_bytes.
        commitTransfers("USD", 2, LOST_COUNT);
        replicas.subList(0, stoppedReplicaCount).forEach(SimulatedMachine::crash);
        restartMachines(standbys);
        scheduler.runFor(20 * SECOND);

        assertThat(cluster.context.getCluster().getLogEvents())
                .filteredOn(event -> event.name().equals("replica_rebuilding"))
                .isEmpty();
        assertThat(standbys)
                .allSatisfy(standby -> assertThat(standby.getStatus().problems())
                        .anyMatch(problem -> problem.contains("USD") && problem.contains("answers nothing")));
    }

    @Test
    void abandonedStandbysThatCannotReachTheLogDoNotOutvoteTheLastReplica() {
        forkAtAnUndecidedExchange();
        replicas.subList(0, 2).forEach(SimulatedMachine::crash);
        restartMachines(standbys);
        for (SimulatedMachine source :
                cluster.context.findMachines(node -> node.role() == Role.SEQUENCER || node.role() == Role.RELAY)) {
            for (SimulatedMachine standby : standbys) {
                network.block(standby.getConfig().index(), source.getConfig().index());
                network.block(source.getConfig().index(), standby.getConfig().index());
            }
        }
        scheduler.runFor(30 * SECOND);

        assertThat(cluster.context.getCluster().getLogEvents())
                .anyMatch(event -> event.name().equals("outcome_conflict"))
                .noneMatch(event -> event.name().equals("replica_rebuilding")
                        && event.nodeIndex() == replicas.getLast().getConfig().index());
    }

    /** The standbys' check of an undecided exchange has failed, and the current log has committed another one at its position. */
    private void forkAtAnUndecidedExchange() {
        forkLog(standbys, () -> {
            Stream.of("ledger-eur-0", "ledger-eur-1", "ledger-eur-2")
                    .map(cluster::getMachine)
                    .forEach(SimulatedMachine::pause);
            submitItems(List.of(new Connection.Item(createExchange(FIRST_LOST_ID, Long.MAX_VALUE / 2), _ -> {})));
            scheduler.runFor(SECOND / 10);
        });
        commitOperations(List.of(createExchange(1, 1)));
    }

    private static Transfer createExchange(long id, long dollars) {
        List<Long> accounts = AccountUniverse.FUNDED_ACCOUNTS;
        return Transfer.of(
                new TransferId(0, id),
                new Leg("EUR", accounts.getFirst(), -1),
                new Leg("EUR", accounts.getLast(), 1),
                new Leg("USD", accounts.getFirst(), -dollars),
                new Leg("USD", accounts.getLast(), dollars));
    }

    /** Isolates staleMachines, and returns all others to disks that lack the last LOST_COUNT transfers. */
    private void forkLog(List<SimulatedMachine> staleMachines) {
        forkLog(staleMachines, () -> commitTransfers("USD", FIRST_LOST_ID, LOST_COUNT));
    }

    private void forkLog(List<SimulatedMachine> staleMachines, Runnable submitLostOperations) {
        List<SimulatedMachine> others = cluster.context.getCluster().getMachines().stream()
                .filter(machine -> !staleMachines.contains(machine))
                .toList();
        List<SimulatedDisk> oldDisks =
                others.stream().map(machine -> machine.getDisk().copy()).toList();
        submitLostOperations.run();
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
        commitOperations(LongStream.range(firstId, firstId + transferCount)
                .<LedgerOperation>mapToObj(
                        id -> Transfer.of(new TransferId(0, id), ledger, accounts.getFirst(), accounts.getLast(), 1))
                .toList());
    }

    private void commitOperations(List<LedgerOperation> operations) {
        var results = new ArrayList<Result>();
        submitItems(operations.stream()
                .map(operation -> new Connection.Item(operation, results::add))
                .toList());
        scheduler.runFor(5 * SECOND);
        assertThat(results).hasSameSizeAs(operations).allMatch(Result::isCommitted);
    }

    private void submitItems(List<Connection.Item> items) {
        new FrameConnection(
                        cluster.context,
                        cluster.getMachine("gateway-0").getConfig().index(),
                        ClusterGenerator.ADMIN_TOKEN)
                .submitItems(items, 5000);
    }
}
