package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.sequencer.state.TestGateway;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader resumes from a pause, cut off from its peers, and does not know yet that they have elected another. */
class DeposedLeaderTest {
    private final SequencerGroup group = new SequencerGroup(1, Map.of());
    private final SimulatedNetwork network = group.cluster.getNetwork();
    private final int oldLeader = group.findLeader();
    private final List<Integer> peers = List.of((oldLeader + 1) % 3, (oldLeader + 2) % 3);
    private final SequencerClient client = group.gateways.getFirst().client;
    private final SequencerClient otherClient = group.gateways.getLast().client;

    @Test
    void gatewayKeepsTheSuccessorsTokenTable() {
        commitCommand(0, createToken("old"));
        deposeLeader();
        commitCommand(0, createToken("new"));
        commitCommand(0, new TokenCommand.Revoke(2));
        group.getMachine(group.findLeader()).crash();

        group.getMachine(oldLeader).resume();
        group.scheduler.runFor(SECOND);

        assertThat(client.getTokenTable().findValidToken("old")).isNull();
        assertThat(client.getTokenTable().findValidToken("new")).isNotNull();
    }

    /** The gateway has never heard of the successor, and so still follows the old leader. */
    @Test
    void refusesNoChunkOfATokenThatItDoesNotKnow() {
        cutOffSecondGateway();
        deposeLeader();
        commitCommand(0, createToken("new"));
        group.runOnGateway(1, gateway -> gateway.appendTransfers(USD, List.of(2L)));

        group.getMachine(oldLeader).resume();
        group.scheduler.runFor(SECOND);
        network.heal();

        group.checkAcknowledgements();
        assertThat(group.gateways.getLast().placements).hasSize(1);
    }

    /** Removing the new token's operation would give the other one the position, and so the outcome, of the first. */
    @Test
    void refusesNoChunkThatItsSuccessorHasSequenced() {
        deposeLeader();
        commitCommand(0, createToken("new"));
        int successor = group.findLeader();
        int follower = peers.getFirst() == successor ? peers.getLast() : peers.getFirst();
        group.getMachine(follower).pause();
        group.runOnGateway(0, gateway -> gateway.appendTransfers(USD, List.of(2L, TestGateway.ADMIN_TOKEN_ID)));
        group.scheduler.runFor(SECOND / 100);
        group.getMachine(successor).crash();

        group.getMachine(oldLeader).resume();
        group.scheduler.runFor(SECOND);
        group.getMachine(follower).resume();
        group.start(successor);
        network.heal();

        group.checkAcknowledgements();
        assertThat(group.gateways.getFirst().placements).hasSize(1);
    }

    @Test
    void confirmsNoRevocationOfATokenThatItDoesNotKnow() {
        cutOffSecondGateway();
        deposeLeader();
        commitCommand(0, createToken("new"));
        AtomicBoolean isDone = sendCommand(1, new TokenCommand.Revoke(2));

        group.getMachine(oldLeader).resume();
        group.scheduler.runFor(SECOND);
        assertThat(isDone).isFalse();
        network.heal();

        group.waitUntil("the revocation is confirmed", isDone::get);
        assertThat(otherClient.getTokenTable().findById(2).revoked()).isTrue();
    }

    @Test
    void renewsNoTokenLease() {
        commitCommand(0, createToken("old"));
        cutOffSecondGateway();
        deposeLeader();
        commitCommand(0, new TokenCommand.Revoke(2));
        group.scheduler.runFor(2 * SECOND);
        long expectedNanos = otherClient.getTokensConfirmedNanos();

        group.getMachine(oldLeader).resume();
        group.scheduler.runFor(SECOND);

        assertThat(otherClient.getTokenTable().findValidToken("old")).isNotNull();
        assertThat(otherClient.getTokensConfirmedNanos()).isEqualTo(expectedNanos);
    }

    @Test
    void gatewayFollowsALowerTermThatHasAQuorum() {
        List<SimulatedDisk> oldDisks = IntStream.range(0, 3)
                .mapToObj(sequencer -> group.getMachine(sequencer).getDisk().copy())
                .toList();
        for (int count = 0; count < 5; count++) {
            int leader = group.findLeader();
            group.getMachine(leader).crash();
            group.start(leader);
            group.waitUntilReady();
            group.scheduler.runFor(SECOND);
        }
        double lostTerm = group.readMetric(0, "hexmoor_raft_term");
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.getMachine(sequencer).crash();
            group.getMachine(sequencer).setDisk(oldDisks.get(sequencer));
        }
        IntStream.range(0, 3).forEach(group::start);

        group.commitChunks(USD, 1);

        assertThat(group.readMetric(0, "hexmoor_raft_term")).isLessThan(lostTerm);
    }

    private static TokenCommand createToken(String hash) {
        return new TokenCommand.Create(hash, "member", TokenRole.TRANSFER, Scope.UNRESTRICTED);
    }

    private AtomicBoolean sendCommand(int gateway, TokenCommand command) {
        var isDone = new AtomicBoolean();
        group.runOnGateway(
                gateway,
                node -> node.client.changeTokens(
                        TestGateway.ADMIN_TOKEN_ID, command, refusal -> isDone.set(refusal == null)));
        return isDone;
    }

    private void commitCommand(int gateway, TokenCommand command) {
        group.waitUntil("the command is confirmed", sendCommand(gateway, command)::get);
    }

    private void cutOffSecondGateway() {
        group.scheduler.runFor(SECOND);
        blockPeers(group.getMachine(0)
                .getFileConfig()
                .findNodes(Role.GATEWAY)
                .getLast()
                .index());
    }

    /** The followers' last replies wait in the leader's sockets. */
    private void deposeLeader() {
        peers.forEach(peer -> group.getMachine(peer).pause());
        group.scheduler.runFor(SECOND / 20);
        group.getMachine(oldLeader).pause();
        peers.forEach(peer -> group.getMachine(peer).resume());
        group.scheduler.runFor(SECOND / 100);
        blockPeers(oldLeader);
        group.waitUntil("a peer leads", () -> peers.contains(group.findLeader()));
        group.scheduler.runFor(SECOND / 10);
    }

    private void blockPeers(int nodeIndex) {
        for (int peer : peers) {
            network.block(nodeIndex, peer);
            network.block(peer, nodeIndex);
        }
    }
}
