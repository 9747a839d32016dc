package com.hexmoor.server.sequencer.clock;

import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The median of the sequencers' {@link SteadyClock}s, which a minority of wrong clocks cannot move. Every Raft message has its sender's
 * time, which is a lower bound of that clock, and the reply to a clock request also gives an upper bound. The
 * previous median stands in for a silent peer, so it decides between two clocks that disagree. A majority of all
 * clocks, with those of the {@link ClockWitnesses}, overrules the median within the range of the sequencers' clocks, and
 * without that limit while all sequencers are starting. So the time moves with the monotonic clocks unless a majority of the
 * clocks that have answered agrees, and a running group follows no large step. Each clock is held as
 * its offset from the monotonic clock, in milliseconds.
 */
public final class GroupClock {
    static final long UNKNOWN_OFFSET = Long.MIN_VALUE / 2;
    public static final long UNKNOWN_TIME = Long.MIN_VALUE;
    static final long NO_UPPER_OFFSET = Long.MAX_VALUE / 2;
    private static final long SAMPLE_LIFETIME_MILLIS = 1000;

    /** Delayed samples lower the time by at most 1 ms in this many, which still outruns the drift of a clock. */
    private static final long SLEW_INTERVAL_MILLIS = 256;

    /** A clock that leaves the median by this much at once has jumped, and not drifted. */
    static final long MIN_JUMP_MILLIS = 50;

    /** An offset is the difference of two times that are each rounded to milliseconds. */
    static final long ROUNDING_ERROR_MILLIS = 2;

    /** A smaller difference between clocks does not stop the log, since a delayed message can look the same. */
    private static final long MIN_DISPUTE_MILLIS = 1000;

    /** The caller updates this clock at least this often, so that a gap of MIN_JUMP_MILLIS is a pause or a jump. */
    public static final long MAX_UPDATE_INTERVAL_NANOS = 25_000_000;

    /** After a gap, every clock that runs has answered a request within this time. */
    private static final long GAP_TIMEOUT_MILLIS = 500;

    private static final class PeerClock {
        long lowerOffset = UNKNOWN_OFFSET;
        long sampleMillis;
        long upperOffset = NO_UPPER_OFFSET;
        long replyMillis;
        boolean isAnchored;

        /** The step of the wall clock that the peer's {@link SteadyClock} ignored at its last reply, or 0. */
        long ignoredStepMillis;

        boolean hasObservedStep;

        /** The peer's group time, less its own clock. */
        long groupLeadMillis;

        /** What the gaps since the sample have taken from lowerOffset, unless they have turned out to be jumps. */
        long discountMillis;

        boolean isSilent(long nowMillis) {
            return lowerOffset == UNKNOWN_OFFSET || nowMillis - sampleMillis > SAMPLE_LIFETIME_MILLIS;
        }

        long getUpperOffset(long nowMillis) {
            return nowMillis - replyMillis > SAMPLE_LIFETIME_MILLIS ? NO_UPPER_OFFSET : upperOffset;
        }
    }

    private final ClockWitnesses witnesses;
    private final SteadyClock ownClock = new SteadyClock();

    private final NodeRuntime runtime;
    private List<Integer> peers = List.of();
    private PeerClock[] peerClocks = {};
    private long[] sortedOffsets = {};
    private long[] lowerBounds = {};
    private long[] upperBounds = {};
    private long groupOffset = UNKNOWN_OFFSET;
    private long lastUpdateMillis;
    private long lastActiveMillis;
    private boolean hasSampledMajority;
    private boolean isDisputed;
    private long majorityStepMillis;

    /** Whether this node has heard from enough peers since its start to know whether one is anchored. */
    private boolean hasHeardPeers;

    /** The value of groupOffset before a gap, to which new samples may return it until gapDeadlineMillis. */
    private long offsetBeforeGap = UNKNOWN_OFFSET;

    private long gapEndMillis;
    private long gapDeadlineMillis;
    private long gapGeneration;
    private boolean hasReplySinceGap;

    /** Whether this node's clock had jumped or drifted away from all peers that were not silent, when those were at least two. */
    private boolean isOwnClockWrong;

    /** This node's offset when isOwnClockWrong was last computed. */
    private long classifiedOwnOffset;

    /** The highest offset that those peers have exceeded since this node's clock became the outlier. */
    private long maxLowerOffset = UNKNOWN_OFFSET;

