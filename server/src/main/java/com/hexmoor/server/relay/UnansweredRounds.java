package com.hexmoor.server.relay;

import com.hexmoor.server.relay.peers.LedgerPeer;
import com.hexmoor.server.relay.timing.TickPolicy;
import java.util.ArrayDeque;
import java.util.Collection;

/**
 * The rounds of slices whose publications the relay still expects. A round ends with its last publication, or shortly after its
 * first. A replica that has missed the end of one round is not awaited in the next, so it delays only its own results.
 */
final class UnansweredRounds {
    /** Ends the rounds that no replica answers. */
    private static final int MAX_ROUND_COUNT = 8;

    private static final class Round {
        final long endPosition;
        long deadlineNanos = Long.MAX_VALUE;

        Round(long endPosition) {
            this.endPosition = endPosition;
        }
    }

    private final TickPolicy ticks;
    private final Collection<LedgerPeer> nodes;
    private final ArrayDeque<Round> rounds = new ArrayDeque<>();

    /** The end of the last round that has ended. */
    private long endedPosition;

    /** Whether a round or a publication has been added since the last poll. */
    private boolean hasChanged;

    /** nodes is a live view. */
    UnansweredRounds(TickPolicy ticks, Collection<LedgerPeer> nodes) {
        this.ticks = ticks;
        this.nodes = nodes;
    }

    void addRound(long endPosition) {
        rounds.add(new Round(endPosition));
        hasChanged = true;
    }

    /** Records a publication that answers a slice that ends at position. */
    void onSliceAnswered(long position, long nowNanos) {
        for (Round round : rounds) {
            if (round.endPosition <= position) {
                round.deadlineNanos = Math.min(round.deadlineNanos, nowNanos + ticks.getAnswerTimeoutNanos());
            }
        }
        hasChanged = true;
    }

    /** Returns whether a round has ended since the last call. */
    boolean pollEndedRounds(long nowNanos) {
        int initialCount = rounds.size();
        if (hasChanged || nowNanos >= getDeadlineNanos()) {
            hasChanged = false;
            while (!rounds.isEmpty()
                    && (rounds.size() > MAX_ROUND_COUNT
                            || nowNanos >= getDeadlineNanos()
                            || isAnswered(rounds.element()))) {
                endedPosition = rounds.remove().endPosition;
            }
        }
        return rounds.size() < initialCount;
    }

    /** Returns the time at which the oldest round ends without further publications. */
    long getDeadlineNanos() {
        return rounds.isEmpty() ? Long.MAX_VALUE : rounds.element().deadlineNanos;
    }

    private boolean isAnswered(Round round) {
        for (LedgerPeer node : nodes) {
            for (int index = 0; index < node.replicas.size(); index++) {
                long position = node.replicas.get(index).getOldestUnansweredPosition();
                if (position > endedPosition && position <= round.endPosition) {
                    return false;
                }
            }
        }
        return true;
    }
}
