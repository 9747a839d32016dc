package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.sequencer.state.TestGateway.ADMIN_TOKEN_ID;
import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.sequencer.state.TestGateway;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The scripted gateways neither refuse nor revoke an expired token, so only the leader does. */
class ExpiredTokenTest {
    private static final long EXPIRING_TOKEN_ID = 2;

    private final SequencerGroup group = new SequencerGroup(1, Map.of());
    private final TestGateway gateway = group.gateways.getFirst();
    private final long expiresAtMillis = SimulatedProcess.getTrueEpochMillis(group.scheduler) + 1000;

    @BeforeEach
    void createToken() {
        gateway.expectsRemoval = true;
        assertThat(changeTokens(
                        ADMIN_TOKEN_ID,
                        new TokenCommand.Create("02", "member", TokenRole.ADMIN, Scope.UNRESTRICTED, expiresAtMillis)))
                .isNull();
    }

    @Test
    void batchHasTheTokensOperationsOnlyBeforeItsExpiry() {
        runUntilExpiry(-20);
        for (int step = 0; step < 160; step++) {
            group.runOnGateway(0, _ -> gateway.appendTransfers(USD, List.of(EXPIRING_TOKEN_ID, ADMIN_TOKEN_ID)));
            group.runOnGateway(1, other -> other.appendTransfers(USD, 1));
            group.scheduler.runFor(MILLISECOND / 4);
        }
        group.waitUntilPlaced();
        group.scheduler.runFor(SECOND);

        var operationCounts = new ArrayList<Integer>();
        for (Batch batch : group.publishedLog.batches.values()) {
            for (Batch.Chunk chunk : batch.chunks()) {
                if (chunk.session() == gateway.session) {
                    assertThat(chunk.operationCount()).isEqualTo(batch.timeMillis() < expiresAtMillis ? 2 : 1);
                    operationCounts.add(chunk.operationCount());
                }
            }
        }
        assertThat(operationCounts).hasSize(160).contains(1, 2);
    }

    @Test
    void idleLogRefusesTheTokensFirstOperationAfterItsExpiry() {
        runUntilExpiry(500);
        group.runOnGateway(0, _ -> gateway.appendTransfers(USD, List.of(EXPIRING_TOKEN_ID)));
        group.scheduler.runFor(SECOND / 10);

        assertThat(gateway.placements).isEmpty();
        assertThat(gateway.removals).containsExactly(new TestGateway.Removal(1, false));
    }

    @Test
    void expiredTokenCanOnlyRevokeItself() {
        runUntilExpiry(10);
        var creation = new TokenCommand.Create("03", "other", TokenRole.READ, Scope.UNRESTRICTED);

        assertThat(changeTokens(EXPIRING_TOKEN_ID, creation))
                .isEqualTo(new Reply.Failure(ErrorCode.UNAUTHENTICATED, "the token has expired"));
        assertThat(changeTokens(EXPIRING_TOKEN_ID, new TokenCommand.Revoke(EXPIRING_TOKEN_ID)))
                .isNull();
    }

    private void runUntilExpiry(long offsetMillis) {
        group.scheduler.runFor(
                (expiresAtMillis + offsetMillis - SimulatedProcess.getTrueEpochMillis(group.scheduler)) * MILLISECOND);
    }

    private Reply.@Nullable Failure changeTokens(long callerTokenId, TokenCommand command) {
        var refusals = new ArrayList<Reply.@Nullable Failure>();
        group.runOnGateway(0, _ -> gateway.client.changeTokens(callerTokenId, command, refusals::add));
        group.waitUntil("the command is answered", () -> !refusals.isEmpty());
        return refusals.getFirst();
    }
}