    /** The lowest offset that those peers have been below since this node's clock became the outlier. */
    private long minUpperOffset = NO_UPPER_OFFSET;

    /** When groupOffset was last compared with a peer that could correct the drift of the monotonic clock. */
    private long lastCorrectionMillis;

    public GroupClock(NodeRuntime runtime, List<Integer> peers) {
        this.runtime = runtime;
        witnesses = new ClockWitnesses(runtime);
        setPeers(peers);
        ownClock.updateWallOffset(runtime.getEpochMillis() - getMonotonicMillis());
    }

    /** Sets the node indexes of the other sequencers whose clocks count. */
    public void setPeers(List<Integer> newPeers) {
        peerClocks = newPeers.stream()
                .map(peer -> peers.contains(peer) ? peerClocks[peers.indexOf(peer)] : new PeerClock())
                .toArray(PeerClock[]::new);
        peers = newPeers;
        sortedOffsets = new long[peers.size() + 1];
        lowerBounds = new long[sortedOffsets.length + ClockWitnesses.MAX_COUNT];
        upperBounds = new long[lowerBounds.length];
    }

    /** Notes what a reply of peer says about its {@link SteadyClock}. */
    public void setPeerAnchored(int peer, boolean isAnchored, long groupLeadMillis) {
        int slot = peers.indexOf(peer);
        if (slot >= 0) {
            peerClocks[slot].isAnchored = isAnchored;
            peerClocks[slot].groupLeadMillis = groupLeadMillis;
        }
    }

    /** Notes the results of {@link #getIgnoredStepMillis} and {@link #hasObservedStep} in a reply of peer. */
    public void setPeerStep(int peer, long ignoredStepMillis, boolean hasObservedStep) {
        int slot = peers.indexOf(peer);
        if (slot >= 0) {
            peerClocks[slot].ignoredStepMillis = ignoredStepMillis;
            peerClocks[slot].hasObservedStep = hasObservedStep;
        }
    }

    /**
     * Returns whether the sample counts. Once this node is anchored, a distant one does only if its message says that the peer is
     * anchored too, because a peer that has just started shows its wall clock.
     */
    public boolean addSample(int peer, long epochMillis, boolean isSenderAnchored) {
        int slot = peers.indexOf(peer);
        long nowMillis = getMonotonicMillis();
        discountGap(nowMillis);
        long offset = epochMillis - nowMillis;
        if (slot < 0 || (ownClock.isAnchored() && !isSenderAnchored && isDistant(offset))) {
            return false;
        }
        PeerClock sender = peerClocks[slot];
        if (offset >= sender.getUpperOffset(nowMillis) + MIN_JUMP_MILLIS) {
            sender.upperOffset = NO_UPPER_OFFSET;
        }
        sender.lowerOffset = offset;
        sender.discountMillis = 0;
        sender.sampleMillis = nowMillis;
        updateOffset(nowMillis);
        hasSampledMajority = hasSampledMajority
                || Arrays.stream(peerClocks)
                                .filter(clock -> clock.lowerOffset != UNKNOWN_OFFSET)
                                .count()
                        >= getMajority();
        return true;
    }

    /** Notes that the clock of peer showed epochMillis no earlier than the monotonic time requestNanos. */
    public void addUpperBound(int peer, long epochMillis, long requestNanos) {
        PeerClock clock = peerClocks[peers.indexOf(peer)];
        clock.upperOffset = epochMillis - requestNanos / 1_000_000;
        clock.replyMillis = getMonotonicMillis();
        discountGap(clock.replyMillis);
        hasReplySinceGap |= requestNanos / 1_000_000 >= gapEndMillis;
        long peerGroupOffset = clock.lowerOffset + clock.groupLeadMillis;
        if (!ownClock.isAnchored()
                && clock.isAnchored
                && (clock.upperOffset - clock.lowerOffset <= MIN_DISPUTE_MILLIS
                        || SteadyClock.isWithinStep(ownClock.getWallOffset(), peerGroupOffset))) {
            anchorAt(peerGroupOffset);
        }
    }

    /** Returns the time of this node's {@link SteadyClock}, for its peers. */
    public long getOwnEpochMillis() {
        long nowMillis = getMonotonicMillis();
        return nowMillis + readOwnOffset(nowMillis);
    }

