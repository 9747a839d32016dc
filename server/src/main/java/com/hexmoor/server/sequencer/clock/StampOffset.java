package com.hexmoor.server.sequencer.clock;

/**
 * The constant error of one gateway's stamps. It is measured only against times that rounds have confirmed, so a corrected stamp
 * stays independent of any later fault of this node's clock. A delayed chunk has the same stamp as one from a slow clock, so a
 * negative offset also needs a reading of the gateway's clock, which a delay can only raise.
 */
final class StampOffset {
    /** Enough that some of these chunks have had about the shortest delay. */
    private static final int SAMPLE_COUNT = 32;

    /** Readings start at this sampleCount, so that a few late chunks cause no request. */
    private static final int MIN_SAMPLE_COUNT_FOR_READING = 24;

    private long offsetMillis;
    private long maxSampleMillis = Long.MIN_VALUE;
    private int sampleCount;
    private long upperOffsetMillis = GroupClock.NO_UPPER_OFFSET;

    long correctStamp(long stampMillis) {
        return stampMillis - offsetMillis;
    }

    /** Adds a chunk that had arrived by confirmedEpochMillis. */
    void addSample(long stampMillis, long confirmedEpochMillis) {
        maxSampleMillis = Math.max(maxSampleMillis, stampMillis - confirmedEpochMillis);
        sampleCount = Math.min(sampleCount + 1, SAMPLE_COUNT);
        if (sampleCount == SAMPLE_COUNT && (maxSampleMillis >= 0 || upperOffsetMillis != GroupClock.NO_UPPER_OFFSET)) {
            offsetMillis = Math.max(maxSampleMillis, Math.min(0, upperOffsetMillis));
            discardSamples();
        }
    }

    boolean needsReading() {
        return sampleCount >= MIN_SAMPLE_COUNT_FOR_READING && maxSampleMillis < 0;
    }

    /** Adds the gateway's reply to a request that was sent after confirmedEpochMillis. */
    void addReading(long gatewayEpochMillis, long confirmedEpochMillis) {
        if (needsReading()) {
            upperOffsetMillis = Math.min(upperOffsetMillis, gatewayEpochMillis - confirmedEpochMillis);
        }
    }

    /** Must follow each stamp that agrees with the group's time, because rounds otherwise sample only the late chunks. */
    void discardSamples() {
        maxSampleMillis = Long.MIN_VALUE;
        sampleCount = 0;
        upperOffsetMillis = GroupClock.NO_UPPER_OFFSET;
    }
}
