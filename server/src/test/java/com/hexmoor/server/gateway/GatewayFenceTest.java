package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.EUR;
import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.server.wire.ClusterHealth;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayFenceTest {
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
}
