package com.hexmoor.server.sequencer.raft;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.sequencer.raft.RaftMessage.AppendReply;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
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

    /** By node index, for the voters and the learners. */
    private final Map<Integer, Replicator> replicators = new TreeMap<>();

    /** The value of heartbeatCount at the last reply of each peer, or when it joined. */
    private final Map<Integer, Long> answeredHeartbeats = new TreeMap<>();

    private final long firstIndexOfTerm;
    private final ArrayDeque<ReadBarrier> readBarriers = new ArrayDeque<>();
    private long sentDurableIndex;
    private long round = 1;
    private boolean isRoundRequested;
    private long nextHeartbeatNanos;

    /** Counted in heartbeats, not in time, so that a pause of this process does not look like lost followers. */
    private long heartbeatCount;

    private long transferDeadlineNanos;
    private IntPredicate isSuccessor = _ -> false;
    private boolean isTransferSent;

    Leader(RaftState state, BackgroundQueue readQueue) {
        this.state = state;
        this.readQueue = readQueue;
        firstIndexOfTerm = state.log.getLastIndex() + 1;
        updateReplicators();
    }

    /** Returns whether an entry of this term is committed, and with it everything from earlier terms. */
    boolean hasCommittedInTerm() {
        return state.getCommitIndex() >= firstIndexOfTerm;
    }

    boolean hasLostQuorum() {
        long timeoutCount =
                QUORUM_TIMEOUT_FACTOR * state.timeout.getNanos() / state.timeout.getHeartbeatIntervalNanos();
        return heartbeatCount
                        - state.getMembers()
                                .findQuorumValue(
                                        heartbeatCount, peer -> answeredHeartbeats.getOrDefault(peer, heartbeatCount))
                > timeoutCount;
    }

    boolean hasRecentQuorum() {
        long sinceNanos = state.runtime.getNanoTime() - state.timeout.getNanos();
        return formsQuorum(replicator -> replicator.hasRepliedSince(sinceNanos));
    }

    boolean hasHealthyQuorum() {
        return formsQuorum(Replicator::isHealthy);
    }

    /** Returns how many more voters can fail before too few remain to commit. */
    long countToleratedFailures() {
        long sinceNanos = state.runtime.getNanoTime() - QUORUM_TIMEOUT_FACTOR * state.timeout.getNanos();
        var liveVoters = new BitSet();
        liveVoters.set(state.self);
        for (int peer : state.getMembers().votingPeers()) {
            liveVoters.set(
                    peer,
                    getValue(
                                    peer,
                                    replicator ->
                                            replicator.isHealthy() && replicator.hasRepliedSince(sinceNanos) ? 1 : 0)
                            == 1);
        }
        return state.getMembers().countToleratedFailures(liveVoters);
    }

    /** Returns the number of a heartbeat round that starts after this call. */
    long requestRound() {
        isRoundRequested = true;
        return round + 1;
    }

    /** Returns the last round that a trusted quorum has answered, and before which no node has committed more. */
    long getConfirmedRound() {
        long limitRound = readBarriers.isEmpty() ? round : readBarriers.getFirst().round - 1;
        return Math.min(
                limitRound,
                state.getMembers().findQuorumValue(round, peer -> getValue(peer, Replicator::getConfirmedRound)));
    }

    /** Returns whether peer is trusted, answers, and lacks no more of the log than is in flight. */
    boolean isPeerCaughtUp(int peer) {
        Replicator replicator = replicators.get(peer);
        return replicator != null && isResponsive(replicator) && replicator.hasSentAll();
    }

    /** Hands the leadership to the healthy voter with the longest log that isAccepted, giving up after two timeouts. */
    void startTransfer(IntPredicate isAccepted) {
        isSuccessor = isAccepted;
        transferDeadlineNanos = state.runtime.getNanoTime() + 2 * state.timeout.getNanos();
        isTransferSent = false;
    }

    boolean isTransferring() {
        return state.runtime.getNanoTime() < transferDeadlineNanos;
    }

    void onAppendReply(Link link, AppendReply reply, boolean isFromCurrentVoters) {
        Replicator replicator = replicators.get(link.getPeer());
        if (replicator != null && replicator.getLink().equals(link)) {
            replicator.onReply(reply, isFromCurrentVoters);
            answeredHeartbeats.put(link.getPeer(), heartbeatCount);
        }
    }

    /** An earlier acknowledgement may predate the term of a leader that has made the change, so it counts no more. */
    void onVotersChanged() {
        replicators.values().forEach(Replicator::onVotersChanged);
        nextHeartbeatNanos = 0;
    }

    /** Commits what a trusted quorum has made durable. The leader's own disk is just one of the copies. */
    void advanceCommitIndex() {
        long index = state.getMembers()
                .findQuorumValue(
                        state.log.getWriter().getDurableIndex(),
                        peer -> getValue(peer, Replicator::getTrustedMatchIndex));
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
            heartbeatCount++;
            startRound();
        } else if (isRoundRequested && !expectsAppend) {
            startRound();
        }
        updateReplicators();
        for (int peer : state.getMembers().peers()) {
            Replicator replicator = Objects.requireNonNull(replicators.get(peer));
            replicator.replicate(round, computeDurableIndex(peer), nowNanos);
            sentDurableIndex = Math.max(sentDurableIndex, replicator.getSentDurableIndex());
        }
        if (isTransferring() && !isTransferSent) {
            sendTimeoutNow();
        }
        return nextHeartbeatNanos;
    }

    private void updateReplicators() {
        List<Integer> peers = state.getMembers().peers();
        for (int peer : peers) {
            Link link = state.links.getLink(peer);
            Replicator replicator = replicators.get(peer);
            if (replicator == null || !link.equals(replicator.getLink())) {
                replicators.put(peer, new Replicator(state, readQueue, link, state.log.getLastIndex()));
                answeredHeartbeats.putIfAbsent(peer, heartbeatCount);
            }
        }
        if (replicators.size() > peers.size()) {
            replicators.keySet().retainAll(peers);
            answeredHeartbeats.keySet().retainAll(peers);
        }
    }

    /** Returns the last entry that is durable here, and on a quorum once it is on follower. A learner commits nothing by itself. */
    private long computeDurableIndex(int follower) {
        if (!state.getMembers().votingPeers().contains(follower)) {
            return 0;
        }
        long ownIndex = state.log.getWriter().getDurableIndex();
        return Math.min(
                ownIndex,
                state.getMembers()
                        .findQuorumValue(
                                ownIndex,
                                peer -> peer == follower
                                        ? ownIndex
                                        : getValue(peer, Replicator::getTrustedMatchIndex)));
    }

    private boolean isResponsive(Replicator replicator) {
        return replicator.isHealthy()
                && replicator.hasRepliedSince(
                        state.runtime.getNanoTime() - 2 * state.timeout.getHeartbeatIntervalNanos());
    }

    /** The request follows the last entry on the same link, so it need not wait for that entry's acknowledgement. */
    private void sendTimeoutNow() {
        state.getMembers().votingPeers().stream()
                .filter(isSuccessor::test)
                .map(replicators::get)
                .filter(this::isResponsive)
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

    private boolean formsQuorum(Predicate<Replicator> condition) {
        return state.getMembers()
                        .findQuorumValue(1, peer -> getValue(peer, replicator -> condition.test(replicator) ? 1 : 0))
                == 1;
    }

    /** Returns 0 for a closed link, because its follower may have restarted. */
    private long getValue(int peer, ToLongFunction<Replicator> getter) {
        Replicator replicator = replicators.get(peer);
        return replicator != null && replicator.getLink().isOpen() ? getter.applyAsLong(replicator) : 0;
    }
}
