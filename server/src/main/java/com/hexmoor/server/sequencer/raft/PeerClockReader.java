package com.hexmoor.server.sequencer.raft;

import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.sequencer.clock.ClockRounds;
import com.hexmoor.server.sequencer.clock.GroupClock;
import com.hexmoor.server.sequencer.clock.OffsetMonitor;
import com.hexmoor.server.sequencer.clock.PeerClock;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads one peer's clock for each of the {@link ClockRounds}, and periodically, since followers exchange no other Raft
 * messages. It sends only TermQuery on a link of its own, so each message on that link answers the oldest request.
 */
public final class PeerClockReader implements PeerClock {
    private static final int MAX_REQUEST_COUNT = 64;

    /** A reply raises roundTripNanos by at most this, so that a pause does not count as distance. */
    private static final long MAX_ROUND_TRIP_STEP_NANOS = 250_000;

    /** epochMillis is the result of {@link GroupClock#getCurrentEpochMillis} at sendNanos. */
    private record Request(long round, long sendNanos, long epochMillis, long generation) {}

    private final RaftState state;
    private final ClockRounds rounds;
    private final int peer;
    private final boolean isInOtherZone;
    private final PeerLinks links;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private final OffsetMonitor offsetMonitor = new OffsetMonitor();
    private @Nullable Link requestLink;
    private long requestNanos;
    private long requestedRound;
    private long answeredRequestNanos = Long.MIN_VALUE;
    private long roundTripNanos;
    private long nextSampleNanos = Long.MIN_VALUE;

    /** The generation of the witnesses' requests that started when the peer's offset last changed. */
    private long generation;

    PeerClockReader(RaftState state, ClockRounds rounds, int peer) {
        this.state = state;
        this.rounds = rounds;
        this.peer = peer;
        isInOtherZone = state.runtime.getCluster().getPeer(peer).zone()
                != state.runtime.getSelf().zone();
        links = new PeerLinks(state.runtime);
    }

    void sendRequestIfDue(long nowNanos) {
        boolean isIntervalOver = nowNanos - requestNanos >= INTERVAL_NANOS;
        if (!isIntervalOver && (!isInOtherZone || rounds.getConfirmedRound() == rounds.getStartedRound())) {
            return;
        }
        Link link = links.getLink(peer);
        if (!link.equals(requestLink)) {
            requestLink = link;
            requestedRound = 0;
            requests.clear();
        }
        if ((isIntervalOver && requests.isEmpty())
                || (requestedRound < rounds.getStartedRound() && requests.size() < MAX_REQUEST_COUNT)) {
            long epochMillis = state.clock.getCurrentEpochMillis(generation);
            requestNanos = state.runtime.getNanoTime();
            requestedRound = rounds.getStartedRound();
            requests.add(new Request(requestedRound, requestNanos, epochMillis, generation));
            // Term 0 cannot change the peer's term.
            state.send(link, new RaftMessage.TermQuery(0));
        }
    }

    @Override
    public long getGeneration() {
        return generation;
    }

    @Override
    public long getAnsweredRequestNanos() {
        return answeredRequestNanos;
    }

    @Override
    public long getRoundTripNanos() {
        return roundTripNanos;
    }

    /** Only such a peer confirms a round, because the clocks of one zone may be slewed together. */
    boolean isInOtherZone() {
        return isInOtherZone;
    }

    int getPeer() {
        return peer;
    }

    /** Returns whether the peer has answered a request that was sent at or after timeNanos. */
    boolean hasAnsweredSince(long timeNanos) {
        return answeredRequestNanos >= timeNanos;
    }

    /** Handles the sender's time in a Raft message from any link. isCounted is the result of {@link GroupClock#addSample}. */
    void onTimestamp(Link link, long epochMillis, boolean isCounted) {
        Request request = link.equals(requestLink) ? requests.pollFirst() : null;
        if (request == null) {
            return;
        }
        answeredRequestNanos = request.sendNanos;
        // The requests of rounds are too frequent to outlast a pause.
        if (request.sendNanos >= nextSampleNanos) {
            nextSampleNanos = state.runtime.getNanoTime() + INTERVAL_NANOS / 2;
            state.timeout.addRoundTrip(peer, state.runtime.getNanoTime() - request.sendNanos);
        }
        roundTripNanos = Math.clamp(
                state.runtime.getNanoTime() - request.sendNanos, 0, roundTripNanos + MAX_ROUND_TRIP_STEP_NANOS);
        if (!isCounted) {
            return;
        }
        state.clock.addUpperBound(peer, epochMillis, request.sendNanos);
        long nowMillis = state.runtime.getNanoTime() / 1_000_000;
        if (!offsetMonitor.intersectBounds(epochMillis, request.sendNanos / 1_000_000, nowMillis)) {
            // The witnesses are asked at once, because the other clocks decide which of the two has moved.
            generation = state.clock.expediteWitnessRequests();
        }
        if (!isInOtherZone) {
            return;
        }
        if (request.generation == generation && request.epochMillis != GroupClock.UNKNOWN_TIME) {
            // The reply may have raised a time that delayed samples had left behind, or lowered one that they had left
            // ahead.
            long groupMillis = state.clock.getEpochMillis();
            long elapsedMillis = state.clock.getMonotonicMillis() - request.sendNanos / 1_000_000;
            long raisedMillis = state.clock.isDisputed() ? GroupClock.UNKNOWN_TIME : groupMillis - elapsedMillis;
            rounds.confirmRound(request.round, Math.min(groupMillis, Math.max(request.epochMillis, raisedMillis)));
        } else {
            rounds.deferRound(request.round, generation, request.sendNanos / 1_000_000, epochMillis);
        }
    }
}
