package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All sequencers return on empty disks, and their new log has the token of admin_token_hash again. */
class EmptySequencersTest {
    @ParameterizedTest
    @CsvSource({"file:/archive, false", "'', false", "'', true"})
    void revokedFirstTokenReadsNoBalance(String archiveUrl, boolean isEmptyReplicaFirst) {
        var cluster = new StartedCluster(Map.of("archive_url", archiveUrl));
        Scheduler scheduler = cluster.context.getScheduler();
        var replies = new ArrayList<Reply>();
        for (Request request : List.of(
                new Request.CreateToken("operator", TokenRole.ADMIN, List.of()), new Request.RevokeToken("1"))) {
            cluster.workload.getAdmin().sendRequestWithRetries(request, replies::add);
            scheduler.runFor(15 * SECOND);
        }
        assertThat(replies).hasSize(2).noneMatch(Reply.Failure.class::isInstance);
        var restarted = new ArrayList<>(
                cluster.context.findMachines(node -> node.role() == Role.SEQUENCER || node.role() == Role.GATEWAY));
        if (isEmptyReplicaFirst) {
            List<SimulatedMachine> replicaHosts =
                    cluster.context.findMachines(node -> node.role().hostsReplicas());
            replicaHosts.stream().skip(1).forEach(SimulatedMachine::crash);
            restarted.add(replicaHosts.getFirst());
            restarted.addAll(cluster.context.findMachines(node -> node.role() == Role.RELAY));
        }
        for (SimulatedMachine machine : restarted) {
            machine.crash();
            machine.setDisk(new SimulatedDisk(scheduler.getRandom()));
        }
        restarted.forEach(machine -> machine.start(NodeFactory::createNode));
        scheduler.runFor(5 * SECOND);

        var client = new SimulatedClient(cluster.context, "revoked", ClusterGenerator.ADMIN_TOKEN, 3000);
        scheduler.runFor(SECOND);
        var account = new Request.AccountKey(0, AccountUniverse.FUNDED_ACCOUNTS.getFirst());
        client.sendRequest(new Request.ReadBalances(1, List.of(account)), replies::add);
        scheduler.runFor(5 * SECOND);

        assertThat(replies).noneMatch(Reply.Balances.class::isInstance);
    }

    /** The new log starts at restored_position, so no position shows the loss. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredLogStopsOnlyIfItHasLostARevocation(boolean losesDisks) {
        var old = new DamageCluster(RestoredBackupTest.SETTINGS);
        old.commitTransfers("USD", 10);

        SimulationContext restored = SimulatedRestores.restoreCluster(
                old.context, old.context.getCluster().getArchive());
        Scheduler scheduler = restored.getScheduler();
        List<SimulatedMachine> machines = restored.getCluster().getMachines();
        machines.forEach(machine -> machine.start(NodeFactory::createNode));
        SimulatedClient admin = new Workload(restored).getAdmin();
        var replies = new ArrayList<Reply>();
        admin.sendRequestWithRetries(new Request.CreateToken("reader", TokenRole.READ, List.of()), replies::add);
        scheduler.runFor(15 * SECOND);
        var created = (Reply.CreatedToken) replies.getFirst();
        admin.sendRequestWithRetries(new Request.RevokeToken(created.token().id()), replies::add);
        scheduler.runFor(5 * SECOND);
        assertThat(replies).hasSize(2).noneMatch(Reply.Failure.class::isInstance);

        machines.forEach(SimulatedMachine::crash);
        restored.findMachines(node -> losesDisks && node.role() == Role.SEQUENCER)
                .forEach(machine -> machine.setDisk(new SimulatedDisk(scheduler.getRandom())));
        machines.forEach(machine -> machine.start(NodeFactory::createNode));
        scheduler.runFor(10 * SECOND);
        var account = new Request.AccountKey(0, AccountUniverse.FUNDED_ACCOUNTS.getFirst());
        new SimulatedClient(restored, "reader", created.secret(), 3000)
                .sendRequest(new Request.ReadBalances(1, List.of(account)), replies::add);
        scheduler.runFor(5 * SECOND);

        assertThat(replies).noneMatch(Reply.Balances.class::isInstance);
        assertThat(machines.stream().flatMap(machine -> machine.getStatus().problems().stream()))
                .filteredOn(problem -> problem.contains("token changes that the log lacks"))
                .hasSize(losesDisks ? 1 : 0);
    }
}
