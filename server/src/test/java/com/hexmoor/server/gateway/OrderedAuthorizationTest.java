package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.Role;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules for tokens that only the leader can enforce, because a gateway's table may be outdated. */
class OrderedAuthorizationTest {
    private static final int TIMEOUT_MILLIS = FrameClient.TIMEOUT_MILLIS;

    private final GatewayFixture fixture = GatewayFixture.startCluster(Map.of());

    @Test
    void onlyOneOfTwoAdminsRevokesTheOther() {
        Reply.CreatedToken token = fixture.createToken("second", TokenRole.ADMIN);
        checkOneRevocationSucceeds(token, token.token().id(), "1");
    }

    @Test
    void onlyOneOfTwoAdminsRevokesItself() {
        Reply.CreatedToken token = fixture.createToken("second", TokenRole.ADMIN);
        checkOneRevocationSucceeds(token, "1", token.token().id());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gatewayThatMissedRevocationSequencesOnlyOtherTokensWrites(boolean sharesChunk) {
        Reply.CreatedToken token = fixture.createToken("member", TokenRole.TRANSFER);
        FrameClient member = fixture.connectClient(1, token.secret());
        FrameClient other = fixture.connectClient(1, GatewayFixture.ADMIN_SECRET);
        member.waitUntil(() -> member.welcome != null && other.welcome != null);
        int gateway = fixture.getGateway(1).getSelf().index();
        fixture.findMachines(Role.SEQUENCER)
                .forEach(sequencer ->
                        fixture.cluster.getNetwork().block(sequencer.getConfig().index(), gateway));
        fixture.admin.callGateway(new Request.RevokeToken(token.token().id()), Reply.Tokens.class);

        for (int id = 1; id <= 10; id++) {
            member.sendOperations(TIMEOUT_MILLIS, Operations.createTransfer(id, USD, 1, 2, 1));
            fixture.runForMillis(sharesChunk ? 0 : 5);
            // Every second one is rejected, so an outcome at a wrong offset shows.
            other.sendOperations(TIMEOUT_MILLIS, Operations.createTransfer(id, USD, 3, 4, id % 2 == 0 ? 1 : 5000));
            fixture.runForMillis(sharesChunk ? 0 : 5);
        }
        fixture.runForMillis(50);
        fixture.cluster.getNetwork().heal();
        other.waitForAllResults();

        List<FrameClient.Result> results =
                LongStream.range(0, 10).mapToObj(other::waitForResult).toList();
        assertThat(results).extracting(FrameClient.Result::code).containsOnlyNulls();
        assertThat(results).extracting(FrameClient.Result::position).isSorted();
        for (int index = 0; index < results.size(); index++) {
            assertThat(results.get(index).outcome() == Outcome.COMMITTED).isEqualTo(index % 2 == 1);
        }
        assertThat(other.callGateway(Operations.createBalanceRead(Request.LATEST, USD, 1, 3), Reply.Balances.class)
                        .accounts())
                .extracting(AccountRecord::balance)
                .containsExactly(GatewayFixture.OPENING_BALANCE, GatewayFixture.OPENING_BALANCE - 5);
    }

    @Test
    void fullTableRefusesCreationUntilTokensAreRevoked() {
        List<ScopeRange> scope = LongStream.range(0, FrameLimits.MAX_SCOPE_RANGES)
                .mapToObj(index -> new ScopeRange(USD, (1L << 62) + 2 * index, (1L << 62) + 2 * index))
                .toList();
        var creation = new Request.CreateToken("member", TokenRole.READ, scope);
        var ids = new ArrayDeque<String>();
        while (ids.size() < 1000
                && fixture.admin.callGateway(creation, Reply.class) instanceof Reply.CreatedToken created) {
            ids.add(created.token().id());
        }
        assertThat(fixture.admin.callGateway(creation, Reply.Failure.class).message())
                .contains("above the limit");

        for (int rotation = 0; rotation < 100; rotation++) {
            fixture.admin.callGateway(new Request.RevokeToken(ids.removeFirst()), Reply.Tokens.class);
            ids.add(fixture.admin
                    .callGateway(creation, Reply.CreatedToken.class)
                    .token()
                    .id());
        }
    }

    private void checkOneRevocationSucceeds(Reply.CreatedToken token, String firstTarget, String secondTarget) {
        FrameClient second = fixture.connectClient(1, token.secret());
        second.waitUntil(() -> second.welcome != null);
        fixture.findMachines(Role.SEQUENCER).forEach(machine -> machine.setTaskDelayNanos(20 * MILLISECOND));
        fixture.admin.sendRequest(TIMEOUT_MILLIS, new Request.RevokeToken(firstTarget));
        second.sendRequest(TIMEOUT_MILLIS, new Request.RevokeToken(secondTarget));
        fixture.runForMillis(2000);

        List<FrameClient> clients = Stream.of(GatewayFixture.ADMIN_SECRET, token.secret())
                .map(secret -> fixture.connectClient(0, secret))
                .toList();
        fixture.runForMillis(1000);
        assertThat(clients).filteredOn(client -> client.welcome != null).hasSize(1);
    }
}
