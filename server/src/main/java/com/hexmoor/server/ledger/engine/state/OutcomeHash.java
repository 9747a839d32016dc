package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.history.RecordDigest;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.runtime.SettingConflictException;
import java.util.TreeMap;

/**
 * An order-independent hash of a ledger's outcomes and other results, with the terms of {@link RecordDigest}. It is summed by ranges of positions, so that replicas that decide
 * in different orders can compare it at the end of any fully decided range.
 */
public final class OutcomeHash {
    /** The encoding has the empty range with this number plus rangeShift, which readers of format version 2 never close. */
    private static final long SHIFT_RANGE_BASE = 1L << 60;

    private final int rangeShift;
    private final TreeMap<Long, Long> openRanges = new TreeMap<>();
    private long currentRange;
    private long currentSum;
    private long closedSum;

    public OutcomeHash(int rangeShift) {
        this.rangeShift = rangeShift;
    }

    /** Adds the sum of the hashes of outcomes that are all in the range of position. */
    public void addHash(long position, long hash) {
        long range = position >>> rangeShift;
        if (range != currentRange) {
            storeCurrentSum();
            currentRange = range;
        }
        currentSum += hash;
    }

    /** Returns the hash of every outcome so far. */
    public long getTotal() {
        return closedSum
                + currentSum
                + openRanges.values().stream().mapToLong(sum -> sum).sum();
    }

    /** Returns the hash of the outcomes before the range that holds the position after decidedPosition. */
    public ReplicaReport.Hash closeRanges(long decidedPosition) {
        storeCurrentSum();
        long firstOpenRange = (decidedPosition + 1) >>> rangeShift;
        while (!openRanges.isEmpty() && openRanges.firstKey() < firstOpenRange) {
            closedSum += openRanges.pollFirstEntry().getValue();
        }
        return new ReplicaReport.Hash(firstOpenRange << rangeShift, ReplicaReport.Scope.OUTCOMES, closedSum);
    }

    public void encode(ByteWriter out) {
        storeCurrentSum();
        out.writeLong(closedSum).writeVarint(openRanges.size() + 1);
        out.writeVarint(SHIFT_RANGE_BASE + rangeShift).writeLong(0);
        openRanges.forEach((range, sum) -> out.writeVarint(range).writeLong(sum));
    }

    /** Throws SettingConflictException if the sums are of other ranges, unless rangeShift is 0, which only skips them. */
    public void decode(ByteReader in) {
        closedSum = in.readLong();
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            long range = in.readVarint();
            long sum = in.readLong();
            if (range < SHIFT_RANGE_BASE) {
                openRanges.put(range, sum);
            } else if (rangeShift > 0 && range != SHIFT_RANGE_BASE + rangeShift) {
                throw new SettingConflictException(
                        "hash_range_bits=%d cannot change: the checkpoint was created with %d"
                                .formatted(rangeShift, range - SHIFT_RANGE_BASE));
            }
        }
    }

    private void storeCurrentSum() {
        if (currentSum != 0) {
            openRanges.merge(currentRange, currentSum, Long::sum);
            currentSum = 0;
        }
    }
}