    /** Returns how far the group's time was ahead of this node's {@link SteadyClock} at the last update. */
    public long getGroupLeadMillis() {
        return groupOffset == UNKNOWN_OFFSET ? 0 : groupOffset - ownClock.getOffset();
    }

    public boolean isAnchored() {
        return ownClock.isAnchored();
    }

    /** Returns this node's wall clock minus its {@link SteadyClock}. */
    public long getIgnoredStepMillis() {
        readOwnOffset(getMonotonicMillis());
        return ownClock.getWallOffset() - ownClock.getOffset();
    }

    public boolean hasObservedStep() {
        return ownClock.hasObservedStep();
    }

    /** Returns the large step away from the group's time that most clocks have made, with a sequencer's among them, or 0. */
    public long getMajorityStepMillis() {
        return majorityStepMillis;
    }

    /** Returns the group's time, or this node's before any sample. A leader has at least the sample of a vote. */
    public long getEpochMillis() {
        long nowMillis = getMonotonicMillis();
        updateOffset(nowMillis);
        return groupOffset == UNKNOWN_OFFSET ? runtime.getEpochMillis() : nowMillis + capGroupOffset(nowMillis);
    }

    /**
     * Returns whether a sequencer's clock is far from the group's time, and a majority of all clocks may be too. That includes
     * a {@link #getMajorityStepMillis majority step}, since the monotonic clocks may have stood still.
     */
    public boolean isDisputed() {
        return isDisputed;
    }

    /**
     * Returns the group's time, or UNKNOWN_TIME if it is disputed, may be behind by a pause of this node, or lacks the
     * witnesses' answers of generation.
     */
    public long getCurrentEpochMillis(long generation) {
        long epochMillis = getEpochMillis();
        boolean isCurrent = !isDisputed
                && !isGapUnresolved(lastUpdateMillis)
                && witnesses.haveAnswered(Math.max(generation, gapGeneration));
        return isCurrent ? epochMillis : UNKNOWN_TIME;
    }

    /** Returns whether a witness has answered a request of generation with the offset that it had at sinceNanos. */
    boolean hasUnchangedWitness(long generation, long sinceNanos) {
        return witnesses.getClocks().stream()
                .anyMatch(clock -> clock.hasAnswered(generation) && clock.isUnchangedSince(sinceNanos / 1_000_000));
    }

    /** Makes the witnesses' next requests due now, and returns their generation. */
    public long expediteWitnessRequests() {
        return witnesses.expediteRequests();
    }

    public void onWitnessReply(Link link, long epochMillis) {
        discountGap(getMonotonicMillis());
        witnesses.onReply(link, epochMillis);
        if (ownClock.isAnchored() && !isGapUnresolved(getMonotonicMillis())) {
            for (WitnessClock clock : witnesses.getClocks()) {
                clock.markSteadyIfNear(groupOffset);
            }
        }
    }

    public void doWork(long nowNanos, boolean isTermConfirmed) {
        hasHeardPeers = isTermConfirmed;
        discountGap(getMonotonicMillis());
        witnesses.sendRequestsIfDue(nowNanos);
    }

    /** Returns the most that two right clocks drift apart between the monotonic times fromMillis and toMillis. */
    static long computeSlewMillis(long fromMillis, long toMillis) {
        return toMillis / SLEW_INTERVAL_MILLIS - fromMillis / SLEW_INTERVAL_MILLIS;
    }

    private boolean isGapUnresolved(long nowMillis) {
        return groupOffset < offsetBeforeGap - MIN_JUMP_MILLIS / 2
                && (nowMillis < gapDeadlineMillis || !hasReplySinceGap);
    }

    /**
     * A forward jump of the monotonic clock looks like a pause, and would move every extrapolated time. So the lower bounds
     * do not advance during a gap; the upper bounds hold in both cases.
     */
    private void discountGap(long nowMillis) {
        long gapMillis = nowMillis - lastActiveMillis;
        lastActiveMillis = nowMillis;
        if (gapMillis < MIN_JUMP_MILLIS || groupOffset == UNKNOWN_OFFSET) {
            return;
        }
        if (isGapUnresolved(nowMillis - gapMillis)) {
            // Only the time between gaps counts, but a new timeout for each could stop the log for good after a jump.
            gapDeadlineMillis += gapMillis;
        } else {
            offsetBeforeGap = groupOffset;
            gapDeadlineMillis = nowMillis + GAP_TIMEOUT_MILLIS;
            for (PeerClock clock : peerClocks) {
                clock.discountMillis = 0;
            }
        }
        gapEndMillis = nowMillis;
        gapGeneration = witnesses.expediteRequests();
        hasReplySinceGap = false;
        groupOffset -= gapMillis;
        for (PeerClock clock : peerClocks) {
            if (clock.lowerOffset != UNKNOWN_OFFSET) {
                clock.lowerOffset -= gapMillis;
                clock.discountMillis += gapMillis;
            }
        }
        witnesses.reduceLowerOffsets(gapMillis);
    }

