package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderedAdmissionTest {
    private final GatewayFixture fixture = GatewayFixture.startWithScriptedRelays(Map.of());
    private final FrameClient client = fixture.openLink(0);

    @BeforeEach
    void askForFences() {
        client.sendFrame(new Hello(Hello.VERSION, GatewayFixture.ADMIN_SECRET, true)::encode);
    }

    @ParameterizedTest
    @CsvSource({"false, 0, LEDGER_UNAVAILABLE", "true, 5000, OVERLOADED"})
    void refusalFencesOnlyItsLedgerAndConnectionUntilResume(boolean isAvailable, int lagMillis, ErrorCode expected) {
        reportEurHealth(new ClusterHealth.Ledger(isAvailable, lagMillis, false, List.of(), List.of(8)));
        Operation exchange = createTransfer(1, USD, 1, 2, 1).addLeg(EUR, 1, -1).addLeg(EUR, 2, 1);
        assertThat(client.submitOperation(exchange).code()).isEqualTo(expected);
        reportEurHealth(ScriptedRelay.HEALTHY);

        assertThat(submitTransfer(client, EUR)).isEqualTo(expected);
        assertThat(submitTransfer(client, USD)).isNull();
        assertThat(submitTransfer(fixture.admin, EUR)).isNull();
        resumeConnection();
        assertThat(submitTransfer(client, EUR)).isNull();
    }

    @Test
    void saturatedAccountFencesNothing() {
        reportEurHealth(new ClusterHealth.Ledger(true, 0, false, List.of(7L), List.of(8)));

        assertThat(client.submitOperation(createTransfer(1, EUR, 7, 2, 1)).code())
                .isEqualTo(ErrorCode.OVERLOADED);
        assertThat(submitTransfer(client, EUR)).isNull();
    }

    @Test
    void updateThatIsRefusedForSaturationFencesItsLedger() {
        reportEurHealth(new ClusterHealth.Ledger(true, 0, false, List.of(6L, ~7L), List.of(8)));

        assertThat(client.submitOperations(
                        Operations.createUpdate(1, EUR, 6, 0, Operation.STATE_FROZEN),
                        Operations.createUpdate(2, EUR, 7, 0, Operation.STATE_FROZEN),
                        createTransfer(3, EUR, 1, 2, 1)))
                .extracting(FrameClient.Result::code)
                .containsExactly(null, ErrorCode.OVERLOADED, ErrorCode.OVERLOADED);
    }

    @Test
    void operationRefusedAfterWaitingForLeaderFencesEveryLedger() {
        List<SimulatedMachine> sequencers = fixture.findMachines(Role.SEQUENCER);
        sequencers.forEach(SimulatedMachine::pause);
        fixture.runForMillis(2500);
        assertThat(submitTransfer(client, USD)).isEqualTo(ErrorCode.SEQUENCER_UNAVAILABLE);
        sequencers.forEach(SimulatedMachine::resume);
        fixture.runForMillis(5000);

        assertThat(submitTransfer(client, EUR)).isEqualTo(ErrorCode.SEQUENCER_UNAVAILABLE);
        resumeConnection();
        assertThat(submitTransfer(client, EUR)).isNull();
    }

    @Test
    void everyEarlierRefusalPrecedesResumed() {
        reportEurHealth(new ClusterHealth.Ledger(false, 0, false, List.of(), List.of()));
        submitTransfer(client, EUR);
        long number = client.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(1, EUR, 1, 2, 1));

        resumeConnection();

        assertThat(client.results).containsKey(number);
    }

    private void reportEurHealth(ClusterHealth.Ledger health) {
        fixture.relays.forEach(relay -> relay.healthOverrides.put(EUR, health));
        fixture.runForMillis(3000);
    }

    private void resumeConnection() {
        client.sendFrame(out -> out.writeByte(FrameType.RESUME));
        client.waitUntil(() -> client.resumedCount == 1);
    }

    private static ErrorCode submitTransfer(FrameClient sender, int ledger) {
        return sender.submitOperation(createTransfer(2, ledger, 1, 2, 1)).code();
    }
}
