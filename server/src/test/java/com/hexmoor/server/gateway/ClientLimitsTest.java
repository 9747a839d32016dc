package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientLimitsTest {
    @ParameterizedTest
    @ValueSource(strings = {"gateway_max_client_queued_bytes", "gateway_max_buffered_bytes"})
    void clientThatReadsNothingIsClosed(String limitName) {
        GatewayFixture fixture = GatewayFixture.startWithScriptedRelays(Map.of(limitName, "100000"));
        FrameClient client = fixture.admin;
        FrameClient idle = fixture.connectClient(0, GatewayFixture.ADMIN_SECRET);
        idle.waitUntil(() -> idle.welcome != null && client.welcome != null);
        fixture.cluster.getNetwork().setSocketBufferBytes(0);
        fixture.cluster.getNetwork().block(fixture.getGateway(0).getSelf().index(), Link.CLIENT);

        for (int frame = 0; frame < 10; frame++) {
            client.sendOperations(
                    FrameClient.TIMEOUT_MILLIS,
                    LongStream.range(1, 1000)
                            .mapToObj(account -> createTransfer(1, USD, 1, -account, 1))
                            .toArray(Operation[]::new));
        }
        fixture.runForMillis(100);
        fixture.cluster.getNetwork().heal();

        client.waitUntil(() -> !client.link.isOpen());
        assertThat(idle.submitOperation(createTransfer(1, USD, 1, 2, 1)).outcome())
                .isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void inputWithAnInvalidTokenDoesNotDisplaceThatOfANewToken() {
        GatewayFixture fixture = GatewayFixture.startWithScriptedRelays(Map.of("gateway_max_buffered_bytes", "100000"));
        fixture.findMachines(Role.SEQUENCER)
                .forEach(machine -> fixture.cluster
                        .getNetwork()
                        .block(
                                machine.getConfig().index(),
                                fixture.getGateway(1).getSelf().index()));
        String secret = fixture.createToken("member", TokenRole.TRANSFER).secret();
        FrameClient invalid = fixture.connectClient(1, "invalid");
        for (int index = 0; index < 1200; index++) {
            invalid.sendFrame(out -> out.writeByte(FrameType.PING));
        }
        fixture.runForMillis(20);
        assertThat(invalid.goodbye).isNull();

        FrameClient member = fixture.connectClient(1, secret);
        for (int index = 0; index < 500; index++) {
            member.sendFrame(out -> out.writeByte(FrameType.PING));
        }
        fixture.runForMillis(20);
        fixture.cluster.getNetwork().heal();

        assertThat(member.goodbye).isNull();
        assertThat(invalid.waitForGoodbye().code()).isEqualTo(ErrorCode.OVERLOADED);
        member.waitUntil(() -> member.pongCount == 500);
    }

    @Test
    void pingGetsPong() {
        FrameClient client = GatewayFixture.startWithScriptedRelays(Map.of()).admin;

        client.sendFrame(out -> out.writeByte(FrameType.PING));

        client.waitUntil(() -> client.pongCount == 1);
    }

    @Test
    void submissionPastTheLimitEndsTheConnection() {
        FrameClient client = GatewayFixture.startWithScriptedRelays(Map.of()).admin;

        client.sendItems(FrameClient.TIMEOUT_MILLIS, Collections.nCopies(FrameLimits.MAX_ITEMS + 1, new byte[0]));

        assertThat(client.waitForGoodbye().message()).contains("at most 10000 operations");
    }

    @Test
    void corruptedFramesStopNoNodeAndConserveTotals() {
        GatewayFixture fixture = GatewayFixture.startCluster(Map.of());
        List<byte[]> frames = SampleFrames.listClientFrames();
        var random = new SplittableRandom(1);
        for (int round = 0; round < 5000; round++) {
            byte[] frame = frames.get(random.nextInt(frames.size())).clone();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                frame[random.nextInt(frame.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
            }
            Link link = fixture.cluster
                    .getNetwork()
                    .connectClient(fixture.getGateway(0).getSelf().index(), reply -> {}, () -> {});
            var hello = new ByteWriter();
            new Hello(GatewayFixture.ADMIN_SECRET).encode(hello);
            link.send(hello);
            link.send(frame, 0, frame.length);
            fixture.scheduler.schedule(20 * Scheduler.MILLISECOND, link::close);
            fixture.runForMillis(1);
        }

        var request = new Request.ReadTotals(Request.LATEST, Request.ALL_LEDGERS, "");
        assertThat(fixture.admin.callGateway(request, Reply.Totals.class).ledgers())
                .hasSameSizeAs(Operations.LEDGERS)
                .allMatch(ledger -> ledger.total().equals(ledger.issued()));
        assertThat(fixture.cluster.getMachines()).allMatch(SimulatedMachine::isActive);
    }
}
