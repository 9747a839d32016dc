package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createBalanceRead;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BalanceReadsTest {
    private final GatewayFixture fixture =
            GatewayFixture.startWithScriptedRelays(Map.of("gateway_max_balance_items", "1000"));
    private final FrameClient client = fixture.admin;

    @Test
    void latestReadAsksForThePositionOfAnAcknowledgedTransfer() {
        FrameClient other = fixture.connectClient(1, GatewayFixture.ADMIN_SECRET);
        long position = other.submitOperation(createTransfer(1, USD, 1, 2, 1)).position();

        client.sendRequest(FrameClient.TIMEOUT_MILLIS, createBalanceRead(Request.LATEST, USD, 1));

        assertThat(waitForRead(0).minPosition()).isEqualTo(position);
    }

    @Test
    void itemsAtDifferentPositionsAreNeverCombined() {
        long requestId = client.sendRequest(FrameClient.TIMEOUT_MILLIS, createBalanceRead(0, USD, 1, 2));
        ScriptedRelay.BalanceRead torn = waitForRead(0);
        torn.sendItem(0, 5, Operation.STATE_OPEN, 100);
        torn.sendItem(1, 6, Operation.STATE_OPEN, 200);
        waitForRead(1).sendItem(0, 6, ResultStream.STATE_RETRY, 0);
        ScriptedRelay.BalanceRead whole = waitForRead(2);
        whole.sendItem(1, 7, AccountRecord.STATE_NOT_FOUND, 0);
        whole.sendItem(0, 7, Operation.STATE_FROZEN, 101);

        assertThat(client.waitForReply(requestId))
                .isEqualTo(new Reply.Balances(
                        7,
                        List.of(
                                new AccountRecord(1, 101, 0, Operation.STATE_FROZEN),
                                new AccountRecord(2, 0, 0, AccountRecord.STATE_NOT_FOUND))));
    }

    @Test
    void silentRelayIsHedgedAndThenAvoided() {
        long requestId = client.sendRequest(FrameClient.TIMEOUT_MILLIS, createBalanceRead(0, USD, 1));
        waitForRead(0);
        long startNanos = fixture.scheduler.getNowNanos();
        waitForRead(1).sendItem(0, 3, Operation.STATE_OPEN, 100);

        assertThat(client.waitForReply(requestId)).isInstanceOf(Reply.Balances.class);
        assertThat(fixture.scheduler.getNowNanos() - startNanos).isLessThan(25 * Scheduler.MILLISECOND);
        client.sendRequest(FrameClient.TIMEOUT_MILLIS, createBalanceRead(0, USD, 1));
        waitForRead(1);
        assertThat(fixture.relays.getFirst().balanceReads).isEmpty();
    }

    @Test
    void onlyALatestReadNeedsTheSequencer() {
        long position = client.submitOperation(createTransfer(1, USD, 1, 2, 1)).position();
        assertThat(client.getFailureCode(createBalanceRead(position + 1, USD, 1)))
                .isEqualTo(ErrorCode.INVALID_REQUEST);
        fixture.findMachines(Role.SEQUENCER).forEach(SimulatedMachine::crash);

        assertThat(client.getFailureCode(createBalanceRead(Request.LATEST, USD, 1)))
                .isEqualTo(ErrorCode.SEQUENCER_UNAVAILABLE);
        long requestId = client.sendRequest(FrameClient.TIMEOUT_MILLIS, createBalanceRead(position, USD, 1));
        waitForRead(0).sendItem(0, position, Operation.STATE_OPEN, 100);
        assertThat(client.waitForReply(requestId)).isInstanceOf(Reply.Balances.class);
    }

    @Test
    void floodOfReadsStarvesNeitherTransfersNorAnotherConnection() {
        for (int index = 0; index < 1000; index++) {
            client.sendRequest(500, createBalanceRead(0, USD, 1));
        }
        assertThat(client.getFailureCode(createBalanceRead(0, USD, 1))).isEqualTo(ErrorCode.OVERLOADED);

        assertThat(client.submitOperation(createTransfer(1, USD, 1, 2, 1)).outcome())
                .isEqualTo(Outcome.COMMITTED);
        FrameClient other = fixture.connectClient(0, GatewayFixture.ADMIN_SECRET);
        var admitted = (Reply.Failure) other.waitForReply(other.sendRequest(500, createBalanceRead(0, USD, 1)));
        assertThat(admitted.code()).isEqualTo(ErrorCode.TIMEOUT);
        assertThat(fixture.getGateway(0).sumMetric("hexmoor_gateway_reads_in_flight"))
                .isZero();
    }

    @Test
    void largeReadsOfOnePrincipalTakeTurnsAndDoNotDelayAnothers() {
        var largeFixture = GatewayFixture.startWithScriptedRelays(Map.of("gateway_max_balance_items", "100000"));
        FrameClient other = largeFixture.connectWithNewToken("other", TokenRole.READ);
        Request large = createBalanceRead(0, USD, LongStream.range(0, 10_000).toArray());
        List<ScriptedRelay.BalanceRead> reads = largeFixture.relays.getFirst().balanceReads;
        IntSupplier itemCount =
                () -> reads.stream().mapToInt(read -> read.tokens().size()).sum();

        largeFixture.admin.sendRequest(30, large);
        largeFixture.admin.sendRequest(FrameClient.TIMEOUT_MILLIS, large);
        other.sendRequest(FrameClient.TIMEOUT_MILLIS, large);
        largeFixture.runForMillis(20);
        assertThat(itemCount.getAsInt()).isEqualTo(20_000);
        largeFixture.runForMillis(20);
        assertThat(itemCount.getAsInt()).isEqualTo(30_000);
    }

    private ScriptedRelay.BalanceRead waitForRead(int relayIndex) {
        List<ScriptedRelay.BalanceRead> reads = fixture.relays.get(relayIndex).balanceReads;
        client.waitUntil(() -> !reads.isEmpty());
        return reads.removeFirst();
    }
}
