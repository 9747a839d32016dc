package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.USD;
import static com.hexmoor.server.gateway.Operations.createTransfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CutoffTest {
    private final GatewayFixture fixture = GatewayFixture.startCluster(Map.of());
    private final FrameClient client = fixture.admin;

    @Test
    void positionOfThePresentTimeNeverChanges() {
        Map<Long, Request> requestsById = new LinkedHashMap<>();
        for (int id = 1; id <= 50; id++) {
            var request = new Request.FindPosition(fixture.getGateway(0).getEpochMillis());
            requestsById.put(client.sendRequest(FrameClient.TIMEOUT_MILLIS, request), request);
            client.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(id, USD, 1, 2, 1));
            fixture.scheduler.runFor(3_100_000);
        }
        client.waitForAllResults();

        requestsById.forEach((id, request) ->
                assertThat(client.waitForReply(id)).isEqualTo(client.callGateway(request, Reply.Position.class)));
    }

    @Test
    void idleLogAnswersOnlyOnceTheTimeHasPassed() {
        for (int id = 1; id <= 2; id++) {
            long timeMillis = fixture.getGateway(0).getEpochMillis() + 300;
            client.callGateway(new Request.FindPosition(timeMillis - 200), Reply.Position.class);
            Reply.Position cutoff = client.callGateway(new Request.FindPosition(timeMillis), Reply.Position.class);
            FrameClient.Result next = client.submitOperation(createTransfer(id, USD, 1, 2, 1));

            assertThat(next.position()).isEqualTo(cutoff.position() + 1);
            assertThat(next.timeMillis()).isGreaterThan(timeMillis);
        }
    }

    @Test
    void distantFutureIsInvalid() {
        assertThat(client.getFailureCode(new Request.FindPosition(Long.MAX_VALUE)))
                .isEqualTo(ErrorCode.INVALID_REQUEST);
    }
}
