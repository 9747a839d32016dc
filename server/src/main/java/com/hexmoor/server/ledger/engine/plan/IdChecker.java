package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.ledger.ids.IdRecords;
import com.hexmoor.server.runtime.Padded;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Claims the ids of plans. It never waits for the disk, and leaves what it cannot decide to a cold check. */
final class IdChecker extends Padded {
    private final IdIndex index;
    private final History history;
    private final HistoryRecord record = new HistoryRecord();
    private final RecordMatcher matcher = new RecordMatcher();

    private long[] prefetchHashes = {};

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    IdChecker(IdIndex index, History history) {
        this.index = index;
        this.history = history;
    }

    /** Claims plan's ids, and marks the operations that are repeats or pending. Plans must come in order. */
    void claimIds(Plan plan) {
        if (plan.operationCount > prefetchHashes.length) {
            prefetchHashes = new long[plan.idHashes.length];
        }
        System.arraycopy(plan.idHashes, 0, prefetchHashes, 0, plan.operationCount);
        prefetchSum += index.prefetchAll(prefetchHashes, plan.operationCount);
        long[] fields = plan.idFields;
        for (int operation = 0; operation < plan.operationCount; operation++) {
            long hash = plan.idHashes[operation];
            long space = fields[Plan.ID_FIELD_COUNT * operation];
            long high = fields[Plan.ID_FIELD_COUNT * operation + 1];
            long low = fields[Plan.ID_FIELD_COUNT * operation + 2];
            long result = index.claim(hash, space, high, low, plan.getPosition(operation));
            if (result != IdIndex.FRESH) {
                resolveClaim(plan, operation, new IdKey(hash, space, high, low), result);
            }
        }
    }

    private void resolveClaim(Plan plan, int operation, IdKey key, long claimResult) {
        long position = plan.getPosition(operation);
        long candidate = claimResult;
        if (claimResult < 0) {
            candidate = Outcome.isFirstUse(plan.getKnownOutcome(operation))
                    ? IdIndex.FRESH
                    : index.searchWithoutWaiting(key, position, claimResult);
        }
        if (candidate == IdIndex.FRESH) {
            index.claimFresh(key, position);
            return;
        }
        PlanInput input = plan.input;
        int offset = input.payloadOffsets[plan.firstIndex + operation];
        int length = input.payloadLengths[plan.firstIndex + operation];
        IdRecords.Original original = index.findKnownOriginal(key, position);
        if (original == null && candidate > 0) {
            original = matchCandidate(candidate, key, input.bytes, offset, length);
        }
        if (original != null) {
            plan.originals[operation] = original;
            plan.isRepeat[operation] = true;
        } else {
            byte[] payload = Arrays.copyOfRange(input.bytes, offset, offset + length);
            index.startCheck(key, position, claimResult, payload);
            plan.isPending[operation] = true;
            for (int check = plan.getCheckStart(operation); check < plan.getCheckLimit(operation); check++) {
                plan.checks.markIdPending(check);
            }
        }
        plan.routes[operation] = Plan.GENERAL;
    }

    /** Returns null if the record at candidate claims another key, or if that or its outcome could need the disk. */
    private IdRecords.@Nullable Original matchCandidate(
            long candidate, IdKey key, byte[] bytes, int offset, int length) {
        // An original in memory may be decided before the operation runs, which then reads its outcome.
        int outcome = Outcome.UNDECIDED;
        if (history.isInMemory(candidate)) {
            history.read(candidate, record);
        } else if (history.tryReadCached(candidate, record) && record.outcome != Outcome.UNDECIDED) {
            outcome = record.outcome;
            // A flood of retries is searched in batches, on other threads.
            index.getReadAhead().addSlowClaim();
        } else {
            return null;
        }
        return matcher.claimsKey(record, key)
                ? new IdRecords.Original(
                        candidate, record.timeMillis, outcome, matcher.hasSameContent(record, bytes, offset, length))
                : null;
    }
}
