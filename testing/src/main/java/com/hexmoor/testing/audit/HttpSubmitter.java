package com.hexmoor.testing.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.AccountUpdate;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends and records transfers and account updates through HTTP. One thread submits. */
final class HttpSubmitter {
    private final HttpGateways gateways;
    private final LedgerCodes ledgers;
    private final AuditWorkload workload;
    private final Recording recording;
    private final Operation operation = new Operation();

    HttpSubmitter(HttpGateways gateways, LedgerCodes ledgers, AuditWorkload workload, Recording recording) {
        this.gateways = gateways;
        this.ledgers = ledgers;
        this.workload = workload;
        this.recording = recording;
    }

    /** Order holds only among the transfers, which share one request, so connection must be a new number. */
    void submitOperations(int[] keys, int gateway, int connection) {
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        ArrayNode transfers = body.putArray("transfers");
        int[] transferKeys = new int[keys.length];
        for (int key : keys) {
            workload.fillOperation(key, operation);
            LedgerOperation value = OperationMapper.createValue(operation, ledgers);
            if (value instanceof Transfer transfer) {
                transferKeys[transfers.size()] = key;
                fillJson(transfer, transfers.addObject());
            } else {
                submitUpdate(key, (AccountUpdate) value, gateway);
            }
        }
        int count = transfers.size();
        if (count == 0) {
            return;
        }
        long firstSubmission = recording.addBatch(Arrays.copyOf(transferKeys, count), connection);
        recordFailure(firstSubmission, count, gateways.sendRequest(gateway, "/v1/transfers?", body, response -> {
            for (int index = 0; index < count; index++) {
                recordResult(
                        firstSubmission + index, response.required("results").required(index));
            }
            recording.countCalls("HTTP transfer answered", count);
            return response;
        }));
    }

    private void submitUpdate(int key, AccountUpdate update, int gateway) {
        long submission = recording.addBatch(new int[] {key}, Recording.LIBRARY_CONNECTION);
        recordFailure(submission, 1, sendUpdate(gateways, gateway, update, response -> {
            recordResult(submission, response);
            recording.countCalls("HTTP update answered", 1);
            return response;
        }));
    }

    /** Sends a transfer, an opening or an update, and does not record it. */
    static CompletableFuture<Result> submitOperation(HttpGateways gateways, int gateway, LedgerOperation operation) {
        if (operation instanceof AccountUpdate update) {
            return sendUpdate(gateways, gateway, update, HttpGateways::parseResult);
        }
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        String collection = operation instanceof AccountOpening ? "accounts" : "transfers";
        ObjectNode json = body.putArray(collection).addObject();
        if (operation instanceof AccountOpening opening) {
            json.put("ledger", opening.ledger())
                    .put("account", opening.account())
                    .put("opening_balance", opening.openingBalance())
                    .put("overdraft_limit", opening.overdraftLimit());
        } else {
            fillJson((Transfer) operation, json);
        }
        return gateways.sendRequest(
                gateway,
                "/v1/" + collection + "?",
                body,
                response ->
                        HttpGateways.parseResult(response.required("results").required(0)));
    }

    private static <T> CompletableFuture<T> sendUpdate(
            HttpGateways gateways, int gateway, AccountUpdate update, Function<JsonNode, T> parser) {
        ObjectNode body = JsonNodeFactory.instance
                .objectNode()
                .put("id", update.id().toString())
                .put("overdraft_limit", update.overdraftLimit())
                .put("state", Objects.toString(update.state(), null));
        String target = "/v1/ledgers/" + update.ledger() + "/accounts/" + update.account() + "?";
        return gateways.sendRequest(gateway, "PATCH", target, body, parser);
    }

    /** Gives count submissions the error of call, if it fails. */
    private void recordFailure(long firstSubmission, int count, CompletableFuture<?> call) {
        call.whenComplete((_, error) -> {
            if (error != null) {
                HexmoorException failure = recording.addFailure("HTTP submission", error);
                for (int index = 0; index < count; index++) {
                    recording.onFailure(firstSubmission + index, failure.getCode(), failure.getMessage());
                }
            }
        });
    }

    static void fillJson(Transfer transfer, ObjectNode json) {
        json.put("id", transfer.id().toString())
                .put("reference", transfer.reference())
                .put("data", transfer.data())
                .put("expires_at", Objects.toString(transfer.expiresAt(), null));
        if (transfer.override()) {
            json.put("override", true);
        }
        for (Leg leg : transfer.legs()) {
            json.withArrayProperty("legs")
                    .addObject()
                    .put("ledger", leg.ledger())
                    .put("account", leg.account())
                    .put("amount", leg.amount());
        }
        for (Condition condition : transfer.conditions()) {
            json.withArrayProperty("conditions")
                    .addObject()
                    .put("ledger", condition.ledger())
                    .put("account", condition.account())
                    .put("min_balance", condition.minBalance())
                    .put("max_balance", condition.maxBalance());
        }
    }

    private void recordResult(long submission, JsonNode result) {
        ResultCode code = HttpGateways.parseResultCode(result);
        if (!code.getStatus().isFinal()) {
            recording.onFailure(submission, code, "");
            return;
        }
        recording.onOutcome(
                submission,
                HttpGateways.parseOutcome(result),
                result.required("position").asLong(),
                Instant.parse(result.required("time").asText()).toEpochMilli());
    }
}
