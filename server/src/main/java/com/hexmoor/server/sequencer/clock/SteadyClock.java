package com.hexmoor.server.sequencer.clock;

/**
 * The clock that a sequencer shows to its group, as an offset from its monotonic clock in milliseconds. It is the wall clock,
 * except that once it is anchored it follows no step of over MAX_STEP_MILLIS away from the group's time. A sequencer that starts
 * beside an anchored one takes that one's group time, so a large step enters the log only after all sequencers have stopped.
 */
final class SteadyClock {
    /** A smaller step, such as a leap second, is a correction, which the group follows if most clocks make it. */
    static final long MAX_STEP_MILLIS = 5000;

    private long offset;
    private long wallOffset;
    private boolean isAnchored;
    private boolean hasObservedStep;

    static boolean isWithinStep(long firstOffset, long secondOffset) {
        return Math.abs(firstOffset - secondOffset) <= MAX_STEP_MILLIS;
    }

    long getOffset() {
        return offset;
    }

    long getWallOffset() {
        return wallOffset;
    }

    boolean isAnchored() {
        return isAnchored;
    }

    boolean isIgnoringStep() {
        return offset != wallOffset;
    }

    /** Returns whether the ignored step happened after this clock was anchored, rather than before the start. */
    boolean hasObservedStep() {
        return hasObservedStep && isIgnoringStep();
    }

    /** Takes a reading of the wall clock, and returns whether it is the first after a step that this clock ignores. */
    boolean updateWallOffset(long newWallOffset) {
        boolean wasIgnoringStep = isIgnoringStep();
        wallOffset = newWallOffset;
        if (!isAnchored || isWithinStep(wallOffset, offset)) {
            offset = wallOffset;
            return false;
        }
        // The last reading may have been rounded up, which would keep this clock ahead.
        offset -= wasIgnoringStep ? 0 : 1;
        hasObservedStep |= !wasIgnoringStep;
        return !wasIgnoringStep;
    }

    /** Anchors this clock at the wall clock if that is near groupOffset, and otherwise at groupOffset. */
    void anchorAt(long groupOffset) {
        isAnchored = true;
        offset = isWithinStep(wallOffset, groupOffset) ? wallOffset : groupOffset;
    }

    /** Follows a step that the group's time has made too, as after a suspension of this machine alone. */
    void followStepTo(long groupOffset) {
        offset = isWithinStep(wallOffset, groupOffset) ? wallOffset : offset;
    }
}