    private void updateOffset(long nowMillis) {
        discountGap(nowMillis);
        readOwnOffset(nowMillis);
        followCorrection(nowMillis);
        long ownOffset = ownClock.getOffset();
        correctDrift(nowMillis, ownOffset);
        // A median can replace a sample only once it has been taken over a majority without this node's clock.
        long lowerOffset = findMedian(
                ownOffset, clock -> hasSampledMajority && clock.isSilent(nowMillis) ? groupOffset : clock.lowerOffset);
        // A delayed sample looks like a slow clock, so only the upper bounds make the time step back.
        long upperOffset = findMedian(ownOffset, clock -> clock.getUpperOffset(nowMillis));
        long slewMillis = computeSlewMillis(lastUpdateMillis, nowMillis);
        groupOffset = Math.max(lowerOffset, Math.min(upperOffset, groupOffset - slewMillis));
        lastUpdateMillis = nowMillis;
        // The wall clocks are a running group's only if this node has compared them with an anchored peer's.
        boolean isJoining = !ownClock.isAnchored() && hasAnchoredPeer(nowMillis);
        isDisputed = isJoining;
        majorityStepMillis = 0;
        if (groupOffset == UNKNOWN_OFFSET) {
            return;
        }
        boolean isConfirmed = applyMajority(nowMillis, ownOffset, !ownClock.isAnchored() && !isJoining);
        if (groupOffset >= offsetBeforeGap - MIN_JUMP_MILLIS / 2) {
            restoreDiscounts();
        }
        if (!isDisputed && !isGapUnresolved(nowMillis)) {
            ownClock.followStepTo(groupOffset);
            if (!ownClock.isAnchored() && hasHeardPeers && isConfirmed) {
                anchorAt(groupOffset);
            }
        }
        majorityStepMillis = findMajorityStepMillis(nowMillis);
        isDisputed |= majorityStepMillis != 0;
    }

    /**
     * Returns groupOffset, or less if a peer's upper bound contradicts it. After a jump of the monotonic clock, groupOffset falls only
     * to a majority's upper bound, which exceeds the time by the delay of the slowest request in that majority.
     */
    private long capGroupOffset(long nowMillis) {
        long peerOffset = groupOffset;
        for (PeerClock clock : peerClocks) {
            if (clock.getUpperOffset(nowMillis) <= groupOffset - ROUNDING_ERROR_MILLIS) {
                peerOffset = Math.min(peerOffset, clock.lowerOffset);
            }
        }
        return peerOffset == groupOffset
                ? groupOffset
                : Math.min(groupOffset, raiseToLiveClocks(peerOffset, nowMillis));
    }

    /**
     * Raises peerOffset, which may be a slow clock's, to the lower bound of most sequencers, and to that of half of the clocks that
     * are not silent. As in {@link #sortBounds}, a witness far below peerOffset has no vote.
     */
    private long raiseToLiveClocks(long peerOffset, long nowMillis) {
        lowerBounds[0] = ownClock.getOffset();
        int clockCount = 1;
        for (PeerClock clock : peerClocks) {
            if (!clock.isSilent(nowMillis)) {
                lowerBounds[clockCount++] = clock.lowerOffset;
            }
        }
        for (WitnessClock clock : witnesses.getClocks()) {
            if (clock.getSilenceMillis(nowMillis) <= SAMPLE_LIFETIME_MILLIS
                    && clock.getUpperOffset(nowMillis) >= peerOffset - MIN_DISPUTE_MILLIS) {
                lowerBounds[clockCount++] = clock.getLowerOffset(nowMillis);
            }
        }
        Arrays.sort(lowerBounds, 0, clockCount);
        long sequencerOffset = findMedian(
                ownClock.getOffset(), clock -> clock.isSilent(nowMillis) ? UNKNOWN_OFFSET : clock.lowerOffset);
        return Math.max(peerOffset, Math.max(sequencerOffset, lowerBounds[clockCount / 2]));
    }

