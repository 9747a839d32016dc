package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** Computes the {@link UndecidedHash} of each operation of an {@link EvictedBatch} from its encoding, so that a sibling confirms the stored bytes. */
final class BatchHasher {
    /** Ascending. The other arrays have the same indexes. */
    final long[] positions;

    final long[] hashTerms;
    private final int[] failures;

    /** Hashes the operations of an encoded graph. {@link #addEntry} must follow for each of its entries. */
    BatchHasher(ByteReader in) {
        var positionList = new LongArrayList();
        var termList = new LongArrayList();
        var failureList = new IntArrayList();
        GraphCodec.visitDecisions(in, decision -> {
            positionList.addLong(decision.position);
            termList.addLong(UndecidedHash.hashVerdicts(decision));
            failureList.addInt(decision.getFailure());
        });
        positions = positionList.toLongArray();
        hashTerms = termList.toLongArray();
        failures = failureList.toIntArray();
    }

    /** precedingReserved has the bounds of what the account's earlier undecided entries add to its reserved amount. */
    void addEntry(long account, StoredEntry entry, long decidedBalance, Bounds precedingReserved) {
        int index = Arrays.binarySearch(positions, entry.position);
        if (failures[index] == ReadSet.NO_FAILURE) {
            hashTerms[index] += entry.hashEffects(account);
        }
        if (entry.code != Entry.SETTLED && entry.rank < failures[index] >> Outcome.CODE_BITS) {
            ReservedBounds reserved = null;
            if (entry.hasReservedBounds) {
                reserved = new ReservedBounds(null, 0, entry.addedReservedAmount);
                reserved.copyFrom(precedingReserved);
                reserved.addCommitted(entry.lowestReservedAmount - reserved.getLow());
            }
            hashTerms[index] += entry.hashWaitingCheck(account, decidedBalance, reserved);
        }
    }
}
