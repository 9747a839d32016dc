package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every node returns on a copy of its disk that lacks acknowledged transfers.  */
class UndetectedRollbackTest {
    private static final String PROMISE = "a rolled-back cluster admits nothing";

    private final StartedCluster cluster = new StartedCluster(Map.of("archive_url", "file:/archive"));
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final List<SimulatedMachine> machines =
            List.copyOf(cluster.context.getCluster().getMachines());
    private final SimulatedMachine nextLeader = cluster.getMachine("sequencer-1");

    @Test
    void leaderWithoutAnArchiveUrlDetectsARollback() {
        rollBackDisks(30 * SECOND);
        ArchivedConfigurationTest.editSettings(nextLeader, Map.of("archive_url", ""));
        requireNoAdmission();
    }

    @Test
    void rollbackOfAnArchivedLayoutChangeIsDetected() {
        rollBackDisks(30 * SECOND, () -> {
            var operator = new Reconfiguration(cluster.context, cluster.workload, 1);
            operator.changeLayout(
                    layout -> LayoutChanges.addNode(layout, "gateway-9", Role.GATEWAY, 0, "gateway-9", 7400), () -> {});
            operator.requireFinished();
            assertThat(cluster.context.getCluster().getMachines()).hasSize(machines.size() + 1);
        });
        requireNoAdmission();
    }

    @Test
    void rollbackOfAnArchivedRevocationIsDetected() {
        var created = (Reply.CreatedToken) sendRequest(new Request.CreateToken("payer", TokenRole.TRANSFER, List.of()));
        rollBackDisks(
                30 * SECOND,
                () -> sendRequest(new Request.RevokeToken(created.token().id())));
        requireNoAdmission();
        assertThat(nextLeader.getStatus().problems())
                .anyMatch(problem -> problem.contains("token changes that the log lacks"));
    }

    @Test
    void rollbackOfARevocationIsDetectedWithANewAdminTokenHash() {
        rollBackRevocation();
        for (SimulatedMachine machine : machines) {
            ClusterConfig config = machine.getFileConfig();
            machine.setFileConfig(new ClusterConfig(
                    config.clusterId(),
                    config.layout(),
                    TokenSecrets.hashSecret("new admin token"),
                    config.settings().withOverrides(Map.of("hash_secret", config.adminTokenHash()))));
        }
        requireNoAdmission();
    }

    @Test
    void haltedClusterRefusesATokenWhoseRevocationItLost() {
        String secret = rollBackRevocation();
        requireNoAdmission();

        requireNoBalances(secret);
        assertThat(nextLeader.getRunningProcess().getNode().isTokenRevoked(TokenSecrets.hashSecret(secret)))
                .isTrue();
    }

    @Test
    void clusterThatAwaitsItsArchiveRefusesATokenWhoseRevocationItLost() {
        String secret = rollBackRevocation();
        cluster.context.getCluster().getArchive().setFailureProbability(1);
        requireNoAdmission();

        requireNoBalances(secret);
    }

    private void requireNoBalances(String secret) {
        var replies = new ArrayList<Reply>();
        var client = new SimulatedClient(cluster.context, "payer", secret, 3000);
        scheduler.runFor(SECOND);
        client.sendRequest(
                new Request.ReadBalances(
                        1, List.of(new Request.AccountKey(0, AccountUniverse.FUNDED_ACCOUNTS.getFirst()))),
                replies::add);
        scheduler.runFor(5 * SECOND);
        assertThat(replies).as("the replies to a revoked token").noneMatch(Reply.Balances.class::isInstance);
    }

    @Test
    void rollbackOfArchivedTransfersIsDetected() {
        rollBackDisks(30 * SECOND);
        requireNoAdmission();
    }

    @Test
    void rollbackOfARevocationIsDetectedWithoutTheHint() {
        var created = (Reply.CreatedToken) sendRequest(new Request.CreateToken("payer", TokenRole.TRANSFER, List.of()));
        rollBackDisks(
                30 * SECOND,
                () -> sendRequest(new Request.RevokeToken(created.token().id())));
        cluster.context.getCluster().getArchive().delete(ManifestStore.HINT_KEY);
        requireNoAdmission();
    }

    @Test
    void readWithAKnownPositionShowsARollbackOfUnarchivedTransfers() {
        rollBackDisks(0);
        long knownPosition =
                cluster.workload.getCalls().getLast().getLastResult().position();
        machines.forEach(machine -> machine.start(NodeFactory::createNode));
        scheduler.runFor(5 * SECOND);

        var read = new Request.ReadBalances(knownPosition, List.of(new Request.AccountKey(0, 1)));
        assertThatThrownBy(() -> sendRequest(read)).hasMessageContaining("past the log's end");
    }

    /** Returns the secret of the token whose archived revocation the disks lose. */
    private String rollBackRevocation() {
        var created = (Reply.CreatedToken) sendRequest(new Request.CreateToken("payer", TokenRole.TRANSFER, List.of()));
        rollBackDisks(
                30 * SECOND,
                () -> sendRequest(new Request.RevokeToken(created.token().id())));
        return created.secret();
    }

    private Reply sendRequest(Request request) {
        var replies = new ArrayList<Reply>();
        cluster.workload.getAdmin().sendRequestWithRetries(request, replies::add);
        assertThat(scheduler.runUntil(() -> !replies.isEmpty(), 5 * SECOND)).isTrue();
        return replies.getFirst();
    }

    private void rollBackDisks(long delayNanos) {
        rollBackDisks(delayNanos, () -> {
            cluster.submitTransfers(20);
            cluster.requireFinished(SECOND);
        });
    }

    /** Stops all nodes delayNanos after the acknowledgement of change, which they lose. */
    private void rollBackDisks(long delayNanos, Runnable change) {
        scheduler.runFor(30 * SECOND);
        List<SimulatedDisk> oldDisks =
                machines.stream().map(machine -> machine.getDisk().copy()).toList();
        List<ClusterConfig> oldConfigs =
                machines.stream().map(SimulatedMachine::getFileConfig).toList();
        change.run();
        scheduler.runFor(delayNanos);
        for (int index = 0; index < machines.size(); index++) {
            machines.get(index).crash();
            machines.get(index).setDisk(oldDisks.get(index));
            machines.get(index).setFileConfig(oldConfigs.get(index));
        }
    }

    private void requireNoAdmission() {
        machines.forEach(machine -> machine.start(NodeFactory::createNode));
        SequencerElections.electLeader(cluster.context, nextLeader);

        long expectedPosition = nextLeader.getStatus().position();
        cluster.submitTransfers(5);
        scheduler.runFor(15 * SECOND);
        assertThat(nextLeader.getStatus().position()).as(PROMISE).isEqualTo(expectedPosition);
    }
}
