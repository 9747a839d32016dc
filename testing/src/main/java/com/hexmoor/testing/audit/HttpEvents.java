package com.hexmoor.testing.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.protocol.model.Event;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.EventQuery;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/** Reads events through HTTP. The JSON does not say whether an event is a whole log entry, so no event has one. */
final class HttpEvents {
    private HttpEvents() {}

    static CompletableFuture<EventPage> readEvents(HttpGateways gateways, int gateway, EventQuery query) {
        String cursor = query.cursor();
        String target = "/v1/events?limit=" + query.limit() + "&wait_ms="
                + query.maxWait().toMillis()
                + (cursor == null
                        ? "&from=" + query.fromPosition()
                        : "&cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8))
                + (query.ledgers().isEmpty() ? "&" : "&ledgers=" + String.join(",", query.ledgers()) + "&");
        return gateways.sendRequest(
                gateway,
                target,
                null,
                json -> new EventPage(
                        json.required("events")
                                .valueStream()
                                .map(HttpEvents::parseEvent)
                                .toList(),
                        json.required("next_cursor").asText(),
                        json.required("caught_up").asBoolean(),
                        json.path("unavailable_ledgers")
                                .valueStream()
                                .map(JsonNode::asText)
                                .toList()));
    }

    private static Event parseEvent(JsonNode json) {
        return new Event(
                HttpGateways.parseLong(json, "position"),
                Instant.parse(json.required("time").asText()),
                json.required("principal").asText(),
                LogEntryParser.parseOperation(json),
                HttpGateways.parseStatus(json.required("status")),
                null);
    }
}
