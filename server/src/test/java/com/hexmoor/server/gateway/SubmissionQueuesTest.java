package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubmissionQueuesTest {
    private static final int FRAME_OPERATIONS = 500;

    private final FrameClient client = GatewayFixture.startWithScriptedRelays(
                    Map.of("gateway_min_operations_in_flight", "100", "gateway_max_unplaced_bytes", "4000"))
            .admin;

    @Test
    void onlyQueuedFrameWaitsAboveTheMemoryLimit() {
        sendFrames(1);
        assertThat(client.results.values()).hasSize(FRAME_OPERATIONS).allMatch(result -> result.code() == null);
    }

    @Test
    void furtherFramesAboveTheMemoryLimitAreRefused() {
        sendFrames(4);
        assertThat(client.results.values())
                .filteredOn(result -> result.code() == ErrorCode.OVERLOADED)
                .hasSizeGreaterThan(2 * FRAME_OPERATIONS);
    }

    private void sendFrames(int frameCount) {
        for (int frame = 0; frame < frameCount; frame++) {
            client.sendOperations(
                    FrameClient.TIMEOUT_MILLIS,
                    IntStream.range(frame * FRAME_OPERATIONS, (frame + 1) * FRAME_OPERATIONS)
                            .mapToObj(id -> createTransfer(id, USD, 1, 2, 1))
                            .toArray(Operation[]::new));
        }
        client.waitForAllResults();
    }
}
