package com.hexmoor.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.runtime.NodeStatus;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class ClientHoldTest {
    @Test
    void anIdleClusterIsNotDelayed() {
        assertThat(measureHoldMillis(1000, millis -> millis < 1000 ? 0 : 500)).isEqualTo(1200);
    }

    @Test
    void aGatewayThatReachesNoClusterAcceptsClients() {
        assertThat(measureHoldMillis(Integer.MAX_VALUE, _ -> 0)).isEqualTo(5000);
    }

    @Test
    void theHoldEndsWhenTheOtherGatewaysStopServing() {
        assertThat(measureHoldMillis(0, millis -> Math.min(millis, 7000))).isEqualTo(9000);
    }

    @Test
    void theHoldHasALimitWhileOtherGatewaysServe() {
        assertThat(measureHoldMillis(0, millis -> millis)).isEqualTo(30_000);
    }

    private static int measureHoldMillis(int readyMillis, IntToLongFunction getPosition) {
        var hold = new ClientHold();
        for (int millis = 0; ; millis += ClientHold.POLL_MILLIS) {
            var status =
                    new NodeStatus(millis >= readyMillis, false, getPosition.applyAsLong(millis), List.of(), List.of());
            if (hold.addSample(status) == ClientHold.State.ENDED) {
                return millis;
            }
        }
    }
}
