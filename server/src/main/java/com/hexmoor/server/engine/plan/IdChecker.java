package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.server.engine.rules.IdKeys;
import com.hexmoor.server.runtime.Padded;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.storage.ids.IdIndex;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** Claims the ids of one shard. The index only proposes candidates; the stored record decides. */
public final class IdChecker extends Padded {
    private final IdIndex index;
    private final History history;
    private final HistoryRecord record = new HistoryRecord();
    private final ByteReader reader = new ByteReader();
    private final Operation decoded = new Operation();
    private final int shard;
    private long[] prefetchHashes = {};
    private boolean sameContent;

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    /** Allocated by the claiming thread, so that writing it for every id causes no false sharing. */
    private final class Claim implements LongPredicate {
        final PlanInput input;
        int inputIndex;

        Claim(PlanInput input) {
            this.input = input;
        }

        @Override
        public boolean test(long position) {
            return matchesClaimed(input, inputIndex, position);
        }
    }

    IdChecker(IdIndex index, History history, int shard) {
        this.index = index;
        this.history = history;
        this.shard = shard;
    }

    static int getShard(long idHash, int shardCount) {
        return IdIndex.getPartition(idHash) * shardCount / IdIndex.PARTITION_COUNT;
    }

    /** Claims the ids in this checker's shard of plans, and marks the operations whose ids were already claimed. */
    void claimIds(Plan... plans) {
        prefetchIds(plans);
        var claim = new Claim(plans[0].input);
        for (Plan plan : plans) {
            int limit = plan.idRegions.getLimit(shard);
            for (int item = plan.idRegions.getStart(shard); item < limit; item++) {
                claimId(plan, plan.idOperations[item], claim, plan.idHashes[item]);
            }
        }
    }

    /** Returns the position of the record that claimed the key, or -1. */
    public long findLocation(long hash, long space, long high, long low) {
        return index.find(hash, position -> hasKey(position, space, high, low));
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

    private void claimId(Plan plan, int operation, Claim claim, long idHash) {
        claim.inputIndex = plan.firstIndex + operation;
        long originalPosition = index.findOrInsert(idHash, plan.getPosition(operation), claim);
        if (originalPosition >= 0) {
            plan.originalPositions[operation] = originalPosition;
            plan.hasSameContent[operation] = sameContent;
            plan.isRepeat[operation] = true;
            plan.routes[operation] = Plan.GENERAL;
        }
    }

    private boolean matchesClaimed(PlanInput input, int claimedIndex, long position) {
        int offset = input.payloadOffsets[claimedIndex];
        int length = input.payloadLengths[claimedIndex];
        long space = decodeKeySpace(input.bytes, offset, length);
        if (!hasKey(position, space, decoded.idHigh, IdKeys.getLow(decoded))) {
            return false;
        }
        sameContent = Arrays.equals(
                input.bytes,
                findBodyOffset(input.bytes, offset, length),
                offset + length,
                record.bytes,
                findBodyOffset(record.bytes, record.payloadOffset, record.payloadLength),
                record.payloadOffset + record.payloadLength);
        return true;
    }

    /** Returns the offset that follows a payload's principal. */
    private int findBodyOffset(byte[] bytes, int offset, int length) {
        reader.wrap(bytes, offset, length).readVarint();
        return reader.getOffset();
    }

    private boolean hasKey(long position, long space, long high, long low) {
        history.read(position, record);
        return decodeKeySpace(record.bytes, record.payloadOffset, record.payloadLength) == space
                && decoded.idHigh == high
                && IdKeys.getLow(decoded) == low;
    }

    private long decodeKeySpace(byte[] bytes, int offset, int length) {
        long principal = reader.wrap(bytes, offset, length).readVarint();
        OperationCodec.decode(reader, decoded);
        return IdKeys.getSpace(principal, decoded);
    }
}
