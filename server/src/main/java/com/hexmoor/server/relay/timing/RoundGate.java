package com.hexmoor.server.relay.timing;

/**
 * Limits one kind of a relay's output to one transmission a round. While {@link TickPolicy#getRoundTimeoutNanos batches
 * arrive steadily}, output waits for the event that completes its part of the round. Otherwise only the minimum interval applies.
 */
public final class RoundGate {
    private final TickPolicy ticks;
    private boolean isOpen;
    private long sentNanos;
    private long minIntervalNanos;

    public RoundGate(TickPolicy ticks) {
        this.ticks = ticks;
    }

    /** Lets the next transmission pass without waiting for a further round. */
    public void open() {
        isOpen = true;
    }

    /** Returns the time from which output may be sent. */
    public long getDueNanos() {
        long timeoutNanos = Math.min(sentNanos + ticks.getRoundTimeoutNanos(), ticks.getRoundDeadlineNanos());
        return Math.max(sentNanos + minIntervalNanos, isOpen ? 0 : timeoutNanos);
    }

    /** Records a transmission, which the next follows by at least newMinIntervalNanos. */
    public void onSent(long newMinIntervalNanos, long nowNanos) {
        isOpen = false;
        sentNanos = nowNanos;
        minIntervalNanos = newMinIntervalNanos;
    }
}
