package com.hexmoor.server.relay.log;

import java.util.ArrayDeque;

/** Measures by how much a candidate sequencer announces committed positions before the current one. */
final class FeedComparison {
    private static final long DURATION_NANOS = 400_000_000;

    private record Announcement(long position, long receivedNanos) {}

    /** The positions that only one of the two sequencers has announced. */
    private final ArrayDeque<Announcement> unmatched = new ArrayDeque<>();

    private boolean isCandidateAhead;
    private long highestPosition;
    private long leadSumNanos;
    private int sampleCount;
    private boolean isCandidateHeard;
    private long endNanos;

    /** The current sequencer has announced position. The comparison ends at timeoutNanos if the candidate stays silent. */
    FeedComparison(long position, long timeoutNanos) {
        highestPosition = position;
        endNanos = timeoutNanos;
    }

    void addPosition(boolean isCandidate, long position, long nowNanos) {
        if (isCandidate && !isCandidateHeard) {
            // The time that the candidate's link took to open is not its delay.
            isCandidateHeard = true;
            endNanos = nowNanos + DURATION_NANOS;
            if (position < highestPosition) {
                unmatched.add(new Announcement(highestPosition, nowNanos));
            }
        }
        if (isCandidate != isCandidateAhead) {
            matchThrough(position, nowNanos);
        }
        if (position > highestPosition) {
            highestPosition = position;
            if (isCandidateHeard) {
                isCandidateAhead = isCandidate;
                unmatched.add(new Announcement(position, nowNanos));
            }
        }
    }

    boolean isCandidateHeard() {
        return isCandidateHeard;
    }

    long getEndNanos() {
        return endNanos;
    }

    /** Ends the comparison, and returns the candidate's mean lead, which is negative if it is slower and 0 on an idle log. */
    long computeLeadNanos(long nowNanos) {
        matchThrough(Long.MAX_VALUE, nowNanos);
        return leadSumNanos / Math.max(1, sampleCount);
    }

    private void matchThrough(long position, long nowNanos) {
        while (!unmatched.isEmpty() && unmatched.element().position <= position) {
            long delayNanos = nowNanos - unmatched.remove().receivedNanos;
            leadSumNanos += isCandidateAhead ? delayNanos : -delayNanos;
            sampleCount++;
        }
    }
}
