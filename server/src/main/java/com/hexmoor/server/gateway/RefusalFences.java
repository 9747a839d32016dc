package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Reply;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The refusals that one connection's later operations get too, so that none overtakes an operation that is retried. */
final class RefusalFences {
    private Reply.@Nullable Failure gatewayRefusal;
    private @Nullable Int2ObjectHashMap<Reply.Failure> refusalsByLedger;

    void fenceAllLedgers(Reply.Failure refusal) {
        gatewayRefusal = refusal;
    }

    void fenceLedger(int ledger, Reply.Failure refusal) {
        if (refusalsByLedger == null) {
            refusalsByLedger = new Int2ObjectHashMap<>();
        }
        refusalsByLedger.put(ledger, refusal);
    }

    /** Returns the refusal of a fence that covers operation, or null. */
    Reply.@Nullable Failure findRefusal(Operation operation) {
        Reply.Failure refusal = gatewayRefusal;
        for (int index = 0;
                refusal == null && refusalsByLedger != null && index < operation.participantCount;
                index++) {
            refusal = refusalsByLedger.get(operation.participants[index]);
        }
        return refusal;
    }

    void clearFences() {
        gatewayRefusal = null;
        refusalsByLedger = null;
    }
}
