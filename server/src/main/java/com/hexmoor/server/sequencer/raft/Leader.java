package com.hexmoor.server.sequencer.raft;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.sequencer.raft.RaftMessage.AppendReply;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Leads one term: replication, commit, heartbeat rounds, check-quorum and leadership transfer. */
final class Leader {
    /** Check-quorum ends the leadership after this many election timeouts without a reply. */
    private static final int QUORUM_TIMEOUT_FACTOR = 4;

    /** Rounds from this one on are confirmed only once index is committed here, since a follower may have done so. */
    private record ReadBarrier(long round, long index) {}

    private final RaftState state;
    private final BackgroundQueue readQueue;
    private final Replicator[] replicators;
    private final long firstIndexOfTerm;
    private final ArrayDeque<ReadBarrier> readBarriers = new ArrayDeque<>();
    private long sentDurableIndex;
    private long round = 1;
    private boolean isRoundRequested;
    private long nextHeartbeatNanos;

    /** Counted in heartbeats, not in time, so that a pause of this process does not look like lost followers. */
    private long unansweredHeartbeatCount;

    private long transferDeadlineNanos;
    private boolean isTransferSent;

    Leader(RaftState state, BackgroundQueue readQueue) {
        this.state = state;
        this.readQueue = readQueue;
        firstIndexOfTerm = state.log.getLastIndex() + 1;
        replicators = state.peers.stream()
                .map(peer -> new Replicator(state, readQueue, state.links.getLink(peer), state.log.getLastIndex()))
                .toArray(Replicator[]::new);
    }

    /** Returns whether an entry of this term is committed, and with it everything from earlier terms. */
    boolean hasCommittedInTerm() {
        return state.getCommitIndex() >= firstIndexOfTerm;
    }

    boolean hasLostQuorum() {
        return unansweredHeartbeatCount * state.timeout.getHeartbeatIntervalNanos()
                > QUORUM_TIMEOUT_FACTOR * state.timeout.getNanos();
    }

    boolean hasRecentQuorum() {
        long sinceNanos = state.runtime.getNanoTime() - state.timeout.getNanos();
        return formsMajority(replicator -> replicator.hasRepliedSince(sinceNanos));
    }

    boolean hasHealthyQuorum() {
        return formsMajority(Replicator::isHealthy);
    }

    /** Returns the number of a heartbeat round that starts after this call. */
    long requestRound() {
        isRoundRequested = true;
        return round + 1;
    }

    /** Returns the last round that a trusted majority has answered, and before which no node has committed more. */
    long getConfirmedRound() {
        long limitRound = readBarriers.isEmpty() ? round : readBarriers.getFirst().round - 1;
        return Math.min(limitRound, findMajorityValue(round, Replicator::getConfirmedRound));
    }

    /** Hands the leadership to the healthy follower with the longest log, giving up after two timeouts. */
    void startTransfer() {
        transferDeadlineNanos = state.runtime.getNanoTime() + 2 * state.timeout.getNanos();
        isTransferSent = false;
    }

    boolean isTransferring() {
        return state.runtime.getNanoTime() < transferDeadlineNanos;
    }

    void onAppendReply(Link link, AppendReply reply) {
        for (Replicator replicator : replicators) {
            if (replicator.getLink().equals(link)) {
                replicator.onReply(reply);
                unansweredHeartbeatCount = 0;
            }
        }
    }

    /** Commits what a trusted majority has made durable. The leader's own disk is just one of the copies. */
    void advanceCommitIndex() {
        long index = findMajorityValue(state.log.getWriter().getDurableIndex(), Replicator::getTrustedMatchIndex);
        if (index >= firstIndexOfTerm) {
            state.commitThrough(index);
        }
        while (!readBarriers.isEmpty() && readBarriers.getFirst().index <= state.getCommitIndex()) {
            readBarriers.removeFirst();
        }
    }

    /**
     * Sends what is due to each follower, and returns the time of the next heartbeat. If expectsAppend, a requested round
     * waits for that entry and shares its packets; see journal/sequencing-latency.md.
     */
    long replicate(long nowNanos, boolean expectsAppend) {
        if (nowNanos >= nextHeartbeatNanos) {
            nextHeartbeatNanos = nowNanos + state.timeout.getHeartbeatIntervalNanos();
            unansweredHeartbeatCount++;
            startRound();
        } else if (isRoundRequested && !expectsAppend) {
            startRound();
        }
        long lastIndex = state.log.getLastIndex();
        for (int slot = 0; slot < replicators.length; slot++) {
            Link link = state.links.getLink(state.peers.get(slot));
            if (!link.equals(replicators[slot].getLink())) {
                replicators[slot] = new Replicator(state, readQueue, link, lastIndex);
            }
            Replicator replicator = replicators[slot];
            replicator.replicate(round, nowNanos);
            sentDurableIndex = Math.max(sentDurableIndex, replicator.getSentDurableIndex());
        }
        if (isTransferring() && !isTransferSent) {
            sendTimeoutNow(nowNanos);
        }
        return nextHeartbeatNanos;
    }

    /** The request follows the last entry on the same link, so it need not wait for that entry's acknowledgement. */
    private void sendTimeoutNow(long nowNanos) {
        Arrays.stream(replicators)
                .filter(replicator -> replicator.isHealthy()
                        && replicator.hasRepliedSince(nowNanos - 2 * state.timeout.getHeartbeatIntervalNanos()))
                .max(Comparator.comparingLong(Replicator::getTrustedMatchIndex))
                .filter(Replicator::hasSentAll)
                .ifPresent(successor -> {
                    isTransferSent = true;
                    state.send(successor.getLink(), new RaftMessage.TimeoutNow(state.getTerm()));
                });
    }

    private void startRound() {
        isRoundRequested = false;
        round++;
        if (sentDurableIndex > (readBarriers.isEmpty() ? state.getCommitIndex() : readBarriers.getLast().index)) {
            readBarriers.add(new ReadBarrier(round, sentDurableIndex));
        }
    }

    private boolean formsMajority(Predicate<Replicator> condition) {
        return findMajorityValue(1, replicator -> condition.test(replicator) ? 1 : 0) == 1;
    }

    /** Returns the highest value that a majority has reached. A closed link's follower may have restarted. */
    private long findMajorityValue(long ownValue, ToLongFunction<Replicator> getValue) {
        var values = new long[replicators.length + 1];
        for (int slot = 0; slot < replicators.length; slot++) {
            values[slot] = replicators[slot].getLink().isOpen() ? getValue.applyAsLong(replicators[slot]) : 0;
        }
        values[replicators.length] = ownValue;
        Arrays.sort(values);
        return values[values.length - state.getMajority()];
    }
}
