package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.NO_LEADER;
import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.Ancestors;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.sequencer.state.TestGateway;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Elections, the restart rule, reads and tokens. All durations are on the simulated clock. */
class SequencerFailoverTest {
    private static final Map<String, String> TRUST_ALL =
            Map.of("trusted_sequencers", "sequencer-0, sequencer-1,sequencer-2");
    private static final String COMMIT_INDEX = "hexmoor_raft_commit_index";
    private static final String LAST_INDEX = "hexmoor_raft_last_index";

    private SequencerGroup group = new SequencerGroup(1, Map.of());

    @Test
    void replacesKilledLeaderWithoutWaitingForTimeout() {
        assertThat(measureLongestFailover(SimulatedMachine::crash)).isLessThan(150 * MILLISECOND);
    }

    @Test
    void replacesPausedLeaderWithinGoal() {
        assertThat(measureLongestFailover(SimulatedMachine::pause)).isLessThan(300 * MILLISECOND);
    }

    @Test
    void transfersLeadershipOnShutDown() {
        assertThat(measureLongestFailover(SimulatedMachine::shutDown)).isLessThan(100 * MILLISECOND);
    }

    @Test
    void commitsOnMachinesSlowerThanInitialTimeout() {
        commitOnSlowMachines();
    }

    private void commitOnSlowMachines() {
        group.cluster.getNetwork().setMeanLatencyNanos(100 * MILLISECOND);
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.getMachine(sequencer).setTaskDelayNanos(200 * MILLISECOND);
        }
        group.getMachine(group.findLeader()).crash();
        group.commitChunks(USD, 20);
        assertThat(group.gateways.getFirst().placements).hasSize(20);
    }

    /** An election takes a second here, in which the timeout must not shrink by as much as each term adds. */
    @Test
    void timeoutGrowsDuringSlowElections() {
        for (long seed = 0; seed < 10; seed++) {
            group = new SequencerGroup(seed, Map.of());
            commitOnSlowMachines();
            assertThat(group.scheduler.getNowNanos()).as("seed=%d", seed).isLessThan(80 * SECOND);
        }
    }

    @Test
    void keepsLeaderWhenIsolatedFollowerReturns() {
        int leader = group.findLeader();
        double term = group.readMetric(leader, "hexmoor_raft_term");
        group.cluster.getNetwork().isolate((leader + 1) % 3);
        group.scheduler.runFor(10 * SECOND);
        group.cluster.getNetwork().heal();
        group.waitUntilReady();
        assertThat(group.readMetric(leader, "hexmoor_raft_term")).isEqualTo(term);
    }

    @Test
    void emptyDiskDoesNotElectOutdatedFollower() {
        int leader = emptyDiskThatHoldsOnlyOtherCopy();
        group.scheduler.runFor(10 * SECOND);
        assertThat(group.findLeader()).isEqualTo(NO_LEADER);
        assertThat(group.getStatus((leader + 1) % 3).problems())
                .anyMatch(problem -> problem.contains("until it hears from sequencer-" + leader));

        group.cluster.getNetwork().heal();
        group.getMachine(leader).resume();
        group.commitChunks(USD, 1);
        group.checkAcknowledgements();
    }

    @Test
    void emptyDiskIsTrustedOnlyAfterCatchingUp() {
        group.commitChunks(USD, 50);
        int leader = group.findLeader();
        int follower = (leader + 1) % 3;
        group.getMachine(follower).crash();
        group.getMachine(follower).setDisk(new SimulatedDisk(group.scheduler.getRandom()));
        group.start(follower);
        group.waitUntil("the follower is trusted", () -> group.readMetric(follower, "hexmoor_raft_trusted") == 1);
        assertThat(group.readMetric(follower, LAST_INDEX)).isEqualTo(group.readMetric(leader, LAST_INDEX));
    }

    @Test
    void commitsEntriesOfEarlierTermOnlyWithOneOfItsOwn() {
        int leader = group.findLeader();
        group.getMachine((leader + 1) % 3).crash();
        group.cluster.getNetwork().block(leader, (leader + 2) % 3);
        for (int index = 0; index < 30; index++) {
            group.runOnGateway(0, gateway -> gateway.appendTransfers(USD, 50));
            group.scheduler.runFor(12 * MILLISECOND);
        }
        group.waitUntil("the leader steps down", () -> !group.getStatus(leader).leader());
        // The blocked appends must be lost, not delivered late.
        group.scheduler.runFor(20 * SECOND);
        double oldCommitIndex = group.readMetric(leader, COMMIT_INDEX);
        double oldLastIndex = group.readMetric(leader, LAST_INDEX);
        assertThat(oldLastIndex).isGreaterThan(oldCommitIndex + 30);

        group.cluster.getNetwork().heal();
        group.waitUntil("the commit index advances", () -> group.readMetric(leader, COMMIT_INDEX) > oldCommitIndex);
        assertThat(group.readMetric(leader, COMMIT_INDEX)).isGreaterThan(oldLastIndex);
    }

    @Test
    void overrideDoesNotTrustEmptyDisk() {
        group = new SequencerGroup(1, TRUST_ALL);
        int leader = emptyDiskThatHoldsOnlyOtherCopy();
        group.scheduler.runFor(10 * SECOND);
        assertThat(group.getStatus((leader + 1) % 3).leader()).isFalse();
        assertThat(group.getStatus((leader + 2) % 3).leader()).isFalse();

        group.getMachine(leader).resume();
        group.checkAcknowledgements();
    }

    @Test
    void overrideElectsWithoutThirdSequencer() {
        group = new SequencerGroup(1, TRUST_ALL);
        group.commitChunks(USD, 3);
        int leader = replaceDiskThatHoldsOnlyOtherCopy(SimulatedDisk::copy);
        group.waitUntil("a leader is elected", () -> group.findLeader() != NO_LEADER);
        assertThat(group.findLeader()).isNotEqualTo(leader);
        // This is the loss that the rule prevents.
        assertThat(group.getStatus(group.findLeader()).position())
                .isLessThan(group.gateways.getFirst().getLastPlacedPosition());
        // Either remaining sequencer may win; only the restarted one uses the override.
        assertThat(group.getStatus((leader + 1) % 3).problems())
                .anyMatch(problem -> problem.contains("trusted_sequencers"));
    }

    @Test
    void restartedFollowerDoesNotCountTowardCommitWhileOtherIsDown() {
        int leader = group.findLeader();
        group.getMachine((leader + 1) % 3).crash();
        group.getMachine((leader + 2) % 3).crash();
        group.start((leader + 2) % 3);
        group.runOnGateway(0, gateway -> gateway.appendTransfers(USD, 1));
        group.scheduler.runFor(10 * SECOND);
        assertThat(group.gateways.getFirst().placements).isEmpty();
        assertThat(group.gateways.getFirst().client.isAcceptingChunks()).isFalse();

        group.start((leader + 1) % 3);
        group.checkAcknowledgements();
    }

    @Test
    void deposedLeaderAnswersNoRead() {
        int leader = group.findLeader();
        int staleGateway = 7;
        for (int other = 1; other < 3; other++) {
            group.cluster.getNetwork().block(leader, (leader + other) % 3);
            group.cluster.getNetwork().block((leader + other) % 3, leader);
            group.cluster.getNetwork().block((leader + other) % 3, staleGateway);
        }
        group.commitChunks(USD, 1);
        assertThat(group.getStatus(leader).leader()).isTrue();

        var positions = new ArrayList<Long>();
        group.runOnGateway(1, gateway -> gateway.client.requestReadPosition(positions::add));
        group.waitUntil("the read ends", () -> !positions.isEmpty());
        assertThat(positions).containsExactly(SequencerClient.NO_POSITION);
        assertThat(group.getStatus(leader).leader()).isFalse();
    }

    @Test
    void discardsOnlyChunksThatWereNeverSent() {
        group.commitChunks(USD, 2);
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.getMachine(sequencer).crash();
        }
        group.scheduler.runFor(SECOND);
        group.runOnGateway(0, gateway -> gateway.appendTransfers(USD, 3));
        group.scheduler.runFor(SECOND);
        TestGateway gateway = group.gateways.getFirst();
        assertThat(gateway.client.getLastSentSequenceNumber()).isEqualTo(2);
        assertThat(gateway.client.getUnplacedBytes()).isEqualTo(gateway.chunks.removeLast().length);

        gateway.client.discardUnsentChunks();
        assertThat(gateway.client.getUnplacedBytes()).isZero();
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.start(sequencer);
        }
        group.commitChunks(USD, 1);
        group.checkAcknowledgements();
    }

    @Test
    void replicatesTokensAcrossFailover() {
        var scope = new Scope(List.of(new ScopeRange(USD, 10, 20)));
        group.runOnGateway(
                0,
                gateway -> Stream.of(
                                new TokenCommand.Create("01", "desk", TokenRole.TRANSFER, scope),
                                new TokenCommand.Create("02", "desk", TokenRole.ADMIN, Scope.UNRESTRICTED),
                                new TokenCommand.Revoke(1))
                        .forEach(command -> gateway.client.changeTokens(
                                1, command, refusal -> assertThat(refusal).isNull())));
        int leader = group.findLeader();
        group.scheduler.runFor(MILLISECOND);
        group.getMachine(leader).crash();
        group.start(leader);
        group.waitUntil(
                "the second admin token exists",
                () -> group.gateways.getFirst().client.getTokenTable().isValid(3));
        for (int index = 0; index < 30; index++) {
            group.runOnGateway(0, gateway -> gateway.appendTransfers(USD, Collections.nCopies(5, 3L)));
            group.waitUntilPlaced();
        }
        group.waitUntilReady();
        // The next leader must not restore the revoked token of the configuration.
        group.getMachine(group.findLeader()).crash();
        group.checkAcknowledgements();

        TokenTable table =
                Objects.requireNonNull(group.gateways.getLast().client.getTokenTable());
        assertThat(table.findById(2))
                .isEqualTo(new Token(
                        2, "01", "desk", 2, TokenRole.TRANSFER, scope, false, Token.NO_EXPIRY, Ancestors.NONE));
        assertThat(table.getTokens()).hasSize(3);
        assertThat(table.findById(3).principalNumber()).isEqualTo(2);
        assertThat(table.findPrincipalName(2)).isEqualTo("desk");
        assertThat(table.findValidToken(SequencerGroup.ADMIN_HASH)).isNull();
    }

    /** Commits on the leader and the next node only, pauses the leader, empties that node, and returns the leader. */
    private int emptyDiskThatHoldsOnlyOtherCopy() {
        return replaceDiskThatHoldsOnlyOtherCopy(_ -> new SimulatedDisk(group.scheduler.getRandom()));
    }

    /** createDisk receives the disk as it is before the last commits. */
    private int replaceDiskThatHoldsOnlyOtherCopy(UnaryOperator<SimulatedDisk> createDisk) {
        int leader = group.findLeader();
        int holder = (leader + 1) % 3;
        SimulatedDisk replacement = createDisk.apply(group.getMachine(holder).getDisk());
        group.cluster.getNetwork().block(leader, (leader + 2) % 3);
        group.commitChunks(USD, 3);
        group.getMachine(leader).pause();
        group.getMachine(holder).crash();
        group.getMachine(holder).setDisk(replacement);
        group.start(holder);
        return leader;
    }

    private long measureLongestFailover(Consumer<SimulatedMachine> fault) {
        long longestNanos = 0;
        for (int seed = 0; seed < 20; seed++) {
            group = new SequencerGroup(seed, Map.of());
            group.scheduler.runFor(5 * SECOND);
            group.commitChunks(USD, 3);
            long startNanos = group.scheduler.getNowNanos();
            fault.accept(group.getMachine(group.findLeader()));
            group.commitChunks(USD, 1);
            longestNanos = Math.max(longestNanos, group.scheduler.getNowNanos() - startNanos);
            group.checkAcknowledgements();
        }
        return longestNanos;
    }
}
