package com.hexmoor.server.process.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.process.EventLog;
import com.hexmoor.server.process.net.BufferBudget;
import com.hexmoor.server.process.net.ConnectionTable;
import com.hexmoor.server.runtime.ClientContention;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The memory that a connection holds while its request awaits authentication. */
class HttpConnectionTest {
    private static final int BUDGET_BYTES = 256 << 10;
    private static final String GET = "GET / HTTP/1.1\r\n\r\n";

    private final BufferBudget budget = new BufferBudget(BUDGET_BYTES);
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final CompletableFuture<Boolean> authenticated = new CompletableFuture<>();
    private final List<HttpExchange> exchanges = new ArrayList<>();

    @BeforeEach
    void installConnection() {
        HttpRoutes routes = exchange -> {
            exchanges.add(exchange);
            return authenticated
                    .thenCompose(_ -> exchange.readBody())
                    .thenApply(body ->
                            HttpResponses.createResponse(HttpResponseStatus.OK, "text/plain", body.toByteArray()));
        };
        HttpConnection.install(
                channel,
                routes,
                new HttpResources(budget, 1 << 20, 1, () -> ClientContention.HIGH),
                new EventLog("gateway-0", Level.ERROR, System.err));
    }

    @AfterEach
    void closeChannel() {
        channel.finishAndReleaseAll();
    }

    @Test
    void requestsBehindOneWithoutABodyAreCharged() {
        sendText(GET.repeat(100));
        assertThat(budget.createReservation("other").tryResize(BUDGET_BYTES)).isFalse();

        assertThat(readResponses().split("200 OK", -1)).hasSize(101);
        assertThat(budget.createReservation("other").tryResize(BUDGET_BYTES)).isTrue();
    }

    @Test
    void requestsBeyondTheBudgetAreDroppedAndTheFirstIsAnswered() {
        sendText("POST / HTTP/1.1\r\nContent-Length: 5\r\n\r\nfirst" + GET.repeat(100)
                + "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + "1\r\nx\r\n".repeat(900));

        assertThat(readResponses())
                .containsOnlyOnce("HTTP/1.1")
                .contains("connection: close")
                .endsWith("first");
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void bodyChunksBeyondTheBudgetAreRefused() {
        sendText("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + "1\r\nx\r\n".repeat(5000) + "0\r\n\r\n");

        assertThat(readResponses()).startsWith("HTTP/1.1 429");
    }

    @Test
    void unauthenticatedFramesLeaveMemoryForMonitoringResponses() {
        assertThat(budget.createReservation(ConnectionTable.ANONYMOUS).tryResize(BUDGET_BYTES / 2))
                .isTrue();
        sendText("GET /metrics HTTP/1.1\r\n\r\n");

        exchanges.getFirst().setResponseBytes(BUDGET_BYTES / 4);

        assertThat(budget.createReservation("other").tryResize(BUDGET_BYTES / 2))
                .isFalse();
    }

    @Test
    void unusedHeaderFieldsAreNotRetained() {
        sendText("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(1500) + "Authorization: Bearer x\r\n\r\n");

        assertThat(exchanges.getFirst().getRequest().headers().names()).containsExactly("Authorization");
    }

    @Test
    void headersAboveTheLimitGetStatus431() {
        sendText("GET / HTTP/1.1\r\na: " + "b".repeat(9000) + "\r\n\r\n");

        assertThat(readResponses()).startsWith("HTTP/1.1 431");
    }

    @Test
    void repeatedHeaderFieldsAreRefused() {
        sendText("GET / HTTP/1.1\r\n" + "expect:\r\n".repeat(500) + "\r\n");

        assertThat(readResponses()).startsWith("HTTP/1.1 400").contains("header fields");
    }

    @Test
    void incompleteLineDoesNotRetainTheReadBuffer() {
        ByteBuf readBuffer = Unpooled.buffer(64 << 10).writeBytes((GET + "GET /").getBytes(US_ASCII));

        channel.writeInbound(readBuffer);

        assertThat(readBuffer.refCnt()).isZero();
        sendText(" HTTP/1.1\r\n\r\n");
        assertThat(readResponses().split("200 OK", -1)).hasSize(3);
    }

    @Test
    void deepPipelineWithinTheBudgetIsAnswered() {
        sendText(GET.repeat(300));

        assertThat(readResponses().split("200 OK", -1)).hasSize(301);
    }

    @Test
    void responseToHeadHasALengthAndNoBody() {
        sendText("HEAD / HTTP/1.1\r\nContent-Length: 5\r\n\r\nfirst");

        assertThat(readResponses()).contains("content-length: 5").endsWith("\r\n\r\n");
    }

    @Test
    void requestWithTwoBodyLengthsEndsTheConnection() {
        sendText("POST / HTTP/1.1\r\nContent-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n" + GET);

        assertThat(readResponses()).containsOnlyOnce("content-length").contains("connection: close");
    }

    private void sendText(String text) {
        channel.writeInbound(Unpooled.wrappedBuffer(text.getBytes(US_ASCII)));
    }

    private String readResponses() {
        authenticated.complete(true);
        channel.runPendingTasks();
        var text = new StringBuilder();
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            text.append(bytes.toString(US_ASCII));
            bytes.release();
        }
        return text.toString();
    }
}
