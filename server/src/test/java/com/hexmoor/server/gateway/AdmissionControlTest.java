package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createOpening;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.wire.ClusterHealth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionControlTest {
    /** The scripted ledgers' capacity, in operations per simulated millisecond. */
    private static final int CAPACITY = 10;

    private final GatewayFixture fixture = GatewayFixture.startWithScriptedRelays(
            Map.of("gateway_min_operations_in_flight", "100", "gateway_max_operations_in_flight", "60000"));
    private final FrameClient client = fixture.admin;

    @BeforeEach
    void limitCapacity() {
        fixture.relays.forEach(relay -> relay.nanosPerOperation = Scheduler.MILLISECOND / CAPACITY);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void overloadKeepsThroughputAndBoundsLatency(int overloadFactor) {
        sendLoad(overloadFactor * CAPACITY, 10_000);
        client.results.clear();
        sendLoad(overloadFactor * CAPACITY, 4000);

        List<FrameClient.Result> committed = findResults(null);
        assertThat(committed.size()).isGreaterThan(4000 * CAPACITY * 95 / 100);
        assertThat(committed).allMatch(result -> result.latencyNanos() < 120 * Scheduler.MILLISECOND);
        assertThat(committed.size() + findResults(ErrorCode.OVERLOADED).size()).isEqualTo(client.results.size());

        assertThat(fixture.getGateway(0).sumMetric("hexmoor_gateway_outcome_fetches_total"))
                .as("outcomes requested from the replicas that are overloaded")
                .isZero();

        sendLoad(CAPACITY / 2, 1500);
        client.results.clear();
        sendLoad(CAPACITY / 2, 1000);
        assertThat(findResults(ErrorCode.OVERLOADED)).as("after the overload").isEmpty();
    }

    @Test
    void operationsThatTimeOutDoNotHideTheBacklog() {
        fixture.relays.forEach(relay -> relay.nanosPerOperation = 10 * Scheduler.MILLISECOND);
        for (int step = 0; step < 4000; step++) {
            if (step == 2000) {
                client.results.clear();
            }
            client.sendOperations(300, createTransfer(step, USD, 1, 2, 1));
            fixture.runForMillis(5);
        }

        assertThat(findResults(null).size())
                .as("outcomes in 10 s, at a capacity of 100/s")
                .isGreaterThan(800);
    }

    @Test
    void overloadRefusesNothingOnOtherLedgersOrLightConnections() {
        FrameClient light = fixture.connectClient(0, GatewayFixture.ADMIN_SECRET);
        sendLoad(2 * CAPACITY, 2000);
        var otherLedgerNumbers = new ArrayList<Long>();
        for (int round = 0; round < 50; round++) {
            light.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(1, USD, 1, 2, 1));
            otherLedgerNumbers.add(client.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(1, EUR, 1, 2, 1)));
            sendLoad(2 * CAPACITY, 20);
        }
        light.waitForAllResults();

        assertThat(findResults(ErrorCode.OVERLOADED)).isNotEmpty();
        assertThat(light.results.values()).allMatch(result -> result.code() == null);
        assertThat(otherLedgerNumbers)
                .allMatch(number -> client.waitForResult(number).code() == null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"RELAY", "GATEWAY", "SEQUENCER"})
    void shortPauseRefusesNothing(Role role) {
        sendLoad(CAPACITY / 3, 500);
        fixture.findMachines(role).forEach(SimulatedMachine::pause);
        sendLoad(CAPACITY / 3, 400);
        fixture.findMachines(role).forEach(SimulatedMachine::resume);
        sendLoad(CAPACITY / 3, 2000);
        client.waitForAllResults();

        assertThat(findResults(null)).hasSameSizeAs(client.results.values());
    }

    @Test
    void overloadLimitsBalanceReadsOfTheLaggingLedgerOnly() {
        sendLoad(2 * CAPACITY, 1500);
        client.sendRequest(
                100,
                Operations.createBalanceRead(0, USD, LongStream.range(0, 1000).toArray()));
        long lagging = client.sendRequest(100, Operations.createBalanceRead(0, USD, 1));
        long healthy = client.sendRequest(100, Operations.createBalanceRead(0, EUR, 1));

        assertThat(((Reply.Failure) client.waitForReply(lagging)).code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(((Reply.Failure) client.waitForReply(healthy)).code())
                .as("the read is admitted, and the scripted relays do not answer it")
                .isEqualTo(ErrorCode.TIMEOUT);
    }

    @Test
    void laggingSecondReplicaDelaysResultsOfItsLedgerUntilItRecovers() {
        var lagging = new ClusterHealth.Ledger(true, 1400, false, List.of(), List.of());
        fixture.relays.forEach(relay -> relay.healthOverrides.put(USD, lagging));
        fixture.runForMillis(2000);

        List<FrameClient.Result> results =
                client.submitOperations(createTransfer(1, USD, 1, 2, 1), createTransfer(2, EUR, 1, 2, 1));
        assertThat(results).allMatch(result -> result.code() == null);
        assertThat(results.get(0).latencyNanos() / Scheduler.MILLISECOND).isBetween(500L, 550L);
        assertThat(results.get(1).latencyNanos() / Scheduler.MILLISECOND).isLessThan(50);

        long number = client.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(3, USD, 1, 2, 1));
        fixture.runForMillis(50);
        fixture.relays.forEach(relay -> relay.healthOverrides.clear());
        assertThat(client.waitForResult(number).latencyNanos() / Scheduler.MILLISECOND)
                .isBetween(50L, 250L);
    }

    @Test
    void followsTheMostFavourableFreshView() {
        var unavailable = new ClusterHealth.Ledger(false, 0, false, List.of(), List.of());
        fixture.relays.get(0).healthOverrides.put(USD, unavailable);
        fixture.relays
                .get(1)
                .healthOverrides
                .put(USD, new ClusterHealth.Ledger(true, 9000, true, List.of(), List.of()));
        sendLoad(CAPACITY, 2000);
        client.waitForAllResults();
        assertThat(findResults(null)).hasSameSizeAs(client.results.values());

        fixture.relays.get(1).healthOverrides.put(USD, unavailable);
        fixture.findMachines(Role.RELAY).get(2).pause();
        fixture.runForMillis(700);
        assertThat(client.submitOperation(createTransfer(1, USD, 1, 2, 1)).code())
                .isEqualTo(ErrorCode.LEDGER_UNAVAILABLE);
    }

    @Test
    void saturationRefusesOnlyDebitsAndConditions() {
        for (ScriptedRelay relay : fixture.relays) {
            relay.healthOverrides.put(USD, new ClusterHealth.Ledger(true, 0, false, List.of(9L, 5L), List.of()));
            relay.healthOverrides.put(EUR, new ClusterHealth.Ledger(true, 0, true, List.of(), List.of()));
        }
        fixture.runForMillis(200);

        assertThat(client.submitOperations(
                        createTransfer(1, USD, 5, 2, 1),
                        createTransfer(2, USD, 1, 2, 1).addCondition(USD, 9, 0, 1),
                        createTransfer(3, EUR, 1, 2, 1)))
                .allMatch(result -> result.code() == ErrorCode.OVERLOADED);
        assertThat(client.submitOperations(createTransfer(4, USD, 1, 5, 1), createOpening(EUR, 1, 0)))
                .allMatch(result -> result.code() == null);
    }

    @Test
    void oneConnectionCannotTakeAllTrackingMemory() {
        fixture.relays.forEach(relay -> relay.nanosPerOperation = Scheduler.SECOND);
        sendLoad(10_000, 4);
        client.waitUntil(() -> client.results.size() == 10_000);
        assertThat(client.results.values()).allMatch(result -> result.message().contains("limit of 30000"));

        FrameClient other = fixture.connectClient(0, GatewayFixture.ADMIN_SECRET);
        assertThat(other.waitForResult(other.sendOperations(50, createTransfer(1, USD, 1, 2, 1)))
                        .code())
                .as("the other connection's operation is admitted")
                .isEqualTo(ErrorCode.TIMEOUT);

        client.link.close();
        fixture.runForMillis(1000);
        assertThat(fixture.getGateway(0).sumMetric("hexmoor_gateway_operations_in_flight"))
                .isZero();
    }

    @Test
    void coalescesChunksAndResultFramesUnderLoad() {
        fixture.relays.forEach(relay -> relay.nanosPerOperation = 0);
        for (int frame = 0; frame < 2000; frame++) {
            client.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(frame, USD, 1, 2, 1));
            fixture.scheduler.runFor(50 * Scheduler.MICROSECOND);
        }
        client.waitForAllResults();

        assertThat(fixture.relays.getFirst().chunkCount).isBetween(50L, 110L);
        assertThat(client.resultFrameCount).isLessThan(120);
        assertThat(fixture.getGateway(0).sumMetric("hexmoor_gateway_latency_seconds_count"))
                .isEqualTo(2000);
    }

    private void sendLoad(int operationsPerMilli, int durationMillis) {
        List<byte[]> items =
                Collections.nCopies(operationsPerMilli, Operations.encode(createTransfer(1, USD, 1, 2, 1)));
        for (int millis = 0; millis < durationMillis; millis++) {
            client.sendItems(FrameClient.TIMEOUT_MILLIS, items);
            fixture.runForMillis(1);
        }
    }

    private List<FrameClient.Result> findResults(ErrorCode code) {
        return client.results.values().stream()
                .filter(result -> result.code() == code)
                .toList();
    }
}
