package com.hexmoor.testing.audit;

import static com.hexmoor.testing.audit.HttpGateways.parseLong;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.HoldMapper;
import com.hexmoor.protocol.model.HoldResolution;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Converts the HTTP API's log entries to records. It shares no code with the gateway's writer. */
final class LogEntryParser {
    private LogEntryParser() {}

    /** Parses the reply of GET /v1/log. */
    static Reply.Records parsePage(JsonNode page, long fromPosition, LedgerCodes ledgers) {
        JsonNode entries = page.required("entries");
        if (parseLong(page, "next_position") != fromPosition + entries.size()) {
            throw new IllegalArgumentException("next_position=" + page.get("next_position") + " does not follow "
                    + entries.size() + " entries from position " + fromPosition);
        }
        return parseEntries(entries.valueStream().toList(), ledgers);
    }

    static Reply.Records parseEntries(List<JsonNode> entries, LedgerCodes ledgers) {
        var page = new RecordPage.Builder();
        var operation = new Operation();
        long position = 0;
        for (JsonNode entry : entries) {
            boolean isDuplicate = hasType(entry, "duplicate");
            if (isDuplicate && (entry.has("status") || entry.has("legs"))) {
                throw new IllegalArgumentException("a duplicate has its own status or legs: " + entry);
            }
            JsonNode content = isDuplicate ? entry.required("repeated") : entry;
            fillOperation(content, ledgers, operation);
            long timeMillis = Instant.parse(entry.required("time").asText()).toEpochMilli();
            boolean isOverdue = operation.resolvesHold() && timeMillis * 1000 >= operation.holdUntilMicros;
            boolean isExpiry = hasType(content, "expire_hold");
            if (isExpiry != isOverdue && (isExpiry || !isDuplicate)) {
                throw new IllegalArgumentException("type contradicts time and until in log entry " + entry);
            }
            ByteWriter payload = new ByteWriter().writeVarint(0);
            OperationCodec.encode(operation, payload);
            int outcome = HttpGateways.parseOutcome(content);
            position = parseLong(entry, "position");
            page.addRecord(
                    position,
                    timeMillis,
                    (isDuplicate ? Outcome.markDuplicate(outcome) : outcome)
                            | (isExpiry != isOverdue ? RecordPage.ORIGINAL_PRECEDES_DEADLINE : 0),
                    isDuplicate ? parseLong(entry, "original_position") : 0,
                    payload.getArray(),
                    0,
                    payload.getLength());
        }
        return new Reply.Records(position, List.of(), page.buildPage());
    }

    private static boolean hasType(JsonNode entry, String type) {
        return entry.required("type").asText().equals(type);
    }

    private static void fillOperation(JsonNode json, LedgerCodes ledgers, Operation operation) {
        if (json.required("type").asText().endsWith("_hold")) {
            HoldMapper.fillResolution(parseResolution(json), ledgers, operation);
            return;
        }
        if (!hasType(json, "create_ledger")) {
            OperationMapper.fillOperation(parseOperation(json), ledgers, operation);
            return;
        }
        byte[] code = json.required("ledger").asText().getBytes(UTF_8);
        operation.type = Operation.CREATE_LEDGER;
        operation.textLength = code.length;
        System.arraycopy(code, 0, operation.text, 0, code.length);
    }

    static LedgerOperation parseOperation(JsonNode json) {
        return switch (json.required("type").asText()) {
            case "transfer" -> parseTransfer(json, "legs");
            case "hold" -> parseHold(json, json.required("hold"), List.of());
            case "post_hold", "void_hold", "expire_hold" -> parseResolution(json);
            case "open_account" ->
                new AccountOpening(
                        json.required("ledger").asText(),
                        parseLong(json, "account"),
                        parseLong(json, "opening_balance"),
                        parseLong(json, "overdraft_limit"),
                        AccountState.parse(json.required("state").asText()));
            case "update_account" ->
                new AccountUpdate(
                        TransferId.parse(json.required("id").asText()),
                        json.required("ledger").asText(),
                        parseLong(json, "account"),
                        json.has("overdraft_limit") ? parseLong(json, "overdraft_limit") : null,
                        json.has("state")
                                ? AccountState.parse(json.required("state").asText())
                                : null);
            default -> throw new IllegalArgumentException("unknown type in log entry " + json);
        };
    }

    static List<Leg> parseLegs(JsonNode legs) {
        return legs.valueStream()
                .map(leg ->
                        new Leg(leg.required("ledger").asText(), parseLong(leg, "account"), parseLong(leg, "amount")))
                .toList();
    }

    private static HoldResolution parseResolution(JsonNode json) {
        HoldState requestedState = switch (json.required(json.has("requested_type") ? "requested_type" : "type")
                .asText()) {
            case "post_hold" -> HoldState.POSTED;
            case "void_hold" -> HoldState.VOIDED;
            case "expire_hold" -> HoldState.EXPIRED;
            default -> throw new IllegalArgumentException("unknown type in log entry " + json);
        };
        long amount = json.path("amount").asLong();
        List<Leg> postedLegs = parseLegs(json.required("held_legs")).stream()
                .map(leg ->
                        amount == 0 ? leg : new Leg(leg.ledger(), leg.account(), Long.signum(leg.amount()) * amount))
                .toList();
        return new HoldResolution(
                parseHold(json, json, hasType(json, "post_hold") ? postedLegs : List.of()),
                parseLong(json, "hold"),
                requestedState,
                amount,
                hasType(json, "expire_hold"));
    }

    /** A program that sums the committed legs of the log must get the balances, so legs must equal expectedLegs. */
    private static Hold parseHold(JsonNode json, JsonNode terms, List<Leg> expectedLegs) {
        if (!parseLegs(json.path("legs")).equals(expectedLegs)) {
            throw new IllegalArgumentException(
                    "legs differs from expectedLegs=" + expectedLegs + " in log entry " + json);
        }
        return parseTransfer(json, "held_legs")
                .withHold(
                        Instant.parse(terms.required("until").asText()),
                        terms.path("resolver").textValue());
    }

    /** An expiry is rounded up to the microsecond. */
    private static Instant parseExpiry(JsonNode time) {
        return Instant.parse(time.asText()).plusNanos(999).truncatedTo(ChronoUnit.MICROS);
    }

    private static Transfer parseTransfer(JsonNode json, String legsField) {
        List<Leg> legs = parseLegs(json.required(legsField));
        List<Condition> conditions = json.path("conditions")
                .valueStream()
                .map(condition -> new Condition(
                        condition.required("ledger").asText(),
                        parseLong(condition, "account"),
                        condition.has("min_balance") ? parseLong(condition, "min_balance") : Long.MIN_VALUE,
                        condition.has("max_balance") ? parseLong(condition, "max_balance") : Long.MAX_VALUE))
                .toList();
        return new Transfer(
                        TransferId.parse(json.required("id").asText()),
                        legs,
                        conditions,
                        json.path("reference").textValue(),
                        json.has("expires_at") ? parseExpiry(json.required("expires_at")) : null)
                .withData(json.path("data").textValue())
                .withOverride(json.path("override").asBoolean());
    }
}
