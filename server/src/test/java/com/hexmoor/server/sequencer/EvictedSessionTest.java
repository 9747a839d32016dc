package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.SubmittedChunk;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.schema.GatewayHello;
import com.hexmoor.server.sequencer.state.TestGateway;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway resends a chunk whose token has been revoked while the gateway was cut off. */
class EvictedSessionTest {
    private static final long MEMBER_TOKEN_ID = 2;
    private static final int MAX_SESSION_COUNT = 4096;

    private final SequencerGroup group = new SequencerGroup(1, Map.of());
    private final SimulatedNetwork network = group.cluster.getNetwork();
    private final int leader = group.findLeader();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusalIsFinalOnlyIfTheChunkCannotBeInTheLog(boolean isSequencedAndEvicted) {
        int address = group.cluster.getConfig().getNode("gateway-1").index();
        TestGateway gateway = group.gateways.get(1);
        gateway.expectsRemoval = true;
        changeTokens(new TokenCommand.Create("01", "member", TokenRole.TRANSFER, Scope.UNRESTRICTED));
        network.block(leader, address);
        if (!isSequencedAndEvicted) {
            network.block(address, leader);
        }
        group.runOnGateway(1, _ -> gateway.appendTransfers(USD, List.of(MEMBER_TOKEN_ID)));
        group.scheduler.runFor(SECOND / 10);
        commitSessions(isSequencedAndEvicted ? MAX_SESSION_COUNT : 10, gateway.chunks.getFirst());
        changeTokens(new TokenCommand.Revoke(MEMBER_TOKEN_ID));

        network.resetLinks(address, 1);
        network.heal();

        group.waitUntil("the leader refuses the chunk", () -> !gateway.removals.isEmpty());
        assertThat(gateway.removals).containsExactly(new TestGateway.Removal(1, isSequencedAndEvicted));
        assertThat(group.publishedLog.batches.values().stream()
                        .flatMap(batch -> batch.chunks().stream())
                        .anyMatch(chunk -> chunk.session() == gateway.session))
                .isEqualTo(isSequencedAndEvicted);
    }

    private void changeTokens(TokenCommand command) {
        group.runOnGateway(
                0,
                gateway -> gateway.client.changeTokens(
                        TestGateway.ADMIN_TOKEN_ID,
                        command,
                        refusal -> assertThat(refusal).isNull()));
        group.scheduler.runFor(SECOND / 2);
    }

    /** Commits one chunk with record for each of sessionCount new sessions. */
    private void commitSessions(int sessionCount, byte[] record) {
        Link link = group.cluster
                .getMachine(group.cluster.getConfig().getNode("gateway-0").index())
                .getRunningProcess()
                .connect(leader);
        link.send(SchemaMessages.encodeMessage(
                GatewayHello.newBuilder().setSession(-1).build()));
        for (long session = 1; session <= sessionCount; session++) {
            var message = MessageType.APPEND_CHUNK.startMessage();
            var chunk = new Batch.Chunk(session, 1, 1, record, 0, record.length);
            new SubmittedChunk(1, 0, BitSet.valueOf(new long[] {1 << USD}), new BitSet(), new long[0], chunk)
                    .encode(message);
            link.send(message);
        }
        group.scheduler.runFor(SECOND / 2);
    }
}
