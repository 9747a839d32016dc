package com.hexmoor.server.sequencer.clock;

/** Detects changes in the offset of another node's wall clock from this node's monotonic clock, in milliseconds. */
public final class OffsetMonitor {
    private long lowerOffset = GroupClock.UNKNOWN_OFFSET;
    private long upperOffset = GroupClock.UNKNOWN_OFFSET;

    /** Intersects the bounds of a round trip with the earlier ones. Returns false, and replaces them, if they are disjoint. */
    public boolean intersectBounds(long epochMillis, long sendMillis, long nowMillis) {
        lowerOffset = Math.max(lowerOffset, epochMillis - nowMillis);
        upperOffset = Math.min(upperOffset, epochMillis - sendMillis);
        if (lowerOffset - upperOffset < GroupClock.ROUNDING_ERROR_MILLIS) {
            return true;
        }
        lowerOffset = epochMillis - nowMillis;
        upperOffset = epochMillis - sendMillis;
        return false;
    }
}
