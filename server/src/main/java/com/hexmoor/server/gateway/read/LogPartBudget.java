package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.rpc.FairBudget;

/** Bounds the bytes that the ledgers send for all pending log pages. A page gets shorter as the budget fills. */
final class LogPartBudget {
    private static final long MIN_BUDGET_BYTES = 16 << 20;
    /** The merged pages and their encodings are copies of the parts. */
    private static final int HEAP_DIVISOR = 8;
    /** One page takes at most this part of what its principal may still reserve. */
    private static final int PAGE_DIVISOR = 8;
    /** A part of this size needs no reservation, because the limit on pending queries bounds their sum. */
    private static final int MIN_PART_BYTES = 1 << 10;
    /** An operation with its principal, positions, time and outcome. */
    private static final int MAX_RECORD_BYTES = RecordPayload.MAX_BYTES + 54;

    /** The limit for each ledger's part of one page. */
    record Reservation(long principal, int maxPartBytes, long reservedBytes) {}

    private final FairBudget<Long> budget;

    LogPartBudget(long heapBytes) {
        budget = new FairBudget<>(Math.max(MIN_BUDGET_BYTES, heapBytes / HEAP_DIVISOR));
    }

    Reservation reserveParts(long principal, int ledgerCount, long recordCount) {
        int maxPartBytes = Math.clamp(
                budget.getAvailableAmount(principal) / PAGE_DIVISOR / ledgerCount,
                MIN_PART_BYTES,
                Query.Log.MAX_PART_BYTES);
        long maxBytes =
                Math.min(recordCount * MAX_RECORD_BYTES, (long) ledgerCount * (maxPartBytes + MAX_RECORD_BYTES));
        return new Reservation(principal, maxPartBytes, budget.tryAcquire(principal, maxBytes) ? maxBytes : 0);
    }

    void releaseParts(Reservation reservation) {
        if (reservation.reservedBytes > 0) {
            budget.release(reservation.principal, reservation.reservedBytes);
        }
    }
}
