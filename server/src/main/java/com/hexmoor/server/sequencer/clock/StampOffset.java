package com.hexmoor.server.sequencer.clock;

/**
 * The constant error of one gateway's stamps. It is measured only against times that rounds have confirmed, so a corrected stamp
 * stays independent of any later fault of this node's clock. It includes the shortest delay of a chunk.
 */
final class StampOffset {
    /** Enough that some of these chunks have had about the shortest delay. */
    private static final int SAMPLE_COUNT = 32;

    private long offsetMillis;
    private long maxSampleMillis = Long.MIN_VALUE;
    private int sampleCount;

    long correctStamp(long stampMillis) {
        return stampMillis - offsetMillis;
    }

    /** Adds a chunk that had arrived by confirmedEpochMillis. */
    void addSample(long stampMillis, long confirmedEpochMillis) {
        maxSampleMillis = Math.max(maxSampleMillis, stampMillis - confirmedEpochMillis);
        if (++sampleCount == SAMPLE_COUNT) {
            offsetMillis = maxSampleMillis;
            discardSamples();
        }
    }

    /** Must follow each stamp that agrees with the group's time, because rounds otherwise sample only the late chunks. */
    void discardSamples() {
        maxSampleMillis = Long.MIN_VALUE;
        sampleCount = 0;
    }
}
