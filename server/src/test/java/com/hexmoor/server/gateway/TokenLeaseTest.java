package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createBalanceRead;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads with a minimum position on a gateway that is cut off from sequencers. */
class TokenLeaseTest {
    private static final Request READ = createBalanceRead(1, USD, 1);

    private final GatewayFixture fixture = GatewayFixture.startCluster(Map.of());
    private final Reply.CreatedToken token = fixture.createToken("bank", TokenRole.READ);
    private final FrameClient client = fixture.connectClient(1, token.secret());
    private final List<SimulatedMachine> sequencers = fixture.findMachines(Role.SEQUENCER);

    @BeforeEach
    void readOnce() {
        client.callGateway(READ, Reply.Balances.class);
    }

    @Test
    void followersRenewTheLeaseAndDeliverRevocations() {
        blockLinks(List.of(fixture.findLeader()));
        fixture.runForMillis(70_000);
        commitTransfer();
        client.callGateway(READ, Reply.Balances.class);

        revokeToken();
        fixture.runForMillis(1200);

        assertThat(client.goodbye.code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void leaseEndsAfterFiveSecondsIfTheLogGrows() {
        blockLinks(sequencers);
        revokeToken();
        fixture.runForMillis(5000);
        commitTransfer();

        assertThat(List.of(
                        READ,
                        new Request.ReadLog(1, 1),
                        new Request.ReadTotals(1, USD, ""),
                        new Request.ListAccounts(1, USD, 0, 1, ""),
                        new Request.LookupTransfer(1, USD, 0, 1, ""),
                        new Request.ReadStatement(1, USD, 1, 0, Long.MAX_VALUE, "", 1)))
                .allMatch(request -> client.getFailureCode(request) == ErrorCode.SEQUENCER_UNAVAILABLE);
    }

    @Test
    void readsNeedNoSequencerUntilTheLeaseEndsAndResumeWithOne() {
        blockLinks(sequencers);
        fixture.runForMillis(55_000);
        client.callGateway(READ, Reply.Balances.class);
        fixture.runForMillis(5000);
        assertThat(client.getFailureCode(READ)).isEqualTo(ErrorCode.SEQUENCER_UNAVAILABLE);

        sequencers.forEach(sequencer ->
                fixture.cluster.getNetwork().unblock(sequencer.getConfig().index(), getGatewayIndex()));
        fixture.runForMillis(10_000);

        client.callGateway(READ, Reply.Balances.class);
    }

    @Test
    void lookupDoesNotDenyAPrincipalThatTheCachedTableLacks() {
        FrameClient admin = fixture.connectClient(
                1, fixture.createToken("auditor", TokenRole.ADMIN).secret());
        // The gateway may need a sequencer to learn of this token.
        admin.waitUntil(() -> admin.welcome != null);
        blockLinks(sequencers);
        FrameClient member = fixture.connectClient(
                0, fixture.createToken("new-bank", TokenRole.TRANSFER).secret());
        assertThat(member.submitOperation(createTransfer(7, USD, 1, 2, 1)).code())
                .isNull();

        assertThat(admin.getFailureCode(new Request.LookupTransfer(1, USD, 0, 7, "new-bank")))
                .isEqualTo(ErrorCode.SEQUENCER_UNAVAILABLE);
        assertThat(fixture.admin.getFailureCode(new Request.LookupTransfer(1, USD, 0, 7, "absent-bank")))
                .isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void knownRevocationNeedsNoSequencer() {
        revokeToken();
        fixture.runForMillis(500);
        blockLinks(sequencers);

        FrameClient revoked = fixture.connectClient(1, token.secret());
        fixture.runForMillis(3000);

        assertThat(revoked.goodbye.code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    private void blockLinks(List<SimulatedMachine> machines) {
        machines.forEach(machine ->
                fixture.cluster.getNetwork().block(machine.getConfig().index(), getGatewayIndex()));
    }

    private int getGatewayIndex() {
        return fixture.getGateway(1).getSelf().index();
    }

    private void revokeToken() {
        fixture.admin.callGateway(new Request.RevokeToken(token.token().id()), Reply.Tokens.class);
    }

    private void commitTransfer() {
        assertThat(fixture.admin
                        .submitOperation(createTransfer(1, USD, 1, 2, 1))
                        .code())
                .isNull();
        fixture.runForMillis(200);
    }
}
