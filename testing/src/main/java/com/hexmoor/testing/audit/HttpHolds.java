package com.hexmoor.testing.audit;

import static com.hexmoor.testing.audit.HttpGateways.parseLong;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldInfo;
import com.hexmoor.protocol.model.HoldPage;
import com.hexmoor.protocol.model.Resolution;
import com.hexmoor.protocol.model.ResolutionResult;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.TransferId;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** The HTTP routes for holds on one gateway, with the value types of the client library. It shares no code with the gateway's JSON. */
record HttpHolds(HttpGateways gateways, int gateway) {
    CompletableFuture<Result> submitHold(Hold hold) {
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        ObjectNode json = body.putArray("transfers").addObject();
        HttpSubmitter.fillJson(hold.transfer(), json);
        hold.transfer()
                .approvals()
                .forEach(approval -> json.withArrayProperty("approvals").add(approval));
        json.putObject("hold").put("until", hold.until().toString()).put("resolver", hold.resolver());
        return gateways.sendRequest(
                gateway,
                "/v1/transfers?",
                body,
                response ->
                        HttpGateways.parseResult(response.required("results").required(0)));
    }

    CompletableFuture<List<ResolutionResult>> resolveHolds(List<Resolution> resolutions) {
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        for (Resolution resolution : resolutions) {
            body.withArrayProperty("resolutions")
                    .addObject()
                    .put("ledger", resolution.ledger())
                    .put("hold", resolution.hold())
                    .put("transfer_id", resolution.transferId().toString())
                    .put("action", resolution.action().name().toLowerCase(Locale.ROOT))
                    .put("amount", resolution.amount() == 0 ? null : resolution.amount());
        }
        return gateways.sendRequest(
                gateway,
                "/v1/resolutions?",
                body,
                response -> response.required("results")
                        .valueStream()
                        .map(json -> new ResolutionResult(
                                HttpGateways.parseResult(json), json.has("hold_state") ? parseState(json) : null))
                        .toList());
    }

    CompletableFuture<HoldInfo> readHold(String ledger, long position) {
        return gateways.sendRequest(
                gateway,
                "/v1/ledgers/" + ledger + "/holds/" + position + "?",
                null,
                json -> new HoldInfo(
                        parseLong(json, "position"),
                        parseLong(json, "hold"),
                        TransferId.parse(json.required("transfer_id").asText()),
                        json.required("principal").asText(),
                        json.required("resolver").asText(),
                        parseUntil(json),
                        LogEntryParser.parseLegs(json.required("held_legs")),
                        parseState(json),
                        json.path("resolution_position").asLong(),
                        json.path("amount").asLong()));
    }

    CompletableFuture<HoldPage> listHolds(AccountKey key, long afterPosition, int limit) {
        String target = "/v1/ledgers/" + key.ledger() + "/accounts/" + key.account() + "/holds?limit=" + limit
                + (afterPosition == 0 ? "&" : "&cursor=" + afterPosition + "&");
        return gateways.sendRequest(
                gateway,
                target,
                null,
                json -> new HoldPage(
                        parseLong(json, "position"),
                        json.required("holds")
                                .valueStream()
                                .map(entry -> new HoldPage.Entry(
                                        parseLong(entry, "hold"), parseUntil(entry), parseLong(entry, "amount")))
                                .toList(),
                        json.has("next_cursor")));
    }

    private static HoldState parseState(JsonNode json) {
        return HoldState.valueOf(json.required("hold_state").asText().toUpperCase(Locale.ROOT));
    }

    private static Instant parseUntil(JsonNode json) {
        return Instant.parse(json.required("until").asText());
    }
}
