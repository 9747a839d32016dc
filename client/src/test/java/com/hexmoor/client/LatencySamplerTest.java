package com.hexmoor.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves between gateways whose latencies differ by less than a tick, on a manual clock. */
class LatencySamplerTest implements ResultListener {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(GatewayConnector.TICK_MILLIS);
    private static final int BUSY_TRANSFERS_PER_TICK = 200;

    private record ProbeReply(FakeGateways.Link link, long dueNanos) {}

    private final FakeGateways gateways = new FakeGateways(6);
    private final List<ProbeReply> replies = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom(0);
    private ClientSession session;
    private FakeGateways.Link current;
    private long nowNanos;
    private long lastId;
    private long lastCommittedId;
    private int unansweredCount;
    private int stalledGateway = -1;
    private int moveCount;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void leavesGatewayThatDelaysSomeProbesAndDoesNotReturn(long seed) {
        connect(seed);
        IntToDoubleFunction latency = gateway -> drawMillis() + (gateway == 0 ? 6 * random.nextExponential() : 0);
        runTraffic(15, BUSY_TRANSFERS_PER_TICK, latency);
        assertThat(current.gateway).isNotZero();

        runTraffic(45, BUSY_TRANSFERS_PER_TICK, latency);
        assertThat(moveCount).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void staysAmongEqualGatewaysAndComparesRarely(long seed) {
        connect(seed);
        runTraffic(120, BUSY_TRANSFERS_PER_TICK, gateway -> drawMillis());

        assertThat(moveCount).isZero();
        assertThat(gateways.links).hasSizeBetween(3, 12);
    }

    @Test
    void movesRarelyIfItsOwnLoadSlowsEachGateway() {
        connect(1);
        runTraffic(120, BUSY_TRANSFERS_PER_TICK, gateway -> gateway == current.gateway ? 15 : 5);

        assertThat(moveCount).isBetween(1, 4);
    }

    @Test
    void lightConnectionOpensNoOtherConnection() {
        connect(1);
        runTraffic(600, 2, gateway -> gateway == 0 ? 20 : 5);

        assertThat(gateways.links).hasSize(1);
    }

    @Test
    void backloggedConnectionOpensNoOtherConnection() {
        connect(1);
        unansweredCount = 5000;
        runTraffic(30, BUSY_TRANSFERS_PER_TICK, gateway -> gateway == 0 ? 20 : 5);

        assertThat(gateways.links).hasSize(1);
    }

    @Test
    void saturatedConnectionMovesOnlyIfProbesStaySlow() {
        connect(1);
        unansweredCount = 5000;
        runTraffic(3, BUSY_TRANSFERS_PER_TICK, gateway -> 5);
        // In each second, gateway 0 answers no probe for 150 ms.
        runTraffic(
                20,
                BUSY_TRANSFERS_PER_TICK,
                gateway -> gateway == 0 ? Math.max(5, 150 - TimeUnit.NANOSECONDS.toMillis(nowNanos) % 1000) : 5);
        assertThat(moveCount).isZero();

        runTraffic(2, BUSY_TRANSFERS_PER_TICK, gateway -> gateway == 0 ? 200 : 5);
        assertThat(moveCount).isOne();
    }

    @Test
    void resendsInOrderAndReturnsUnderLastingBacklog() {
        connect(1);
        unansweredCount = 500;
        IntToDoubleFunction latency = gateway -> gateway == 0 ? 12 : 5;
        runTraffic(20, BUSY_TRANSFERS_PER_TICK, latency);
        assertThat(current.gateway).isNotZero();
        assertThat(current.receivedIds).isSorted().doesNotHaveDuplicates();

        unansweredCount = 5000;
        runTraffic(15, BUSY_TRANSFERS_PER_TICK, latency);
        assertThat(current.gateway).isZero();
    }

    @Test
    void doesNotReturnToFastGatewayThatCompletedNoOperation() {
        connect(1);
        stalledGateway = 0;
        runTraffic(120, BUSY_TRANSFERS_PER_TICK, gateway -> gateway == 0 ? 1 : 10);

        assertThat(gateways.links).filteredOn(link -> link.gateway == 0).hasSize(1);
    }

    @Test
    void closesCandidateWhenTrafficEnds() {
        connect(1);
        while (gateways.links.size() == 1) {
            runTraffic(1, BUSY_TRANSFERS_PER_TICK, gateway -> gateway == 0 ? 7 : 5);
        }
        runTraffic(2, 0, gateway -> gateway == 0 ? 7 : 5);

        assertThat(gateways.getLastLink().isClosed).isTrue();
        assertThat(session.hasPendingCalls()).isFalse();
    }

    @Override
    public void onOutcome(long tag, int outcome, long position, long timeMillis) {
        if (tag != ++lastCommittedId) {
            throw new AssertionError("id=" + tag + " completed instead of id=" + lastCommittedId);
        }
    }

    @Override
    public void onFailure(long tag, ResultCode code, String message) {
        throw new AssertionError("id=" + tag + " failed with code=" + code);
    }

    private double drawMillis() {
        return 6 + 4 * random.nextExponential();
    }

    private void connect(long seed) {
        random = new SplittableRandom(seed);
        nowNanos = seed;
        session = new ClientSession(
                gateways,
                "token",
                ClientOptions.DEFAULTS,
                0,
                SendWindow.DEFAULT_BYTES,
                new MemoryBudget(Long.MAX_VALUE),
                () -> nowNanos);
        session.flush();
        current = gateways.getLastLink().sendWelcome();
    }

    private void runTraffic(int seconds, int transfersPerTick, IntToDoubleFunction probeMillisByGateway) {
        for (int tick = 0; tick < seconds * GatewayConnector.TICKS_PER_SECOND; tick++) {
            if (transfersPerTick > 0) {
                submitTransfers(transfersPerTick);
            }
            session.onTick();
            for (FakeGateways.Link link : List.copyOf(gateways.links)) {
                if (!link.isClosed) {
                    serveLink(link, probeMillisByGateway);
                }
            }
            if (lastCommittedId < lastId - unansweredCount && current.gateway != stalledGateway) {
                current.sendCommits(lastCommittedId + 1, lastId - unansweredCount);
            }
            long tickEndNanos = nowNanos + TICK_NANOS;
            replies.sort(Comparator.comparingLong(ProbeReply::dueNanos));
            while (!replies.isEmpty() && replies.get(0).dueNanos < tickEndNanos) {
                ProbeReply reply = replies.remove(0);
                nowNanos = reply.dueNanos;
                reply.link.answerOneProbe();
            }
            nowNanos = tickEndNanos;
        }
    }

    private void serveLink(FakeGateways.Link link, IntToDoubleFunction probeMillisByGateway) {
        if (!link.isWelcomed) {
            link.sendWelcome();
        }
        while (link.unansweredPingCount > 0) {
            link.answerOnePing();
        }
        if (!link.receivedIds.isEmpty() && gateways.links.indexOf(link) > gateways.links.indexOf(current)) {
            current = link;
            moveCount++;
        }
        if (link.probes.size()
                > replies.stream().filter(reply -> reply.link.equals(link)).count()) {
            replies.add(
                    new ProbeReply(link, nowNanos + (long) (1e6 * probeMillisByGateway.applyAsDouble(link.gateway))));
        }
    }

    private void submitTransfers(int count) {
        var batch = new OperationBatch();
        for (int index = 0; index < count; index++) {
            batch.add(
                    new Operation().resetTransfer(0, ++lastId).addLeg(0, 1, -1).addLeg(0, 2, 1), lastId);
        }
        session.addBatch(new PendingBatch(batch, this, new RetrySchedule(nowNanos, TimeUnit.SECONDS.toNanos(10))));
        session.flush();
    }
}