    /** A large step is a correction if it ends at steady witnesses that make a majority with this node's clock. */
    private void followCorrection(long nowMillis) {
        long wallOffset = ownClock.getWallOffset();
        if (ownClock.isIgnoringStep()
                && isMajority(1 + countWitnessesNear(wallOffset, nowMillis, WitnessClock::isSteady))) {
            ownClock.followStepTo(wallOffset);
        }
    }

    /**
     * A peer's step counts if the peer has observed it or most sequencers share it. One peer that has started with a distant
     * wall clock is no evidence that the monotonic clocks have stood still.
     */
    private long findMajorityStepMillis(long nowMillis) {
        long ownWallOffset = ownClock.getWallOffset();
        if (ownClock.isIgnoringStep()
                && !SteadyClock.isWithinStep(ownWallOffset, groupOffset)
                && isMajority(1 + countWitnessesNear(ownWallOffset, nowMillis, _ -> true))) {
            return ownWallOffset - groupOffset;
        }
        for (PeerClock clock : peerClocks) {
            long wallOffset = clock.lowerOffset + clock.ignoredStepMillis;
            if (clock.ignoredStepMillis == 0
                    || clock.isSilent(nowMillis)
                    || SteadyClock.isWithinStep(wallOffset, groupOffset)) {
                continue;
            }
            long sequencerCount = countSequencersNear(wallOffset, nowMillis);
            if ((clock.hasObservedStep || sequencerCount >= getMajority())
                    && isMajority(1 + countWitnessesNear(wallOffset, nowMillis, witness -> !witness.isSteady()))) {
                return wallOffset - groupOffset;
            }
        }
        return 0;
    }

    private boolean isMajority(long clockCount) {
        return 2 * clockCount > sortedOffsets.length + witnesses.getClocks().size();
    }

    private long countSequencersNear(long wallOffset, long nowMillis) {
        return (isNearStep(ownClock.getWallOffset(), wallOffset) ? 1 : 0)
                + Arrays.stream(peerClocks)
                        .filter(clock -> !clock.isSilent(nowMillis)
                                && isNearStep(clock.lowerOffset + clock.ignoredStepMillis, wallOffset))
                        .count();
    }

    private long readOwnOffset(long nowMillis) {
        if (ownClock.updateWallOffset(runtime.getEpochMillis() - nowMillis)) {
            // No time is current until the witnesses have told a step of this clock from a suspension of the monotonic
            // ones.
            gapGeneration = witnesses.expediteRequests();
        }
        return ownClock.getOffset();
    }

    /** Anchors this node's clock, and forgets the wall clocks that are far from it. */
    private void anchorAt(long offset) {
        ownClock.anchorAt(offset);
        if (!SteadyClock.isWithinStep(groupOffset, offset)) {
            groupOffset = offset;
            offsetBeforeGap = UNKNOWN_OFFSET;
        }
        for (int slot = 0; slot < peerClocks.length; slot++) {
            if (!peerClocks[slot].isAnchored && isDistant(peerClocks[slot].lowerOffset)) {
                peerClocks[slot] = new PeerClock();
            }
        }
    }

    private boolean isDistant(long offset) {
        return !SteadyClock.isWithinStep(offset, ownClock.getOffset())
                && !SteadyClock.isWithinStep(offset, groupOffset);
    }

    private boolean hasAnchoredPeer(long nowMillis) {
        return Arrays.stream(peerClocks).anyMatch(clock -> clock.isAnchored && !clock.isSilent(nowMillis));
    }

    private long countWitnessesNear(long wallOffset, long nowMillis, Predicate<WitnessClock> isEligible) {
        return witnesses.getClocks().stream()
                .filter(clock -> clock.getSilenceMillis(nowMillis) <= SAMPLE_LIFETIME_MILLIS
                        && isEligible.test(clock)
                        && isNearStep(clock.getLowerOffset(nowMillis), wallOffset)
                        && isNearStep(clock.getUpperOffset(nowMillis), wallOffset))
                .count();
    }

    /** Returns whether offset is near wallOffset, and nearer to it than to the group's time. */
    private boolean isNearStep(long offset, long wallOffset) {
        return SteadyClock.isWithinStep(offset, wallOffset)
                && Math.abs(offset - wallOffset) < Math.abs(offset - groupOffset);
    }

