package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.GBP;
import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createBalanceRead;
import static com.hexmoor.server.gateway.Operations.createOpening;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SubmissionTest {
    private final GatewayFixture fixture = GatewayFixture.startCluster(Map.of("gateway_chunk_bytes", "4096"));
    private final FrameClient client = fixture.admin;

    @Test
    void badOperationsDoNotAffectTheOthersInTheirFrame() {
        byte[] valid = Operations.encode(createTransfer(1, USD, 1, 2, 10));
        long first = client.sendItems(
                FrameClient.TIMEOUT_MILLIS,
                List.of(
                        Arrays.copyOf(valid, valid.length - 1),
                        Arrays.copyOf(valid, valid.length + 1),
                        Operations.encode(createTransfer(2, USD, 1, 2, 10).addLeg(USD, 3, 1)),
                        valid,
                        Operations.encode(createTransfer(3, USD, 1, 2, 5000))));

        assertThat(client.waitForResult(first).code()).isEqualTo(ErrorCode.INVALID_TRANSFER);
        assertThat(client.waitForResult(first + 1).message()).contains("1 extra bytes");
        assertThat(client.waitForResult(first + 2).code()).isEqualTo(ErrorCode.UNBALANCED_LEGS);
        assertThat(client.waitForResult(first + 3).outcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(client.waitForResult(first + 4).outcome())
                .isEqualTo(Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 0));
    }

    @Test
    void frameWithBrokenFramingHasNoEffect() {
        client.sendFrame(out -> {
            SubmitFrame.writeHeader(out, 100, FrameClient.TIMEOUT_MILLIS);
            SubmitFrame.writeOperation(out, createTransfer(1, USD, 1, 2, 10));
            out.writeVarint(99);
        });

        assertThat(client.waitForGoodbye().code()).isEqualTo(ErrorCode.INVALID_REQUEST);
        FrameClient other = fixture.connectClient(0, GatewayFixture.ADMIN_SECRET);
        assertThat(other.submitOperation(createTransfer(1, USD, 1, 2, 10)).outcome())
                .isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void duplicateInAnotherEncodingReturnsTheOriginalPositionAndTime() {
        FrameClient.Result original = client.submitOperation(createTransfer(7, USD, 1, 2, 10));
        fixture.runForMillis(20);
        // The general form, with an unused ledger, of the transfer that the canonical encoding writes as a pair.
        ByteWriter item =
                new ByteWriter().writeByte(Operation.TRANSFER.getTag()).writeByte(2);
        item.writeVarint(EUR)
                .writeVarint(USD)
                .writeLong(0)
                .writeLong(7)
                .writeByte(2)
                .writeByte(0);
        item.writeByte(1)
                .writeVarint(1)
                .writeSignedVarint(-10)
                .writeByte(1)
                .writeVarint(2)
                .writeSignedVarint(10);

        FrameClient.Result repeat =
                client.waitForResult(client.sendItems(FrameClient.TIMEOUT_MILLIS, List.of(item.toByteArray())));

        assertThat(repeat.outcome()).isEqualTo(Outcome.markDuplicate(Outcome.COMMITTED));
        assertThat(repeat.position()).isEqualTo(original.position());
        assertThat(repeat.timeMillis()).isEqualTo(original.timeMillis());
    }

    @Test
    void keepsOrderAndRefusesNothingAcrossAnElection() {
        client.results.clear();
        for (int frame = 0; frame < 100; frame++) {
            if (frame == 30) {
                fixture.findLeader().crash();
            }
            long firstId = 1 + frame * 200L;
            client.sendOperations(
                    FrameClient.TIMEOUT_MILLIS,
                    LongStream.range(firstId, firstId + 200)
                            .mapToObj(id -> createTransfer(id, (int) (id % 3), 1, 1, 1))
                            .toArray(Operation[]::new));
            fixture.runForMillis(10);
        }
        client.waitUntil(() -> client.results.size() == 20_000);

        List<FrameClient.Result> results = List.copyOf(new TreeMap<>(client.results).values());
        assertThat(results).allMatch(result -> result.outcome() == Outcome.COMMITTED);
        assertThat(results.stream().map(FrameClient.Result::position))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void refusesOnlyWhatWasNeverSentToTheSequencer() {
        List<SimulatedMachine> sequencers = fixture.findMachines(Role.SEQUENCER);
        sequencers.forEach(SimulatedMachine::pause);
        long sent = client.sendOperations(6000, createTransfer(1, USD, 1, 2, 1));
        fixture.runForMillis(2500);
        long held = client.sendOperations(6000, createTransfer(2, USD, 1, 2, 10));

        assertThat(client.waitForResult(held).code()).isEqualTo(ErrorCode.SEQUENCER_UNAVAILABLE);
        assertThat(client.waitForResult(sent).code()).isEqualTo(ErrorCode.TIMEOUT);
        assertThat(fixture.getGateway(0).getNode().getStatus().ready()).isFalse();

        sequencers.forEach(SimulatedMachine::resume);
        client.waitUntil(() -> fixture.getGateway(0).getNode().getStatus().ready());
        fixture.runForMillis(1000);
        assertThat(client.submitOperation(createTransfer(2, USD, 1, 2, 10)).outcome())
                .isEqualTo(Outcome.COMMITTED);
        assertThat(client.submitOperation(createTransfer(1, USD, 1, 2, 1)).outcome())
                .isEqualTo(Outcome.markDuplicate(Outcome.COMMITTED));
    }

    @Test
    void waitingOperationTimesOutAloneAndItsLedgerIsThenRefused() {
        fixture.cluster.getMachines().stream()
                .filter(machine -> machine.getConfig().ledgers().contains(GBP))
                .forEach(SimulatedMachine::pause);
        long first = client.sendOperations(3000, createTransfer(1, GBP, 1, 2, 1), createTransfer(2, USD, 1, 2, 1));

        assertThat(client.waitForResult(first + 1).outcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(client.results).doesNotContainKey(first);
        assertThat(client.waitForResult(first).code()).isEqualTo(ErrorCode.TIMEOUT);
        assertThat(client.waitForResult(first).message()).contains("is sequenced", "3000 ms");

        List<FrameClient.Result> results = client.submitOperations(
                createTransfer(3, USD, 1, 2, 1).addCondition(GBP, 1, 0, 9), createTransfer(4, EUR, 1, 2, 1));
        assertThat(results.get(0).code()).isEqualTo(ErrorCode.LEDGER_UNAVAILABLE);
        assertThat(results.get(1).outcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(client.getFailureCode(createBalanceRead(0, GBP, 1))).isEqualTo(ErrorCode.LEDGER_UNAVAILABLE);
        NodeStatus status = fixture.getGateway(0).getNode().getStatus();
        assertThat(status.ready()).isTrue();
        assertThat(status.problems()).singleElement().asString().contains("GBP");
        assertThat(fixture.getGateway(0).sumMetric("hexmoor_gateway_operations_in_flight"))
                .isZero();
    }

    @Test
    void thousandsOfTransfersOnAJustPausedLedgerDoNotHoldUpTheirConnection() {
        fixture.cluster.getMachines().stream()
                .filter(machine -> machine.getConfig().ledgers().contains(GBP))
                .forEach(SimulatedMachine::pause);
        var waiting = new Operation[8000];
        Arrays.setAll(waiting, index -> {
            Operation transfer = createTransfer(index, GBP, 1, 2, 1);
            IntStream.range(0, 6).forEach(_ -> transfer.addLeg(GBP, 3, -1).addLeg(GBP, 4, 1));
            return transfer;
        });
        client.sendOperations(FrameClient.TIMEOUT_MILLIS, waiting);

        assertThat(client.submitOperation(createTransfer(1, USD, 1, 2, 1)).latencyNanos())
                .isLessThan(300 * Scheduler.MILLISECOND);
        assertThat(fixture.getGateway(0).sumMetric("hexmoor_gateway_operations_in_flight"))
                .isEqualTo(waiting.length);
    }

    @Test
    void fetchesOutcomesFromReplicasWhenNoRelayDeliversThem() {
        FrameClient.Result original = client.submitOperation(createTransfer(1, USD, 1, 2, 1));
        blockRelayOutput();

        List<FrameClient.Result> results = client.submitOperations(
                createTransfer(1, USD, 1, 2, 1),
                createTransfer(2, USD, 1, 2, 1).addLeg(EUR, 1, -5000).addLeg(EUR, 2, 5000),
                createOpening(GBP, 77, 0));

        assertThat(results.get(0).position()).isEqualTo(original.position());
        assertThat(results.get(1).outcome()).isEqualTo(Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 2));
        assertThat(results.get(2).outcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(fixture.getGateway(0).sumMetric("hexmoor_gateway_outcome_fetches_total"))
                .isPositive();
    }

    @Test
    void fetchesOutcomeBeforeTimeoutShorterThanFetchInterval() {
        blockRelayOutput();

        long operationNumber = client.sendOperations(200, createTransfer(1, USD, 1, 2, 1));

        assertThat(client.waitForResult(operationNumber).outcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void gracefulStopAnswersAdmittedOperations() {
        long number = client.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(1, USD, 1, 2, 1));
        client.waitUntil(() -> fixture.getGateway(0).sumMetric("hexmoor_gateway_operations_in_flight") == 1);
        SimulatedMachine gateway = fixture.findMachines(Role.GATEWAY).getFirst();

        gateway.shutDown();

        assertThat(client.getFailureCode(createBalanceRead(0, USD, 1))).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(client.waitForResult(number).outcome()).isEqualTo(Outcome.COMMITTED);
        client.waitUntil(() -> gateway.getProcess() == null);
    }

    @Test
    void gatewayIsNotReadyWhileItsPacketsAreDelayed() {
        int gatewayIndex = fixture.getGateway(0).getSelf().index();
        fixture.cluster.getNetwork().setExtraLatencyNanos(gatewayIndex, 100 * Scheduler.MILLISECOND);
        fixture.runForMillis(1200);

        assertThat(fixture.getGateway(0).getNode().getStatus().ready()).isFalse();
        assertThat(fixture.getGateway(1).getNode().getStatus().ready()).isTrue();
        fixture.cluster.getNetwork().setExtraLatencyNanos(gatewayIndex, 0);
        client.waitUntil(() -> fixture.getGateway(0).getNode().getStatus().ready());
    }

    @Test
    void openConnectionLearnsOfAnAddedLedger() {
        int added = Operations.LEDGERS.size();
        assertThat(client.submitOperation(createOpening(added, 1, 0)).code()).isEqualTo(ErrorCode.UNKNOWN_LEDGER);

        SimulatedProcess gateway = fixture.getGateway(0);
        ClusterConfig previous = gateway.getCluster();
        gateway.execute(() -> {
            gateway.adoptLayout(LayoutChanges.addLedger(previous.layout(), "CHF", List.of()));
            gateway.getNode().onClusterChanged(previous);
        });
        client.waitUntil(() -> client.welcome.ledgers().contains("CHF"));
        assertThat(client.submitOperation(createOpening(added, 1, 0)).code()).isNotEqualTo(ErrorCode.UNKNOWN_LEDGER);
    }

    private void blockRelayOutput() {
        for (SimulatedMachine relay : fixture.findMachines(Role.RELAY)) {
            fixture.cluster
                    .getNetwork()
                    .block(
                            relay.getConfig().index(),
                            fixture.getGateway(0).getSelf().index());
        }
    }

    @Test
    void dataMustBeUtf8WithinItsLimit() {
        List<FrameClient.Result> results = GatewayFixture.startCluster(Map.of())
                .admin
                .submitOperations(
                        Operations.createTransfer(1, USD, 1, 2, 1).setData(new byte[] {(byte) 0xC3}),
                        Operations.createTransfer(1, USD, 1, 2, 1).setData(new byte[Operation.MAX_DATA_BYTES + 1]),
                        Operations.createTransfer(1, USD, 1, 2, 1).setData(new byte[0]),
                        Operations.createTransfer(1, USD, 1, 2, 1));

        assertThat(results.get(0).message()).isEqualTo("data is not valid UTF-8");
        assertThat(results.get(1).code()).isEqualTo(ErrorCode.INVALID_TRANSFER);
        assertThat(results.subList(2, 4))
                .extracting(FrameClient.Result::outcome)
                .containsExactly(Outcome.COMMITTED, Outcome.ID_CONFLICT);
    }
}
