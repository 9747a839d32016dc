package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createOpening;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
    void windowGrowsAcrossBurstsWithIdleTimeBetweenThem() {
        var small = GatewayFixture.startWithScriptedRelays(
                Map.of("gateway_min_operations_in_flight", "14", "gateway_overload_grace_millis", "10"));
        small.cluster.getNetwork().setMeanLatencyNanos(3 * Scheduler.MILLISECOND);
        List<byte[]> burst = Collections.nCopies(40, Operations.encode(createTransfer(1, USD, 1, 2, 1)));
        for (int round = 0; round < 100; round++) {
            small.admin.results.clear();
            small.admin.sendItems(FrameClient.TIMEOUT_MILLIS, burst);
            small.runForMillis(300);
        }

        assertThat(small.admin.results.values()).hasSize(40).allMatch(result -> result.code() == null);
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
    void backlogLimitsTheAccountsOfReadsAndNotTheirOverhead() {
        reportUsdDelays(100, 100);
        IntStream.range(0, 400).forEach(_ -> client.sendRequest(100, Operations.createBalanceRead(0, USD, 1)));
        client.waitUntil(() -> client.replies.size() == 400);

        assertThat(client.replies.values()).allMatch(reply -> ((Reply.Failure) reply).code() == ErrorCode.TIMEOUT);
    }

    @Test
    void backlogLimitsStatusLookupsOfItsLedgerOnly() {
        reportUsdDelays(100, 100);
        IntStream.range(0, 50).forEach(id -> client.sendRequest(100, new Request.LookupTransfer(0, USD, 0, id, "")));
        long lagging = client.sendRequest(100, new Request.LookupTransfer(0, USD, 0, 1, ""));
        long healthy = client.sendRequest(100, new Request.LookupTransfer(0, EUR, 0, 1, ""));

        assertThat(((Reply.Failure) client.waitForReply(lagging)).code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(((Reply.Failure) client.waitForReply(healthy)).code()).isNotEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void laggingSecondReplicaSlowsAClosedLoopWithoutRefusals() {
        fixture.relays.forEach(relay -> relay.secondReplicaNanosPerOperation = 2 * Scheduler.MILLISECOND / CAPACITY);
        runClosedLoop(100, 3000);

        assertThat(runClosedLoop(100, 4000) / (4000.0 * CAPACITY)).isBetween(0.47, 0.53);
        assertThat(fixture.relays.getFirst().maxLagMillis).isLessThan(600);
        assertThat(findResults(null)).hasSameSizeAs(client.results.values());
    }

    @Test
    void ledgerWhoseReplicasAllReportButDoNotExecuteIsUnavailable() {
        reportUsdDelays(5000, 5000);

        assertThat(client.submitOperation(createTransfer(1, USD, 1, 2, 1)).code())
                .isEqualTo(ErrorCode.LEDGER_UNAVAILABLE);
    }

    @Test
    void floodOnManyConnectionsNeitherRefusesNorDelaysAnotherPrincipal() {
        String secret = fixture.createToken("noisy", TokenRole.TRANSFER).secret();
        List<FrameClient> noisy = Stream.generate(() -> fixture.connectClient(0, secret))
                .limit(3 * CAPACITY)
                .toList();
        for (int millis = 0; millis < 3000; millis++) {
            noisy.forEach(sender -> sender.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(1, USD, 1, 2, 1)));
            sendLoad(CAPACITY / 5, 1);
        }
        client.waitForAllResults();

        assertThat(client.results.values())
                .allMatch(result -> result.code() == null && result.latencyNanos() < 50 * Scheduler.MILLISECOND);
        assertThat(noisy.getFirst().results.values()).anyMatch(result -> result.code() == ErrorCode.OVERLOADED);
        assertThat(fixture.getGateway(0).sumMetric("hexmoor_gateway_refusals_total"))
                .isPositive();
    }

    @Test
    void floodKeepsTheTargetLatencyForAPrincipalOnAnotherGateway() {
        FrameClient quiet = fixture.connectClient(
                1, fixture.createToken("quiet", TokenRole.TRANSFER).secret());
        for (int round = 0; round < 6; round++) {
            client.results.clear();
            quiet.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(1, USD, 1, 2, 1));
            sendLoad(3 * CAPACITY, 500);
        }

        assertThat(quiet.results.values())
                .hasSize(6)
                .allMatch(result -> result.code() == null && result.latencyNanos() < 20 * Scheduler.MILLISECOND);
        assertThat(findResults(null).size()).isGreaterThan(500 * CAPACITY * 95 / 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void latencyThatLoadDoesNotCauseRefusesNothing(boolean hasOtherPrincipal) {
        var distant = GatewayFixture.startWithScriptedRelays(Map.of("gateway_min_operations_in_flight", "1000"));
        FrameClient other =
                hasOtherPrincipal ? distant.connectWithNewToken("other", TokenRole.TRANSFER) : distant.admin;
        List<byte[]> items = Collections.nCopies(4, Operations.encode(createTransfer(1, USD, 1, 2, 1)));
        for (int millis = 0; millis < 6000; millis++) {
            if (millis % 1000 == 0) {
                other.sendItems(FrameClient.TIMEOUT_MILLIS, items);
            }
            if (millis == 1000) {
                distant.cluster
                        .getNetwork()
                        .setExtraLatencyNanos(distant.getGateway(0).getSelf().index(), 20 * Scheduler.MILLISECOND);
            }
            distant.admin.sendItems(FrameClient.TIMEOUT_MILLIS, items);
            distant.runForMillis(1);
        }

        assertThat(distant.admin.results.values()).allMatch(result -> result.code() == null);
    }

    @Test
    void burstOfLargeRequestsIsDecodedOverTime() {
        FrameClient other = fixture.connectWithNewToken("other", TokenRole.READ);
        var invalid =
                Operations.createBalanceRead(0, 999, LongStream.range(0, 10_000).toArray());
        client.replies.clear();
        IntStream.range(0, 20).forEach(_ -> client.sendRequest(100, invalid));

        assertThat(other.getFailureCode(invalid)).isEqualTo(ErrorCode.UNKNOWN_LEDGER);
        assertThat(client.replies).hasSizeLessThan(5);
        client.waitUntil(() -> client.replies.size() == 20);
    }

    @Test
    void twoBusyPrincipalsOfADistantClusterOutgrowTheSmallestWindow() {
        var distant = GatewayFixture.startWithScriptedRelays(
                Map.of("gateway_min_operations_in_flight", "400", "gateway_target_latency_millis", "2"));
        List<FrameClient> clients = List.of(distant.admin, distant.connectWithNewToken("other", TokenRole.TRANSFER));
        distant.cluster.getNetwork().setMeanLatencyNanos(5 * Scheduler.MILLISECOND);
        List<byte[]> items = Collections.nCopies(4, Operations.encode(createTransfer(1, USD, 1, 2, 1)));
        for (int millis = 0; millis < 4000; millis++) {
            clients.forEach(sender -> sender.sendItems(FrameClient.TIMEOUT_MILLIS, items));
            distant.runForMillis(1);
        }

        assertThat(distant.admin.results.values()).hasSizeGreaterThan(14_000).allMatch(result -> result.code() == null);
    }

    @Test
    void twoFloodsShareTheCostAndNotTheOperationCount() {
        FrameClient wide = fixture.connectWithNewToken("wide", TokenRole.TRANSFER);
        Operation tenLegs = createTransfer(1, USD, 1, 2, 1);
        IntStream.range(0, 4).forEach(_ -> tenLegs.addLeg(USD, 3, -1).addLeg(USD, 4, 1));
        for (int millis = 0; millis < 2000; millis++) {
            wide.sendItems(FrameClient.TIMEOUT_MILLIS, Collections.nCopies(CAPACITY, Operations.encode(tenLegs)));
            sendLoad(CAPACITY, 1);
        }

        long wideCount = wide.results.values().stream()
                .filter(result -> result.code() == null)
                .count();
        assertThat((double) findResults(null).size() / wideCount).isBetween(4.0, 6.0);
    }

    @Test
    void resendsAfterAFailoverAreAdmittedAsFastAsFreshOperations() {
        int duplicate = Outcome.markDuplicate(Outcome.COMMITTED);
        long freshNanos = measureBurstNanos(Outcome.COMMITTED, 0);

        assertThat(measureBurstNanos(duplicate, 200)).isLessThan(freshNanos * 5 / 4);
    }

    @Test
    void repeatedIdsRaiseTheCostOfTheirPrincipalsOperations() {
        fixture.relays.forEach(relay -> relay.originalAgeMillis = 2000);
        fixture.relays.forEach(relay -> relay.outcome = Outcome.markDuplicate(Outcome.COMMITTED));
        sendLoad(1, 3000);
        client.waitForAllResults();
        fixture.relays.forEach(relay -> relay.nanosPerOperation = Scheduler.SECOND);
        // The first connection's operations now wait for id lookups.
        FrameClient second = fixture.connectClient(0, GatewayFixture.ADMIN_SECRET);
        second.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(1, USD, 1, 2, 1));
        fixture.runForMillis(20);

        assertThat(fixture.getGateway(0).sumMetric("hexmoor_gateway_cost_in_flight"))
                .isGreaterThan(20);
    }

    @Test
    void openingsThroughAllGatewaysStopAtTheLoggedQuota() {
        fixture.reportAccountQuota(500);
        fixture.runForMillis(500);
        List<FrameClient> clients = List.of(client, fixture.connectClient(1, GatewayFixture.ADMIN_SECRET));
        List<byte[]> openings = Collections.nCopies(1000, Operations.encode(createOpening(USD, 1, 0)));
        clients.forEach(sender -> sender.sendItems(FrameClient.TIMEOUT_MILLIS, openings));
        clients.forEach(FrameClient::waitForAllResults);

        List<FrameClient.Result> results = clients.stream()
                .flatMap(sender -> sender.results.values().stream())
                .toList();
        assertThat(results).extracting(FrameClient.Result::code).containsOnly(null, ErrorCode.FORBIDDEN);
        assertThat(results.stream()
                        .mapToLong(FrameClient.Result::position)
                        .max()
                        .orElseThrow())
                .isBetween(500L, 502L);
        assertThat(client.submitOperation(createTransfer(1, USD, 1, 2, 1)).code())
                .isNull();
    }

    @Test
    void memberAdminLeavesPartOfTheQuotaToTheOthers() {
        fixture.reportAccountQuota(600);
        fixture.runForMillis(500);
        var scope = new ScopeRange(USD, 0, Long.MAX_VALUE);
        String secret =
                fixture.createToken("greedy", TokenRole.MEMBER_ADMIN, scope).secret();
        List<FrameClient> clients = List.of(fixture.connectClient(0, secret), fixture.connectClient(1, secret));
        List<byte[]> openings = Collections.nCopies(1000, Operations.encode(createOpening(USD, 1, 0)));
        clients.forEach(sender -> sender.sendItems(FrameClient.TIMEOUT_MILLIS, openings));
        clients.forEach(FrameClient::waitForAllResults);

        assertThat(clients.stream()
                        .flatMap(sender -> sender.results.values().stream())
                        .filter(result -> result.code() == null))
                .hasSizeBetween(200, 450);
        assertThat(clients.getFirst()
                        .submitOperation(createOpening(USD, 2000, 0))
                        .message())
                .contains("its share");
        assertThat(fixture.connectWithNewToken("other", TokenRole.MEMBER_ADMIN, scope)
                        .submitOperation(createOpening(USD, 2001, 0))
                        .code())
                .isNull();
        assertThat(client.submitOperation(createOpening(USD, 2002, 0)).code()).isNull();
    }

    @Test
    void refusedOpeningsUseNoShareOfTheQuota() {
        fixture.reportAccountQuota(12);
        fixture.runForMillis(500);
        FrameClient member =
                fixture.connectWithNewToken("bank", TokenRole.MEMBER_ADMIN, new ScopeRange(USD, 0, Long.MAX_VALUE));
        assertThat(member.submitOperation(createOpening(USD, 1, 0)).code()).isNull();
        List<SimulatedMachine> sequencers = fixture.findMachines(Role.SEQUENCER);
        for (int round = 0; round < 6; round++) {
            sequencers.forEach(SimulatedMachine::pause);
            // The gateway now sends no chunk, but still admits operations.
            fixture.runForMillis(2500);
            assertThat(member.submitOperation(createOpening(USD, 2, 0)).code())
                    .isEqualTo(ErrorCode.SEQUENCER_UNAVAILABLE);
            sequencers.forEach(SimulatedMachine::resume);
            fixture.runForMillis(3000);
        }

        assertThat(member.submitOperation(createOpening(USD, 2, 0)).code()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedGatewayKeepsTheUsedShareOfTheQuota(boolean losesPower) {
        fixture.reportAccountQuota(600);
        fixture.runForMillis(500);
        var scope = new ScopeRange(USD, 0, Long.MAX_VALUE);
        String secret =
                fixture.createToken("greedy", TokenRole.MEMBER_ADMIN, scope).secret();
        FrameClient member = fixture.connectClient(1, secret);
        int account = 1;
        while (member.submitOperation(createOpening(USD, account, 0)).code() == null) {
            account++;
        }

        SimulatedMachine gateway = fixture.findMachines(Role.GATEWAY).get(1);
        if (losesPower) {
            fixture.runForMillis(300);
            gateway.losePower();
        } else {
            gateway.shutDown();
            fixture.runForMillis(1000);
        }
        gateway.start(GatewayNode::new);
        fixture.runForMillis(2000);

        assertThat(account).isGreaterThan(100);
        assertThat(fixture.connectClient(1, secret)
                        .submitOperation(createOpening(USD, account, 0))
                        .message())
                .contains("its share");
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
            relay.healthOverrides.put(USD, new ClusterHealth.Ledger(true, 0, false, List.of(9L, 5L, ~7L), List.of()));
            relay.healthOverrides.put(EUR, new ClusterHealth.Ledger(true, 0, true, List.of(), List.of()));
        }
        fixture.runForMillis(200);

        assertThat(client.submitOperations(
                        createTransfer(1, USD, 5, 2, 1),
                        createTransfer(2, USD, 1, 2, 1).addCondition(USD, 9, 0, 1),
                        createTransfer(5, USD, 1, 7, 1),
                        createTransfer(3, EUR, 1, 2, 1)))
                .allMatch(result -> result.code() == ErrorCode.OVERLOADED);
        assertThat(client.submitOperations(createTransfer(4, USD, 1, 5, 1), createOpening(EUR, 1, 0)))
                .allMatch(result -> result.code() == null);
    }

    @Test
    void onePrincipalCannotTakeAllTrackingMemory() {
        var small = GatewayFixture.startWithScriptedRelays(Map.of("gateway_max_operations_in_flight", "600"));
        FrameClient other = small.connectWithNewToken("other", TokenRole.TRANSFER);
        small.relays.forEach(relay -> relay.nanosPerOperation = Scheduler.SECOND);
        small.admin.sendItems(
                FrameClient.TIMEOUT_MILLIS,
                Collections.nCopies(400, Operations.encode(createTransfer(1, USD, 1, 2, 1))));
        small.admin.waitUntil(() -> small.admin.results.size() == 100);

        assertThat(small.admin.results.values())
                .allMatch(result -> result.message().contains("share of the gateway's 600"));
        assertThat(small.connectClient(0, GatewayFixture.ADMIN_SECRET)
                        .submitOperation(createTransfer(1, USD, 1, 2, 1))
                        .code())
                .isEqualTo(ErrorCode.OVERLOADED);
        assertThat(other.waitForResult(other.sendOperations(50, createTransfer(1, USD, 1, 2, 1)))
                        .code())
                .as("the other principal's operation is admitted")
                .isEqualTo(ErrorCode.TIMEOUT);

        small.admin.link.close();
        small.runForMillis(1000);
        assertThat(small.getGateway(0).sumMetric("hexmoor_gateway_operations_in_flight"))
                .isZero();
    }

    private void reportUsdDelays(int lagMillis, int backlogMillis) {
        var load = new ClusterHealth.Load(backlogMillis, 0, Long.MAX_VALUE);
        var health =
                new ClusterHealth.Ledger(true, lagMillis, false, List.of(), ScriptedRelay.HEALTHY.liveNodes(), load);
        fixture.relays.forEach(relay -> relay.healthOverrides.put(USD, health));
        fixture.runForMillis(200);
    }

    /** Keeps windowSize transfers unanswered, and returns how many were answered in durationMillis. */
    private int runClosedLoop(int windowSize, int durationMillis) {
        int startCount = client.results.size();
        int sentCount = startCount;
        for (int millis = 0; millis < durationMillis; millis++) {
            int count = windowSize - (sentCount - client.results.size());
            sendLoad(count, 1);
            sentCount += count;
        }
        int answeredCount = client.results.size() - startCount;
        client.waitForAllResults();
        return answeredCount;
    }

    /** Returns the longest latency in a burst of 10,000 operations that end with outcome, at the default window. */
    private static long measureBurstNanos(int outcome, long originalAgeMillis) {
        var distant = GatewayFixture.startWithScriptedRelays(Map.of());
        distant.cluster.getNetwork().setMeanLatencyNanos(5 * Scheduler.MILLISECOND);
        distant.relays.forEach(relay -> relay.outcome = outcome);
        distant.relays.forEach(relay -> relay.originalAgeMillis = originalAgeMillis);
        List<byte[]> items = Collections.nCopies(1000, Operations.encode(createTransfer(1, USD, 1, 2, 1)));
        for (int frame = 0; frame < 10; frame++) {
            distant.admin.sendItems(FrameClient.TIMEOUT_MILLIS, items);
        }
        distant.admin.waitForAllResults();
        assertThat(distant.admin.results.values()).allMatch(result -> result.code() == null);
        return distant.admin.results.values().stream()
                .mapToLong(FrameClient.Result::latencyNanos)
                .max()
                .orElseThrow();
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
