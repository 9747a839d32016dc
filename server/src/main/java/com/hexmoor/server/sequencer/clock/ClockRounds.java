package com.hexmoor.server.sequencer.clock;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Confirms times of the {@link GroupClock} by a round trip to another node. Between samples, that clock follows this node's
 * monotonic clock, which may have jumped, stopped or been slewed. A round's time is between its start and its confirmation.
 */
public final class ClockRounds {
    /** After this long without a peer's reply the witnesses are asked too, so that the leader writes while its followers stall. */
    private static final long PEER_TIMEOUT_NANOS = 5_000_000;

    /** A round whose reply did not confirm the time at its request. It waits for the witnesses' answers of generation. */
    private record DeferredRound(
            long round, long generation, long requestMillis, long replyMillis, long peerEpochMillis) {}

    /** A round that a witness confirms if its offset is the one that it had at peerNanos, the last round trip to a peer. */
    private record WitnessRound(long round, long epochMillis, long generation, long peerNanos) {}

    private final GroupClock clock;
    private final List<DeferredRound> deferredRounds = new ArrayList<>();
    private @Nullable WitnessRound witnessRound;
    private long peerDeadlineNanos = Long.MAX_VALUE;
    private long startedRound;
    private long confirmedRound;
    private long confirmedEpochMillis;

    public ClockRounds(GroupClock clock) {
        this.clock = clock;
    }

    /** Returns the number of a round whose requests are sent after this call. */
    public long startRound() {
        return ++startedRound;
    }

    public long getStartedRound() {
        return startedRound;
    }

    public long getConfirmedRound() {
        return confirmedRound;
    }

    /** Returns the time of the last confirmed round, which is valid for every earlier round too. It may decrease. */
    public long getConfirmedEpochMillis() {
        return confirmedEpochMillis;
    }

    /** Returns the group's time without a confirmation, so it may only schedule work. */
    public long estimateEpochMillis() {
        return clock.getEpochMillis();
    }

    public void confirmRound(long round, long epochMillis) {
        if (round > confirmedRound) {
            confirmedRound = round;
            confirmedEpochMillis = epochMillis;
            witnessRound = null;
            peerDeadlineNanos = Long.MAX_VALUE;
        }
    }

    /** The peer answered the request of the monotonic time requestMillis with peerEpochMillis. */
    public void deferRound(long round, long generation, long requestMillis, long peerEpochMillis) {
        if (round > confirmedRound
                && deferredRounds.stream().noneMatch(other -> other.round == round && other.generation <= generation)) {
            deferredRounds.add(
                    new DeferredRound(round, generation, requestMillis, clock.getMonotonicMillis(), peerEpochMillis));
        }
    }

    /** Confirms the rounds whose witnesses have answered. */
    public void updateRounds() {
        WitnessRound pending = witnessRound;
        if (pending != null && clock.hasUnchangedWitness(pending.generation, pending.peerNanos)) {
            confirmRound(pending.round, pending.epochMillis);
        }
        for (DeferredRound deferred : deferredRounds) {
            long epochMillis = clock.getCurrentEpochMillis(deferred.generation);
            if (epochMillis != GroupClock.UNKNOWN_TIME) {
                // After a short jump, the time is ahead by the delay of the peer's request or of the witnesses'. The
                // jump
                // may also follow the request, so within those two delays the peer's time decides.
                long minMillis = epochMillis - measureWaitMillis(deferred.requestMillis);
                long maxMillis = epochMillis - measureWaitMillis(deferred.replyMillis);
                confirmRound(
                        deferred.round,
                        Math.clamp(deferred.peerEpochMillis, minMillis, Math.max(minMillis, maxMillis)));
            }
        }
        deferredRounds.removeIf(deferred -> deferred.round <= confirmedRound);
    }

    /** Asks the witnesses if no peer has confirmed a round in time, and returns when that is next due. */
    public long askWitnessesIfDue(List<? extends PeerClock> peerClocks, long nowNanos) {
        if (confirmedRound == startedRound || witnessRound != null) {
            return Long.MAX_VALUE;
        }
        peerDeadlineNanos = Math.min(peerDeadlineNanos, nowNanos + PEER_TIMEOUT_NANOS);
        if (nowNanos < peerDeadlineNanos) {
            return peerDeadlineNanos;
        }
        PeerClock peerClock = Collections.max(peerClocks, Comparator.comparingLong(PeerClock::getAnsweredRequestNanos));
        long epochMillis = clock.getCurrentEpochMillis(peerClock.getGeneration());
        if (epochMillis != GroupClock.UNKNOWN_TIME) {
            witnessRound = new WitnessRound(
                    startedRound, epochMillis, clock.expediteWitnessRequests(), peerClock.getAnsweredRequestNanos());
        }
        return Long.MAX_VALUE;
    }

    private long measureWaitMillis(long sinceMillis) {
        return Math.clamp(clock.getMonotonicMillis() - sinceMillis, 0, GroupClock.MIN_JUMP_MILLIS);
    }
}
