package com.hexmoor.server.sequencer.clock;

import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.FetchClock;
import org.jspecify.annotations.Nullable;

/**
 * Bounds of the wall clock of a node that is no sequencer, as offsets from this node's monotonic clock in milliseconds.
 * They widen with age instead of expiring, so that they also hold right after a pause of this node.
 */
final class WitnessClock {
    /** Two clocks that differ by over 1 ms in this many have jumped. It exceeds the fastest slew of chrony, 1 in 12. */
    private static final long MIN_SLEW_INTERVAL_MILLIS = 8;

    final int peer;

    private final PeerLinks links;
    private final OffsetMonitor offsetMonitor = new OffsetMonitor();
    private long offsetChangeMillis;
    private @Nullable Link requestLink;
    private long requestMillis;
    private long requestGeneration;
    private long answeredGeneration = -1;
    private long sampleMillis;
    private long lowerOffset = GroupClock.UNKNOWN_OFFSET;
    private long upperOffset = GroupClock.NO_UPPER_OFFSET;

    /** How fast the offset left its bounds before the last reply, as it does while either clock is slewed. */
    private double excessRate;

    /** The time since the last reply during which this node was paused. */
    private long pausedMillis;

    /** Whether this clock has been near the group's time, and has made no large step since. */
    private boolean isSteady;

    WitnessClock(PeerLinks links, int peer) {
        this.links = links;
        this.peer = peer;
    }

    boolean hasRequested(long generation) {
        return requestGeneration >= generation;
    }

    boolean hasAnswered(long generation) {
        return answeredGeneration >= generation;
    }

    boolean isUnchangedSince(long timeMillis) {
        return offsetChangeMillis < timeMillis;
    }

    boolean isSteady() {
        return isSteady;
    }

    void markSteadyIfNear(long groupOffset) {
        isSteady |= SteadyClock.isWithinStep(lowerOffset, groupOffset)
                && SteadyClock.isWithinStep(upperOffset, groupOffset);
    }

    long getLowerOffset(long nowMillis) {
        return lowerOffset
                - GroupClock.computeSlewMillis(sampleMillis, nowMillis)
                + Math.min(0, estimateExcessMillis(nowMillis));
    }

    long getUpperOffset(long nowMillis) {
        return upperOffset
                + GroupClock.computeSlewMillis(sampleMillis, nowMillis)
                + Math.max(0, estimateExcessMillis(nowMillis));
    }

    void reduceLowerOffset(long millis) {
        lowerOffset -= millis;
        pausedMillis += millis;
    }

    /** Returns for how long this node has run since the last reply. */
    long getSilenceMillis(long nowMillis) {
        return nowMillis - sampleMillis - pausedMillis;
    }

    /** Sends a request, unless the previous one is unanswered. */
    void sendRequest(long nowMillis, long generation) {
        Link link = links.getLink(peer);
        if (!link.equals(requestLink)) {
            requestLink = link;
            requestMillis = nowMillis;
            requestGeneration = generation;
            link.send(SchemaMessages.encodeMessage(FetchClock.getDefaultInstance()));
        }
    }

    /** Intersects the reply's bounds with the previous ones, unless they are disjoint because the clock has jumped. */
    void onReply(Link link, long epochMillis, long nowMillis) {
        if (!link.equals(requestLink)) {
            return;
        }
        requestLink = null;
        answeredGeneration = requestGeneration;
        if (!offsetMonitor.intersectBounds(epochMillis, requestMillis, nowMillis)) {
            offsetChangeMillis = nowMillis;
        }
        isSteady &= SteadyClock.isWithinStep(epochMillis - nowMillis, upperOffset)
                && SteadyClock.isWithinStep(epochMillis - requestMillis, lowerOffset);
        long ageMillis = nowMillis - sampleMillis;
        excessRate = 0;
        long lower = Math.max(epochMillis - nowMillis, getLowerOffset(nowMillis));
        long upper = Math.min(epochMillis - requestMillis, getUpperOffset(nowMillis));
        if (lower > upper && lower - upper <= ageMillis / MIN_SLEW_INTERVAL_MILLIS) {
            excessRate = (double) (lower == epochMillis - nowMillis ? lower - upper : upper - lower) / ageMillis;
        }
        lowerOffset = lower <= upper ? lower : epochMillis - nowMillis;
        upperOffset = lower <= upper ? upper : epochMillis - requestMillis;
        sampleMillis = nowMillis;
        pausedMillis = 0;
    }

    private long estimateExcessMillis(long nowMillis) {
        return (long) (excessRate * (nowMillis - sampleMillis));
    }
}
