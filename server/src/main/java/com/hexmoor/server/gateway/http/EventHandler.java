package com.hexmoor.server.gateway.http;

import com.hexmoor.client.ReplyMapper;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.EventQuery;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The route GET /v1/events. */
final class EventHandler {
    /** A page's objects and JSON take about this many bytes for each byte of its records. */
    private static final int EXPANSION_FACTOR = 8;

    private EventHandler() {}

    /** Reserves memory and bandwidth only once the page has arrived, because most requests wait and then get few events. */
    static CompletableFuture<FullHttpResponse> readEvents(ApiRequest request) {
        return request.client().readEncodedEvents(parseQuery(request)).thenCompose(reply -> {
            long byteCount = (long) EXPANSION_FACTOR * reply.page().getByteCount();
            return request.respondWithPage(
                    (int) Math.ceilDiv(byteCount, ApiRequest.ELEMENT_BYTES),
                    () -> request.reserveResult(CompletableFuture.completedFuture(reply), _ -> byteCount / 2),
                    (json, events) -> {
                        EventPage page = ReplyMapper.createEventPage(
                                events, request.client().getLedgers());
                        json.writeArrayField("events", page.events(), JsonOutput::writeEvent);
                        json.writeEventCursorFields(page);
                    });
        });
    }

    private static EventQuery parseQuery(ApiRequest request) {
        String cursor = request.findString("cursor");
        if (cursor != null && request.findString("from") != null) {
            throw ApiRequest.createInvalid("cursor and from exclude each other");
        }
        String ledgers = request.findString("ledgers");
        return new EventQuery(
                cursor,
                request.getLong("from", 0, Long.MAX_VALUE, 0),
                ledgers == null
                        ? List.of()
                        : Stream.of(ledgers.split(",", -1)).map(String::strip).toList(),
                ApiHandlers.getLimit(request),
                Duration.ofMillis(request.getLong("wait_ms", 0, FrameLimits.MAX_EVENT_WAIT_MILLIS, 0)));
    }
}
