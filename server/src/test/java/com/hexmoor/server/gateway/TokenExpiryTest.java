package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.USD;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.Terms;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TokenExpiryTest {
    private static final long LIFETIME_MILLIS = 3000;

    private final GatewayFixture fixture = GatewayFixture.startCluster(Map.of());
    private final long expiresAtMillis = fixture.getGateway(0).getEpochMillis() + LIFETIME_MILLIS;
    private final Reply.CreatedToken token = fixture.admin.callGateway(
            new Request.CreateToken("member", TokenRole.ADMIN, List.of(), expiresAtMillis), Reply.CreatedToken.class);
    private final FrameClient member = fixture.connectClient(1, token.secret());

    @Test
    void tokenAndItsApprovalsEndAtTheExpiry() {
        var terms = new Terms(
                "admin", false, 0, 2, Long.MAX_VALUE / 2, List.of(new Terms.NetAmount(USD, 1, -5)), List.of());
        Operation approved = Operations.createTransfer(2, USD, 1, 2, 5);
        approved.expiresAtMicros = terms.expiresAtMicros();
        approved.approvals[approved.approvalCount++] = member.callGateway(
                        new Request.CreateApproval(terms), Reply.Approval.class)
                .approval()
                .getBytes(StandardCharsets.UTF_8);
        runUntilExpiry(-100);
        assertThat(member.submitOperation(Operations.createTransfer(1, USD, 1, 2, 5))
                        .outcome())
                .isEqualTo(Outcome.COMMITTED);
        assertThat(listTokens()).contains(token.token());
        assertThat(token.token().expiresAtMillis()).isEqualTo(expiresAtMillis);

        runUntilExpiry(0);
        assertThat(fixture.admin.submitOperation(approved).message()).contains("has expired");
        assertThat(member.waitForGoodbye().message()).isEqualTo("the token has expired");
        assertThat(fixture.connectClient(0, token.secret()).waitForGoodbye().code())
                .isEqualTo(ErrorCode.UNAUTHENTICATED);
        fixture.runForMillis(1500);
        assertThat(listTokens()).doesNotContain(token.token());
    }

    @Test
    void tokenEndsWithoutASequencer() {
        member.waitUntil(() -> member.welcome != null);
        fixture.findMachines(Role.SEQUENCER).forEach(SimulatedMachine::crash);
        assertThat(member.waitForGoodbye().code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(fixture.getGateway(1).getEpochMillis()).isBetween(expiresAtMillis, expiresAtMillis + 5);
    }

    @Test
    void slowClockDoesNotExtendAToken() {
        fixture.findMachines(Role.GATEWAY).forEach(gateway -> gateway.setClockOffsetMillis(-3_600_000));
        assertThat(member.waitForGoodbye().code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(fixture.findLeader().getRunningProcess().getEpochMillis())
                .isBetween(expiresAtMillis, expiresAtMillis + 5);
    }

    @Test
    void fastClockDoesNotRevokeAToken() {
        fixture.findMachines(Role.GATEWAY).get(1).setClockOffsetMillis(3_600_000);
        runUntilExpiry(-500);
        assertThat(listTokens()).contains(token.token());
    }

    @Test
    void expiringAdminCannotBeTheLastOne() {
        assertThat(member.callGateway(new Request.RevokeToken("1"), Reply.Failure.class)
                        .message())
                .contains("without an expiry");
    }

    @Test
    void pastExpiryIsInvalid() {
        assertThat(fixture.admin
                        .callGateway(
                                new Request.CreateToken("member", TokenRole.READ, List.of(), 1), Reply.Failure.class)
                        .message())
                .contains("in the past");
    }

    private void runUntilExpiry(long offsetMillis) {
        fixture.runForMillis(
                expiresAtMillis + offsetMillis - fixture.getGateway(0).getEpochMillis());
    }

    private List<Reply.TokenInfo> listTokens() {
        return fixture.admin
                .callGateway(new Request.ListTokens(), Reply.Tokens.class)
                .tokens();
    }
}
