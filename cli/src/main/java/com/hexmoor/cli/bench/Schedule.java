package com.hexmoor.cli.bench;

/**
 * The timing of a run, from its start.
 *
 * @param endNanos the end of the load, or UNTIL_EXHAUSTED
 * @param intervalMillis the resolution of the timeline
 */
record Schedule(long warmUpNanos, long endNanos, int intervalMillis) {
    static final long UNTIL_EXHAUSTED = Long.MAX_VALUE;

    boolean isMeasured(long nanos) {
        return nanos >= warmUpNanos && nanos < endNanos;
    }
}
