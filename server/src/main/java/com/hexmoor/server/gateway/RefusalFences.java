package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.Operation;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The refusals that one connection's later operations get too, so that none overtakes an operation that is retried. A
 * refusal fences only its cause, so an operation that avoids an unavailable or overloaded ledger is not refused for it.
 */
final class RefusalFences {
    private final Int2ObjectHashMap<RefusalCause> causesByLedger = new Int2ObjectHashMap<>();

    void addFence(RefusalCause cause) {
        if (cause.fencedLedger != RefusalCause.NO_FENCE) {
            causesByLedger.put(cause.fencedLedger, cause);
        }
    }

    /** Returns the cause of a fence that covers operation, or null. */
    @Nullable
    RefusalCause findCause(Operation operation) {
        if (causesByLedger.isEmpty()) {
            return null;
        }
        RefusalCause cause = causesByLedger.get(RefusalCause.ALL_LEDGERS);
        for (int index = 0; cause == null && index < operation.participantCount; index++) {
            cause = causesByLedger.get(operation.participants[index]);
        }
        return cause;
    }

    void clearFences() {
        causesByLedger.clear();
    }
}
