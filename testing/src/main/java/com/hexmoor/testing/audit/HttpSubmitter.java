package com.hexmoor.testing.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;

/** Sends and records batches through POST /v1/transfers. One thread submits. */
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

    /** Sends the transfers among keys. Order holds within one request, so connection must be a new number. */
    void submitTransfers(int[] keys, int gateway, int connection) {
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        ArrayNode transfers = body.putArray("transfers");
        int[] transferKeys = new int[keys.length];
        for (int key : keys) {
            workload.fillOperation(key, operation);
            if (OperationMapper.createValue(operation, ledgers) instanceof Transfer transfer) {
                transferKeys[transfers.size()] = key;
                fillJson(transfer, transfers.addObject());
            }
        }
        int count = transfers.size();
        if (count == 0) {
            return;
        }
        long firstSubmission = recording.addBatch(Arrays.copyOf(transferKeys, count), connection);
        gateways.sendRequest(gateway, "/v1/transfers?", body, response -> {
                    for (int index = 0; index < count; index++) {
                        recordResult(
                                firstSubmission + index,
                                response.required("results").required(index));
                    }
                    recording.countCalls("HTTP transfer answered", count);
                    return response;
                })
                .whenComplete((_, error) -> {
                    if (error != null) {
                        HexmoorException failure = recording.addFailure("HTTP submission", error);
                        for (int index = 0; index < count; index++) {
                            recording.onFailure(firstSubmission + index, failure.getCode(), failure.getMessage());
                        }
                    }
                });
    }

    private static void fillJson(Transfer transfer, ObjectNode json) {
        json.put("id", transfer.id().toString())
                .put("reference", transfer.reference())
                .put("expires_at", Objects.toString(transfer.expiresAt(), null));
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
        ResultCode code = HttpGateways.parseCode(result.required(result.has("code") ? "code" : "status"));
        if (!code.getStatus().name().equalsIgnoreCase(result.required("status").asText())) {
            throw new IllegalArgumentException("status does not match code in result=" + result);
        }
        if (!code.getStatus().isFinal()) {
            recording.onFailure(submission, code, "");
            return;
        }
        int outcome = IntStream.rangeClosed(Outcome.COMMITTED, Outcome.BALANCE_NOT_ZERO)
                .filter(candidate -> ResultCode.fromOutcome(candidate) == code)
                .findFirst()
                .orElseThrow();
        if (result.has("leg")) {
            outcome = Outcome.encodeLegFailure(outcome, result.required("leg").asInt());
        } else if (result.has("condition")) {
            outcome = Outcome.encodeConditionFailure(
                    outcome, result.required("condition").asInt());
        }
        recording.onOutcome(
                submission,
                result.path("duplicate").asBoolean() ? Outcome.markDuplicate(outcome) : outcome,
                result.required("position").asLong(),
                Instant.parse(result.required("time").asText()).toEpochMilli());
    }
}