    /** The gaps were pauses. A silent peer replaces no sample, so its discounts would otherwise add up. */
    private void restoreDiscounts() {
        for (PeerClock clock : peerClocks) {
            clock.lowerOffset += clock.discountMillis;
            clock.discountMillis = 0;
        }
    }

    /**
     * Moves groupOffset until no majority of all clocks is certainly on one side, but unless isStarting not past every sequencer's
     * clock. Returns whether majorities then bound it on both sides, to within a step.
     */
    private boolean applyMajority(long nowMillis, long ownOffset, boolean isStarting) {
        long earliestOffset = ownOffset;
        long latestOffset = ownOffset;
        for (PeerClock clock : peerClocks) {
            if (clock.lowerOffset != UNKNOWN_OFFSET) {
                earliestOffset = Math.min(earliestOffset, clock.lowerOffset);
                latestOffset = Math.max(
                        latestOffset, clock.lowerOffset + (clock.isSilent(nowMillis) ? clock.discountMillis : 0));
            }
        }
        long minOffset = isStarting ? UNKNOWN_OFFSET : earliestOffset;
        long maxOffset = isStarting ? NO_UPPER_OFFSET : latestOffset;
        int clockCount = sortBounds(nowMillis, ownOffset, minOffset, maxOffset);
        if (clockCount == sortedOffsets.length) {
            return true;
        }
        // A majority of the sorted bounds ends at prefixIndex, and one starts at suffixIndex.
        int prefixIndex = clockCount / 2;
        int suffixIndex = clockCount - 1 - prefixIndex;
        groupOffset = Math.min(groupOffset, Math.max(upperBounds[prefixIndex], minOffset));
        groupOffset = Math.max(groupOffset, Math.min(lowerBounds[suffixIndex], maxOffset));
        isDisputed |= Math.max(lowerBounds[prefixIndex], earliestOffset) < groupOffset - MIN_DISPUTE_MILLIS
                || Math.min(upperBounds[suffixIndex], latestOffset) > groupOffset + MIN_DISPUTE_MILLIS;
        return lowerBounds[suffixIndex] >= groupOffset - SteadyClock.MAX_STEP_MILLIS
                && upperBounds[prefixIndex] <= groupOffset + SteadyClock.MAX_STEP_MILLIS;
    }

    /**
     * Fills lowerBounds and upperBounds with those of the clocks in ascending order, and returns their count. A witness that is far
     * outside the range from minOffset to maxOffset is no evidence for any time within it, and has no vote.
     */
    private int sortBounds(long nowMillis, long ownOffset, long minOffset, long maxOffset) {
        lowerBounds[0] = ownOffset;
        upperBounds[0] = ownOffset;
        int clockCount = 1;
        for (PeerClock clock : peerClocks) {
            lowerBounds[clockCount] = clock.isSilent(nowMillis) ? UNKNOWN_OFFSET : clock.lowerOffset;
            upperBounds[clockCount++] = Math.max(clock.getUpperOffset(nowMillis), clock.lowerOffset);
        }
        boolean isOwnClockOutvoted = isOwnClockWrong && countLivePeers(nowMillis) >= getMajority();
        for (WitnessClock clock : witnesses.getClocks()) {
            // A silent peer's bounds expire while this clock is outvoted, because old bounds are extrapolated with this
            // node's clock, and would multiply its vote against the peers.
            boolean isExpired = isOwnClockOutvoted && clock.getSilenceMillis(nowMillis) > SAMPLE_LIFETIME_MILLIS;
            long lowerOffset = isExpired ? UNKNOWN_OFFSET : clock.getLowerOffset(nowMillis);
            long upperOffset = isExpired ? NO_UPPER_OFFSET : clock.getUpperOffset(nowMillis);
            if (lowerOffset <= maxOffset + MIN_DISPUTE_MILLIS && upperOffset >= minOffset - MIN_DISPUTE_MILLIS) {
                lowerBounds[clockCount] = lowerOffset;
                upperBounds[clockCount++] = upperOffset;
            }
        }
        Arrays.sort(lowerBounds, 0, clockCount);
        Arrays.sort(upperBounds, 0, clockCount);
        return clockCount;
    }

