package com.hexmoor.server.ledger.engine;

import com.hexmoor.server.files.BitMixer;

/**
 * Chooses the positions at which all replicas of a ledger hash their state: before its first record in each interval of batch
 * time. The intervals of different ledgers are offset, so that a node's replicas do not hash together.
 */
final class CommonPositions {
    /** It is no setting, because replicas with different values would have no position in common. */
    private static final long INTERVAL_MILLIS = 500;
    /** A hash takes time for each undecided operation. From this many on, only one interval in SPARSE_STRIDE has one. */
    private static final int SPARSE_UNDECIDED_COUNT = 16_384;

    private static final int SPARSE_STRIDE = 8;

    private final long offsetMillis;
    private long nextIntervalMillis;

    CommonPositions(int ledger) {
        offsetMillis = Math.floorMod(BitMixer.mix(ledger), INTERVAL_MILLIS);
    }

    /** Returns whether a common position precedes the next record, which has timeMillis. */
    boolean advanceTo(long timeMillis, long undecidedCount) {
        if (timeMillis < nextIntervalMillis) {
            return false;
        }
        long interval = (timeMillis + offsetMillis) / INTERVAL_MILLIS;
        nextIntervalMillis = (interval + 1) * INTERVAL_MILLIS - offsetMillis;
        return undecidedCount < SPARSE_UNDECIDED_COUNT || interval % SPARSE_STRIDE == 0;
    }
}
