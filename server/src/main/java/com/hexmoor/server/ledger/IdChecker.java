package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.server.storage.History;
import com.hexmoor.server.storage.HistoryRecord;
import com.hexmoor.server.storage.IdIndex;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.agrona.collections.IntArrayList;

/** Claims ids for one worker. The index only proposes candidates; the stored record decides. */
final class IdChecker {
    private final long[] prefetchHashes = new long[256];
    private final IdIndex index;
    private final History history;
    private final HistoryRecord record = new HistoryRecord();
    private final ByteReader reader = new ByteReader();
    private final Operation decoded = new Operation();
    private final LongPredicate matchesClaimed = this::matchesClaimed;
    private Plan claimedPlan;
    private int claimedIndex;

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    IdChecker(IdIndex index, History history, Plan initialPlan) {
        this.index = index;
        this.history = history;
        this.claimedPlan = initialPlan;
    }

    static int getShard(long idHash, int shardCount) {
        return IdIndex.getPartition(idHash) * shardCount / IdIndex.PARTITION_COUNT;
    }

    /** Claims the ids of the operations of plan that have the given indexes. */
    void claimIds(Plan plan, IntArrayList operationIndexes) {
        claimedPlan = plan;
        for (int start = 0; start < operationIndexes.size(); start += prefetchHashes.length) {
            int count = Math.min(operationIndexes.size() - start, prefetchHashes.length);
            for (int item = 0; item < count; item++) {
                prefetchHashes[item] = plan.operations[operationIndexes.getInt(start + item)].idHash;
            }
            prefetchSum += index.prefetchAll(prefetchHashes, count);
            for (int item = 0; item < count; item++) {
                claim(operationIndexes.getInt(start + item));
            }
        }
    }

    /** Returns the location of the record that claimed the key, or -1. */
    long findLocation(long hash, long space, long high, long low) {
        return index.find(hash, location -> hasKey(location, space, high, low));
    }

    private void claim(int operationIndex) {
        claimedIndex = operationIndex;
        PlannedOperation operation = claimedPlan.operations[operationIndex];
        long originalLocation = index.findOrInsert(operation.idHash, operation.location, matchesClaimed);
        // Writing only the rare case keeps the operation's cache line shared between workers.
        if (originalLocation >= 0) {
            operation.originalLocation = originalLocation;
            operation.needsDecision = true;
        }
    }

    private boolean matchesClaimed(long location) {
        PlannedOperation operation = claimedPlan.operations[claimedIndex];
        byte[] bytes = claimedPlan.bytes;
        long space = decodeKeySpace(bytes, operation.payloadOffset, operation.payloadLength);
        if (!hasKey(location, space, decoded.idHigh, IdKeys.getLow(decoded))) {
            return false;
        }
        reader.wrap(record.bytes, record.payloadOffset, record.payloadLength).readVarint();
        operation.sameContent = Arrays.equals(
                bytes,
                operation.bodyOffset,
                operation.payloadOffset + operation.payloadLength,
                record.bytes,
                reader.getOffset(),
                record.payloadOffset + record.payloadLength);
        return true;
    }

    private boolean hasKey(long location, long space, long high, long low) {
        history.read(location, record);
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