    /**
     * The previous median drifts with this node's oscillator. If this node's clock was wrong, it is therefore
     * kept within the bounds of the peers that are not silent while those are a minority, unless they have jumped.
     */
    private void correctDrift(long nowMillis, long ownOffset) {
        long minLowerOffset = NO_UPPER_OFFSET;
        long maxPeerLowerOffset = UNKNOWN_OFFSET;
        long minPeerUpperOffset = NO_UPPER_OFFSET;
        long maxUpperOffset = UNKNOWN_OFFSET;
        boolean hasUpperBounds = true;
        for (PeerClock clock : peerClocks) {
            if (!clock.isSilent(nowMillis)) {
                minLowerOffset = Math.min(minLowerOffset, clock.lowerOffset);
                maxPeerLowerOffset = Math.max(maxPeerLowerOffset, clock.lowerOffset);
                minPeerUpperOffset = Math.min(minPeerUpperOffset, clock.upperOffset);
                maxUpperOffset = Math.max(maxUpperOffset, clock.upperOffset);
                hasUpperBounds &= clock.getUpperOffset(nowMillis) != NO_UPPER_OFFSET;
            }
        }
        int liveCount = countLivePeers(nowMillis);
        if (liveCount >= 2) {
            classifyOwnClock(ownOffset, minLowerOffset, maxUpperOffset, maxPeerLowerOffset - minPeerUpperOffset);
        }
        if (liveCount >= getMajority()) {
            lastCorrectionMillis = nowMillis;
        } else if (isOwnClockWrong && !isOwnJumpCorrected(ownOffset) && liveCount > 0 && hasUpperBounds) {
            long maxDriftMillis = (nowMillis - lastCorrectionMillis) / SLEW_INTERVAL_MILLIS;
            long correctedOffset = Math.max(minLowerOffset, Math.min(maxUpperOffset, groupOffset));
            if (Math.abs(correctedOffset - groupOffset) < MIN_JUMP_MILLIS + maxDriftMillis) {
                groupOffset = correctedOffset;
            }
            // Also after a rejected jump, which maxDriftMillis would otherwise grow to include.
            lastCorrectionMillis = nowMillis;
        }
    }

    /**
     * The peers' clocks lie between lowerOffset and upperOffset, and two of them differ by at least peerDistanceMillis. Real clocks
     * always differ a little, so an outlier with a small constant offset is not wrong.
     */
    private void classifyOwnClock(long ownOffset, long lowerOffset, long upperOffset, long peerDistanceMillis) {
        long ownDistanceMillis = Math.max(ownOffset - upperOffset, lowerOffset - ownOffset);
        boolean isOutlier = ownDistanceMillis > Math.max(ROUNDING_ERROR_MILLIS, peerDistanceMillis);
        maxLowerOffset = isOutlier ? Math.max(maxLowerOffset, lowerOffset) : UNKNOWN_OFFSET;
        minUpperOffset = isOutlier ? Math.min(minUpperOffset, upperOffset) : NO_UPPER_OFFSET;
        isOwnClockWrong = isOutlier && (hasOwnClockDrifted() || ownDistanceMillis >= MIN_JUMP_MILLIS);
        classifiedOwnOffset = ownOffset;
    }

    private boolean hasOwnClockDrifted() {
        return maxLowerOffset > minUpperOffset + ROUNDING_ERROR_MILLIS;
    }

    /** Whether ownOffset was set close to groupOffset since its classification. That corrects no oscillator drift. */
    private boolean isOwnJumpCorrected(long ownOffset) {
        return !hasOwnClockDrifted()
                && Math.abs(ownOffset - classifiedOwnOffset) > ROUNDING_ERROR_MILLIS
                && Math.abs(ownOffset - groupOffset) < MIN_JUMP_MILLIS;
    }

    private int getMajority() {
        return sortedOffsets.length / 2 + 1;
    }

    private int countLivePeers(long nowMillis) {
        int liveCount = 0;
        for (PeerClock clock : peerClocks) {
            liveCount += clock.isSilent(nowMillis) ? 0 : 1;
        }
        return liveCount;
    }

    private long findMedian(long ownOffset, ToLongFunction<PeerClock> getOffset) {
        for (int slot = 0; slot < peerClocks.length; slot++) {
            sortedOffsets[slot] = getOffset.applyAsLong(peerClocks[slot]);
        }
        sortedOffsets[peerClocks.length] = ownOffset;
        Arrays.sort(sortedOffsets);
        return sortedOffsets[peerClocks.length / 2];
    }

    public long getMonotonicMillis() {
        return runtime.getNanoTime() / 1_000_000;
    }
}
