package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.IdStatus;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.RetryProtocol;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.ScriptedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayFenceTest {
    @Test
    void refusedIdFencesOnlyTheOperationsWhoseResultsCouldDependOnIt() {
        var fixture = GatewayFixture.startWithScriptedRelays(Map.of());
        FrameClient client = fixture.openLink(0);
        client.sendFrame(new Hello(Hello.VERSION, GatewayFixture.ADMIN_SECRET, true)::encode);
        Operation funding = createTransfer(5, USD, 1, 2, 1);
        int replica = fixture.cluster.getConfig().findReplicas(USD).getFirst().index();
        fixture.cluster
                .getMachine(replica)
                .start(_ ->
                        new ScriptedNode((link, request) -> answerLookup(link, request, RetryProtocol.ARCHIVED_ID)));
        var load = new ClusterHealth.Load(0, 0, Long.MAX_VALUE, new IdStatus(0, true, false), false);
        var health = new ClusterHealth.Ledger(true, 0, false, List.of(), List.of(replica), load);
        fixture.relays.forEach(relay -> relay.healthOverrides.put(USD, health));
        fixture.runForMillis(200);
        assertThat(client.submitOperation(funding).code()).isEqualTo(ErrorCode.OVERLOADED);
        fixture.relays.forEach(relay -> relay.healthOverrides.clear());
        fixture.runForMillis(200);

        Operation spending = createTransfer(11, USD, 2, 3, 1);
        assertThat(client.submitOperations(
                        spending,
                        createTransfer(12, USD, 3, 4, 1),
                        createTransfer(13, EUR, 6, 7, 1).addCondition(USD, 1, 0, 1),
                        createTransfer(14, EUR, 7, 8, 1),
                        createTransfer(5, USD, 20, 21, 1),
                        Operations.createOpening(USD, 4, 0)))
                .allMatch(result -> result.code() == ErrorCode.OVERLOADED);
        assertThat(client.submitOperations(createTransfer(15, USD, 8, 9, 1), createTransfer(16, EUR, 1, 2, 1)))
                .allMatch(result -> result.code() == null);

        client.sendFrame(out -> out.writeByte(FrameType.RESUME));
        assertThat(client.submitOperations(funding, spending)).allMatch(result -> result.code() == null);
    }

    @Test
    void unfinishedLookupsCauseNoRefusalWhileTheArchiveAnswers() {
        assertThat(submitWithUnfinishedLookup(0)).isNull();
    }

    @Test
    void possibleRetryIsNotSequencedOnABackloggedLedger() {
        assertThat(submitWithUnfinishedLookup(15)).isEqualTo(ErrorCode.OVERLOADED);
    }

    /** Returns the transfer's error, or null. Its connection counts as resending. */
    private static ErrorCode submitWithUnfinishedLookup(int backlogMillis) {
        var fixture = GatewayFixture.startWithScriptedRelays(Map.of("gateway_lookup_retries", "0"));
        int replica = fixture.cluster.getConfig().findReplicas(USD).getFirst().index();
        fixture.cluster
                .getMachine(replica)
                .start(_ -> new ScriptedNode((link, request) -> answerLookup(link, request, RetryProtocol.BUSY)));
        var load = new ClusterHealth.Load(backlogMillis, 0, Long.MAX_VALUE);
        var health = new ClusterHealth.Ledger(true, 0, false, List.of(), List.of(replica), load);
        fixture.relays.forEach(relay -> relay.healthOverrides.put(USD, health));
        fixture.runForMillis(200);

        ErrorCode code =
                fixture.admin.submitOperation(createTransfer(5, USD, 1, 2, 1)).code();
        assertThat(fixture.getGateway(0).sumMetric("hexmoor_gateway_id_lookups_total"))
                .isOne();
        return code;
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 60"})
    void connectionLimitFencesEveryLedger(boolean hasSaturatedAccount, int lagMillis) {
        var fixture = GatewayFixture.startWithScriptedRelays(Map.of("gateway_max_operations_in_flight", "2"));
        FrameClient client = fixture.openLink(0);
        client.sendFrame(new Hello(Hello.VERSION, GatewayFixture.ADMIN_SECRET, true)::encode);
        List<Long> saturatedAccounts = hasSaturatedAccount ? List.of(7L) : List.of();
        var health = new ClusterHealth.Ledger(true, lagMillis, false, saturatedAccounts, List.of(8));
        fixture.relays.forEach(relay -> relay.healthOverrides.put(EUR, health));
        fixture.runForMillis(3000);

        long number = client.sendOperations(
                FrameClient.TIMEOUT_MILLIS, createTransfer(1, EUR, 1, 2, 1), createTransfer(2, EUR, 1, 2, 1));
        client.waitUntil(() -> client.results.containsKey(number));

        for (int ledger : List.of(EUR, USD)) {
            assertThat(client.submitOperation(createTransfer(3, ledger, 1, 2, 1))
                            .code())
                    .isEqualTo(ErrorCode.OVERLOADED);
        }
    }

    private static void answerLookup(Link link, ByteReader request, int status) {
        if (MessageType.read(request) == MessageType.FIND_ORIGINALS && request.readVarint() == USD) {
            var reply = MessageType.ORIGINALS.startMessage().writeVarint(request.readVarint());
            link.send(reply.writeBoolean(true).writeVarint(0).writeByte(status));
        }
    }
}
