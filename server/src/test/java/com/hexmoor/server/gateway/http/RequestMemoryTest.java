package com.hexmoor.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.json.HoldJson;
import com.hexmoor.protocol.json.OperationJson;
import com.hexmoor.protocol.json.ParsedOperation;
import com.hexmoor.protocol.json.RequestJson;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.server.process.EventLog;
import com.hexmoor.server.process.http.HttpConnection;
import com.hexmoor.server.process.http.HttpResources;
import com.hexmoor.server.process.http.HttpResponses;
import com.hexmoor.server.process.http.HttpRoutes;
import com.hexmoor.server.process.net.BufferBudget;
import com.hexmoor.server.runtime.ClientContention;
import com.hexmoor.server.simulation.RetainedHeap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.lang.System.Logger.Level;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory of a request's parsed transfers. */
class RequestMemoryTest {
    private static final int BUDGET_BYTES = 16 << 20;

    @ParameterizedTest
    @CsvSource({"200, 1024, 0", "10000, 16, 0", "10000, 2, 1000"})
    void estimateCoversTheParsedTransfers(int transferCount, int legCount, int dataLength) {
        byte[] body = createBody(transferCount, legCount, dataLength);
        var estimatedBytes = new AtomicLong();

        long retainedBytes =
                RetainedHeap.measureBytes(() -> OperationJson.parseTransfers(body, estimatedBytes::addAndGet));

        assertThat(retainedBytes).isBetween(estimatedBytes.get() / 2, estimatedBytes.get());
    }

    @ParameterizedTest
    @CsvSource({"90, 200", "180, 413"})
    void legsCountTowardTheBudget(int transferCount, int expectedStatus) {
        var budget = new BufferBudget(BUDGET_BYTES);
        var channel = new EmbeddedChannel();
        HttpRoutes routes = exchange -> exchange.readBody().thenApply(body -> {
            var _ = OperationJson.parseTransfers(body.toByteArray(), exchange::reserveParsedBytes);
            return HttpResponses.createResponse(HttpResponseStatus.OK, "text/plain", new byte[0]);
        });
        HttpConnection.install(
                channel,
                routes,
                new HttpResources(budget, 32 << 20, 1, () -> ClientContention.NONE),
                new EventLog("gateway-0", Level.ERROR, System.err));
        byte[] body = createBody(transferCount, 1024, 0);
        String head = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n".formatted(body.length);

        channel.writeInbound(Unpooled.wrappedBuffer(head.getBytes(UTF_8), body, "\r\n0\r\n\r\n".getBytes(UTF_8)));

        assertThat(((ByteBuf) channel.outboundMessages().element()).toString(UTF_8))
                .startsWith("HTTP/1.1 " + expectedStatus);
        channel.finishAndReleaseAll();
        assertThat(budget.createReservation("other").tryResize(BUDGET_BYTES)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"64", "1000"})
    void longLedgerCodesAreNotRetained(int codeLength) {
        String account = "{'ledger':'\u20ac" + "a".repeat(codeLength - 1) + "','account':1}";
        byte[] body = encodeJson("{'accounts':[" + String.join(",", Collections.nCopies(10_000, account)) + "]}");

        assertThat(RetainedHeap.measureBytes(() -> OperationJson.parseOpenings(body)))
                .isLessThan(4 << 20);
    }

    @Test
    void longStringsAreRefusedWhileParsing() {
        String ledger = "'ledger':'" + "a".repeat(65) + "'";
        String expectedMessage = "ledger: has more than 64 characters";

        assertThatThrownBy(() -> RequestJson.parseBalancesRequest(encodeJson("{'accounts':[{" + ledger + "}]}")))
                .hasMessageEndingWith(expectedMessage);
        assertThatThrownBy(() -> HoldJson.parseResolutions(encodeJson("{'resolutions':[{" + ledger + "}]}")))
                .hasMessageEndingWith(expectedMessage);
        assertThat(OperationJson.parseTransfers(createBody(1, 2, 20_000), _ -> {}))
                .singleElement()
                .isInstanceOf(ParsedOperation.Refused.class);
    }

    private static byte[] encodeJson(String singleQuotedJson) {
        return singleQuotedJson.replace('\'', '"').getBytes(UTF_8);
    }

    @Test
    void unknownFieldNamesAreNotRetained() {
        long usedBytes = RetainedHeap.measureUsedBytes();
        for (int index = 0; index < 500; index++) {
            byte[] body = ("{\"" + index + "x".repeat(40_000) + "\":1}").getBytes(UTF_8);
            assertThatThrownBy(() -> OperationJson.parseOpenings(body)).isInstanceOf(HexmoorException.class);
        }

        assertThat(RetainedHeap.measureUsedBytes() - usedBytes).isLessThan(10 << 20);
    }

    private static byte[] createBody(int transferCount, int legCount, int dataLength) {
        String legs = String.join(",", Collections.nCopies(legCount, "{'ledger':'USD','account':1,'amount':1}"));
        String transfer = "{'id':1,'data':'" + "\u0100".repeat(dataLength) + "','legs':[" + legs + "]}";
        return encodeJson("{'transfers':[" + String.join(",", Collections.nCopies(transferCount, transfer)) + "]}");
    }
}
