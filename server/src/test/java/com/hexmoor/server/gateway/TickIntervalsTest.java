package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickIntervalsTest {
    private final GatewayFixture fixture = GatewayFixture.startWithScriptedRelays(Map.of());
    private final FrameClient client = fixture.admin;

    @ParameterizedTest
    @CsvSource({"0, 200, 260, 410", "6, 70, 95, 119"})
    void coalescesChunksAndResultFramesByTheLatency(
            int relayDelayMillis, long minChunkCount, long maxChunkCount, int maxFrameCount) {
        fixture.relays.forEach(relay -> relay.nanosPerOperation = 0);
        fixture.findMachines(Role.RELAY).forEach(relay -> delayRoutes(relay, relayDelayMillis * Scheduler.MILLISECOND));
        sendSingleFrames(2000);
        fixture.relays.getFirst().chunkCount = 0;
        client.resultFrameCount = 0;
        sendSingleFrames(2000);

        assertThat(fixture.relays.getFirst().chunkCount).isBetween(minChunkCount, maxChunkCount);
        assertThat(client.resultFrameCount).isLessThanOrEqualTo(maxFrameCount);
        assertThat(fixture.getGateway(0).sumMetric("hexmoor_gateway_latency_seconds_count"))
                .isEqualTo(4000);
    }

    /** The delay is constant, because the tick follows the mean latency, which a random one would make depend on the seed. */
    private void delayRoutes(SimulatedMachine relay, long delayNanos) {
        SimulatedNetwork network = fixture.cluster.getNetwork();
        for (NodeConfig peer : fixture.cluster.getConfig().nodes()) {
            network.setRouteDelayNanos(relay.getConfig().index(), peer.index(), delayNanos);
            network.setRouteDelayNanos(peer.index(), relay.getConfig().index(), delayNanos);
        }
    }

    private void sendSingleFrames(int frameCount) {
        for (int frame = 0; frame < frameCount; frame++) {
            client.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(frame, USD, 1, 2, 1));
            fixture.scheduler.runFor(50 * Scheduler.MICROSECOND);
        }
        client.waitForAllResults();
    }
}
