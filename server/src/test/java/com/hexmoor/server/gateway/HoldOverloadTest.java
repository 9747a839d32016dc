package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.USD;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionAnswer;
import com.hexmoor.protocol.frame.ResolutionItem;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Under overload, a gateway refuses new holds with near deadlines, and admits resolutions first. */
class HoldOverloadTest {
    private static final long SHORT_MILLIS = 1500;
    private static final long LONG_MILLIS = 3_600_000;

    private final GatewayFixture fixture =
            GatewayFixture.startCluster(Map.of("gateway_min_operations_in_flight", "100", "gateway_max_queries", "4"));
    private final FrameClient client = fixture.admin;
    private final int gateway = fixture.getGateway(0).getSelf().index();
    private long nextId = 1;

    @Test
    void lateEventsRefuseOnlyHoldsWithANearDeadline() {
        followEvents();
        delayQueries(400);
        sendTransfers(1000);

        long firstNumber = client.sendOperations(
                FrameClient.TIMEOUT_MILLIS, createHold(SHORT_MILLIS), createHold(LONG_MILLIS), createTransfer());
        client.waitForAllResults();
        assertThat(client.results.get(firstNumber).message()).contains("hold.until");
        assertThat(client.results.get(firstNumber + 1).code()).isNull();
        assertThat(client.results.get(firstNumber + 2).code()).isNull();

        delayQueries(0);
        sendTransfers(1000);
        assertThat(client.submitOperation(createHold(SHORT_MILLIS)).code()).isNull();
    }

    @Test
    void feedThatWaitsForALostLedgerRefusesNoHold() {
        followEvents();
        findMachines(Role.LEDGER, Role.STANDBY)
                .filter(machine -> machine.getConfig().ledgers().contains(EUR))
                .forEach(SimulatedMachine::pause);
        client.sendOperations(
                FrameClient.TIMEOUT_MILLIS, createTransfer().addLeg(EUR, 3, -1).addLeg(EUR, 4, 1));

        for (int round = 0; round < 30; round++) {
            sendTransfers(100);
            assertThat(client.submitOperation(createHold(SHORT_MILLIS)).code()).isNull();
        }
    }

    @Test
    void fullWindowAdmitsResolutionsAndRefusesAHoldWithANearDeadline() {
        List<ResolutionItem> posts = Stream.generate(() -> createHold(LONG_MILLIS))
                .limit(20)
                .map(hold -> createPost(hold, client.submitOperation(hold).position()))
                .toList();
        followEvents();
        findMachines(Role.RELAY)
                .forEach(relay -> delayMessages(relay.getConfig().index(), gateway, 450));
        client.sendOperations(
                FrameClient.TIMEOUT_MILLIS,
                Stream.generate(this::createTransfer).limit(200).toArray(Operation[]::new));
        long holdNumber = client.sendOperations(FrameClient.TIMEOUT_MILLIS, createHold(SHORT_MILLIS));
        fixture.runForMillis(10);
        long sendMillis = getNowMillis();

        assertThat(client.callGateway(new Request.ResolveHolds(posts), Reply.Resolutions.class)
                        .answers())
                .allMatch(answer -> ((ResolutionAnswer.Resolved) answer).timeMillis() < sendMillis + 10);
        assertThat(client.waitForResult(holdNumber).message()).contains("hold.until");
    }

    @Test
    void refusedHoldDoesNotFenceAResolution() {
        FrameClient fenced = fixture.openLink(0);
        fenced.sendFrame(new Hello(Hello.VERSION, GatewayFixture.ADMIN_SECRET, true)::encode);
        Operation hold = createHold(LONG_MILLIS);
        long holdPosition = fenced.submitOperation(hold).position();
        followEvents();
        delayQueries(400);
        sendTransfers(1000);
        assertThat(fenced.submitOperation(createHold(SHORT_MILLIS)).code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(fenced.submitOperation(createTransfer()).code()).isEqualTo(ErrorCode.OVERLOADED);

        assertThat(postHold(fenced, hold, holdPosition).state()).isEqualTo(HoldState.POSTED);
    }

    @Test
    void unansweredQueriesDoNotDisplaceAResolution() {
        Operation hold = createHold(LONG_MILLIS);
        long holdPosition = client.submitOperation(hold).position();
        delayQueries(400);
        var lookup = new Request.ReadHold(USD, holdPosition);
        for (int count = 0; count < 4; count++) {
            client.sendRequest(FrameClient.TIMEOUT_MILLIS, lookup);
        }
        assertThat(client.getFailureCode(lookup)).isEqualTo(ErrorCode.OVERLOADED);

        assertThat(postHold(client, hold, holdPosition).state()).isEqualTo(HoldState.POSTED);
    }

    /** A subscription, and so the feeds, outlasts its read. */
    private void followEvents() {
        client.callGateway(new Request.ReadEvents("", 1, List.of(), 100, 0), Reply.Events.class);
    }

    /** A query can also take the route through a relay. */
    private void delayQueries(long delayMillis) {
        findMachines(Role.LEDGER, Role.STANDBY, Role.RELAY)
                .forEach(machine -> delayMessages(gateway, machine.getConfig().index(), delayMillis));
    }

    private void delayMessages(int source, int target, long delayMillis) {
        fixture.cluster.getNetwork().setRouteDelayNanos(source, target, delayMillis * Scheduler.MILLISECOND);
    }

    private Stream<SimulatedMachine> findMachines(Role... roles) {
        return Stream.of(roles).flatMap(role -> fixture.findMachines(role).stream());
    }

    private void sendTransfers(long durationMillis) {
        for (long millis = 0; millis < durationMillis; millis += 10) {
            client.sendOperations(FrameClient.TIMEOUT_MILLIS, Operations.createTransfer(nextId++, USD, 5, 6, 1));
            fixture.runForMillis(10);
        }
    }

    private static ResolutionAnswer.Resolved postHold(FrameClient resolver, Operation hold, long holdPosition) {
        ResolutionItem item = createPost(hold, holdPosition);
        return (ResolutionAnswer.Resolved)
                resolver.callGateway(new Request.ResolveHolds(List.of(item)), Reply.Resolutions.class)
                        .answers()
                        .getFirst();
    }

    private static ResolutionItem createPost(Operation hold, long holdPosition) {
        return new ResolutionItem(USD, holdPosition, hold.idHigh, hold.idLow, true, 0);
    }

    private Operation createTransfer() {
        return Operations.createTransfer(nextId++, USD, 3, 4, 1);
    }

    private Operation createHold(long durationMillis) {
        return Operations.createTransfer(nextId++, USD, 1, 2, 1)
                .convertToHold(1000 * (getNowMillis() + durationMillis), "");
    }

    private long getNowMillis() {
        return SimulatedProcess.getTrueEpochMillis(fixture.scheduler);
    }
}
