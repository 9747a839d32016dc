package com.hexmoor.server.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.process.EventLog;
import com.hexmoor.server.process.http.HttpConnection;
import com.hexmoor.server.process.http.HttpResources;
import com.hexmoor.server.process.http.HttpRoutes;
import com.hexmoor.server.process.net.BufferBudget;
import com.hexmoor.server.runtime.ClientContention;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.System.Logger.Level;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The memory of a response that is larger than its estimate. */
class ResponseMemoryTest {
    private static final int BUDGET_BYTES = 256 << 10;
    private static final int GENERATOR_BUFFER_BYTES = 8000;
    private static final String ELEMENT = "x".repeat(100);

    private final BufferBudget budget = new BufferBudget(BUDGET_BYTES);
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private int writtenBytes;

    @AfterEach
    void checkMemoryIsReleased() {
        channel.finishAndReleaseAll();
        assertThat(budget.createReservation("other").tryResize(BUDGET_BYTES)).isTrue();
    }

    @Test
    void responseWithinTheBudgetIsComplete() {
        String response = requestElements("GET", 2000);

        assertThat(response).startsWith("HTTP/1.1 200").endsWith("\"]}\n");
        assertThat(response.split(ELEMENT, -1)).hasSize(2001);
    }

    @Test
    void readIsRefusedBeforeItsResponseExceedsTheBudget() {
        assertThat(requestElements("GET", 10_000)).startsWith("HTTP/1.1 429").contains("client_buffer_bytes");
        assertThat(writtenBytes).isLessThan(BUDGET_BYTES + GENERATOR_BUFFER_BYTES);
    }

    @Test
    void submissionIsDisconnectedBeforeItsResponseExceedsTheBudget() {
        assertThat(requestElements("POST", 10_000)).isEmpty();
        assertThat(channel.isOpen()).isFalse();
        assertThat(writtenBytes).isLessThan(BUDGET_BYTES + GENERATOR_BUFFER_BYTES);
    }

    @SuppressWarnings("NullAway") // The route calls no client.
    private String requestElements(String method, int elementCount) {
        HttpRoutes routes = exchange -> new ApiRequest(null, Map.of(), exchange, 0)
                .respondWithElements(
                        1,
                        CompletableFuture.completedFuture(Collections.nCopies(elementCount, ELEMENT)),
                        (json, elements) -> json.writeArrayField("elements", elements, (_, element) -> {
                            json.getGenerator().writeString(element);
                            writtenBytes += element.length();
                        }));
        HttpConnection.install(
                channel,
                routes,
                new HttpResources(budget, 1 << 20, 1, () -> ClientContention.HIGH),
                new EventLog("gateway-0", Level.ERROR, System.err));
        channel.writeInbound(Unpooled.copiedBuffer(method + " / HTTP/1.1\r\n\r\n", US_ASCII));
        var text = new StringBuilder();
        channel.outboundMessages().forEach(bytes -> text.append(((ByteBuf) bytes).toString(US_ASCII)));
        return text.toString();
    }
}
