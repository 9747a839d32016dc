package com.hexmoor.server.scheduling;

import com.hexmoor.protocol.codec.ByteReader;
import java.util.Arrays;

/** Reads the batches of {@link EvictedOperations} for a checkpoint, one at a time, while the replica continues. */
public final class EvictedCopy {
    private final EvictedOperations source;
    private final long hash;
    private final long[] positions;
    private final long batchCount;
    private long copiedCount;

    /** source must be {@link EvictedOperations#isSettled settled}. */
    public EvictedCopy(EvictedOperations source) {
        this.source = source;
        hash = source.computeStoredHash();
        positions = source.streamPositions().toArray();
        batchCount = source.streamAllBatches().count();
    }

    /** Returns them in ascending order. The caller must not change the array. */
    public long[] getPositions() {
        return positions;
    }

    /** Any thread may call it. */
    public boolean containsPosition(long position) {
        return Arrays.binarySearch(positions, position) >= 0;
    }

    public boolean isComplete() {
        return copiedCount == batchCount;
    }

    /** Returns whether the files no longer have the operations as they were, so that the copy cannot be completed. */
    public boolean isOutdated() {
        return !isComplete() && (source.getCount() != positions.length || source.computeStoredHash() != hash);
    }

    /** Returns the input of {@link EvictedOperations#restoreBatch}. The copy must be neither complete nor outdated. It blocks. */
    public ByteReader readNextBatch() {
        return source.streamAllBatches()
                .skip(copiedCount++)
                .findFirst()
                .orElseThrow()
                .readContent();
    }
}
