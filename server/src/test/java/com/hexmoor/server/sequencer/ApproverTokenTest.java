package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.sequencer.state.TestGateway.ADMIN_TOKEN_ID;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.ChunkTokens;
import com.hexmoor.server.sequencer.state.TestGateway;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** In this test, a member's token id is also its principal's number. */
class ApproverTokenTest {
    private static final long VALID = 2;
    private static final long REVOKED = 3;

    private final SequencerGroup group = new SequencerGroup(1, Map.of());

    @Test
    void leaderSequencesOnlyTheOperationsWhoseApproversAreAllValid() {
        changeTokens(new TokenCommand.Create("02", "valid", TokenRole.TRANSFER, Scope.UNRESTRICTED));
        changeTokens(new TokenCommand.Create("03", "revoked", TokenRole.TRANSFER, Scope.UNRESTRICTED));
        changeTokens(new TokenCommand.Revoke(REVOKED));
        TestGateway gateway = group.gateways.get(1);
        gateway.expectsRemoval = true;

        group.runOnGateway(
                1, _ -> appendChunk(gateway, new long[][] {{REVOKED}, {VALID}, {VALID, REVOKED}, {}, {VALID}}));
        group.waitUntil("the rest of the chunk is placed", () -> !gateway.placements.isEmpty());
        group.scheduler.runFor(SECOND);

        assertThat(gateway.removals).containsExactly(new TestGateway.Removal(1, false));
        assertThat(group.publishedLog.batches.values().stream()
                        .flatMap(batch -> batch.chunks().stream())
                        .filter(chunk -> chunk.session() == gateway.session)
                        .flatMap(chunk -> describeRecords(chunk).stream()))
                .containsExactly("1 [2]", "3 []", "4 [2]");
    }

    @Test
    void remainingOperationsKeepTheirApprovers() {
        var tokens = new ChunkTokens();
        for (long approver : new long[] {REVOKED, VALID, 4}) {
            tokens.addOperation(ADMIN_TOKEN_ID);
            tokens.addApprover(approver);
        }
        ChunkTokens remaining = tokens.copyWithout(tokens.findOperations(Set.of(REVOKED)));
        assertThat(remaining.getTokenIds()).containsExactly(ADMIN_TOKEN_ID, VALID, 4);
        assertThat(remaining.findOperations(Set.of(4L)).stream()).containsExactly(1);
    }

    /** Each transfer's id is its index in approversByTransfer. */
    private static void appendChunk(TestGateway gateway, long[][] approversByTransfer) {
        var tokens = new ChunkTokens();
        var records = new ByteWriter();
        for (int index = 0; index < approversByTransfer.length; index++) {
            tokens.addOperation(ADMIN_TOKEN_ID);
            Arrays.stream(approversByTransfer[index]).forEach(tokens::addApprover);
            Operation transfer =
                    new Operation().resetTransfer(0, index).addLeg(USD, 1, -5).addLeg(USD, 2, 5);
            var payload = new ByteWriter();
            RecordPayload.encode(TokenTable.ADMIN_PRINCIPAL, approversByTransfer[index], transfer, payload);
            records.writeSizedBytes(payload.toByteArray());
        }
        gateway.client.appendChunk(tokens, records.getArray(), 0, records.getLength());
    }

    private static List<String> describeRecords(Batch.Chunk chunk) {
        var descriptions = new ArrayList<String>();
        var operation = new Operation();
        ByteReader in = new ByteReader().wrap(chunk.bytes(), chunk.offset(), chunk.length());
        while (in.hasRemaining()) {
            long[] approvers = RecordPayload.decodeApprovers(in.readSection(), operation);
            descriptions.add(operation.idLow + " " + Arrays.toString(approvers));
        }
        return descriptions;
    }

    private void changeTokens(TokenCommand command) {
        group.runOnGateway(
                0,
                gateway -> gateway.client.changeTokens(
                        ADMIN_TOKEN_ID, command, refusal -> assertThat(refusal).isNull()));
        group.scheduler.runFor(SECOND / 2);
    }
}
