package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.Padded;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.storage.ids.IdIndex;
import com.hexmoor.server.storage.ids.IdKey;
import java.util.Arrays;

/** Claims the ids of one shard. It uses only memory, and leaves what that cannot decide to a cold check. */
final class IdChecker extends Padded {
    private final IdIndex index;
    private final History history;
    private final HistoryRecord record = new HistoryRecord();
    private final RecordMatcher matcher = new RecordMatcher();
    private final int shard;
    private long[] prefetchHashes = {};

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    IdChecker(IdIndex index, History history, int shard) {
        this.index = index;
        this.history = history;
        this.shard = shard;
    }

    static int getShard(long idHash, int shardCount) {
        return IdIndex.getShard(idHash) * shardCount / IdIndex.SHARD_COUNT;
    }

    /** Claims the ids in this checker's shard of plans, and marks the operations that are repeats or pending. */
    void claimIds(Plan... plans) {
        prefetchIds(plans);
        for (Plan plan : plans) {
            long[] fields = plan.idFields;
            int limit = plan.idRegions.getLimit(shard);
            for (int item = plan.idRegions.getStart(shard); item < limit; item++) {
                int operation = plan.idOperations[item];
                long hash = plan.idHashes[item];
                long space = fields[Plan.ID_FIELD_COUNT * item];
                long high = fields[Plan.ID_FIELD_COUNT * item + 1];
                long low = fields[Plan.ID_FIELD_COUNT * item + 2];
                long result = index.claim(hash, space, high, low, plan.getPosition(operation));
                if (result != IdIndex.FRESH) {
                    resolveClaim(plan, operation, new IdKey(hash, space, high, low), result);
                }
            }
        }
    }

    private void prefetchIds(Plan[] plans) {
        int count = 0;
        for (Plan plan : plans) {
            int start = plan.idRegions.getStart(shard);
            int length = plan.idRegions.getLimit(shard) - start;
            if (count + length > prefetchHashes.length) {
                prefetchHashes = Arrays.copyOf(prefetchHashes, 2 * (count + length));
            }
            System.arraycopy(plan.idHashes, start, prefetchHashes, count, length);
            count += length;
        }
        prefetchSum += index.prefetchAll(prefetchHashes, count);
    }

    private void resolveClaim(Plan plan, int operation, IdKey key, long claimResult) {
        if (claimResult < 0 && Outcome.isFirstUse(plan.getKnownOutcome(operation))) {
            index.claimFresh(key, plan.getPosition(operation));
            return;
        }
        PlanInput input = plan.input;
        int offset = input.payloadOffsets[plan.firstIndex + operation];
        int length = input.payloadLengths[plan.firstIndex + operation];
        if (claimResult > 0 && history.isInMemory(claimResult)) {
            history.read(claimResult, record);
            plan.originalPositions[operation] = claimResult;
            plan.hasSameContent[operation] = matcher.hasSameContent(record, input.bytes, offset, length);
            plan.isRepeat[operation] = true;
        } else {
            byte[] payload = Arrays.copyOfRange(input.bytes, offset, offset + length);
            index.startCheck(key, plan.getPosition(operation), claimResult, payload);
            plan.isPending[operation] = true;
        }
        plan.routes[operation] = Plan.GENERAL;
    }
}
