package com.hexmoor.server.sequencer.raft;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.sequencer.clock.ChunkStamps;
import com.hexmoor.server.sequencer.clock.ClockRounds;
import com.hexmoor.server.sequencer.clock.GatewayClockReader;
import com.hexmoor.server.sequencer.clock.GroupClock;
import com.hexmoor.server.sequencer.log.DiskSpace;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.sequencer.log.LogWriter;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.sequencer.raft.RaftMessage.Append;
import com.hexmoor.server.sequencer.raft.RaftMessage.AppendReply;
import com.hexmoor.server.sequencer.raft.RaftMessage.StartRefused;
import com.hexmoor.server.sequencer.raft.RaftMessage.TermQuery;
import com.hexmoor.server.sequencer.raft.RaftMessage.TermReply;
import com.hexmoor.server.sequencer.raft.RaftMessage.TimeoutNow;
import com.hexmoor.server.sequencer.raft.RaftMessage.VoteReply;
import com.hexmoor.server.sequencer.raft.RaftMessage.VoteRequest;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One member of the sequencers' Raft group. It routes messages and owns the transitions between roles. A duty cycle
 * calls {@link #updateState}, then {@link #append} for new entries, then {@link #sendOutput}.
 */
public final class Raft {

    private static final long MAX_ROUND_TRIP_AGE_NANOS = 5 * PeerClockReader.INTERVAL_NANOS;

    /** Receives the committed entries in order. After a gap, the next entry is a SEGMENT_START with a start state. */
    @FunctionalInterface
    public interface StateMachine {
        void applyEntry(LogEntry entry);
    }

    /** Checks an uncommitted SEGMENT_START, which follows the log's last entry, against this node's own computation. */
    @FunctionalInterface
    public interface StartValidator {
        boolean acceptsStartEntry(LogEntry entry);
    }

    /** Sends the messages that carry entries. */
    @FunctionalInterface
    public interface AppendSender {
        /** message ends with the bytes of entries. */
        void sendAppend(Link link, ByteWriter message, List<LogEntry> entries);
    }

    /** The indexes from fromIndex up to, but not including, toIndex. */
    public record IndexRange(long fromIndex, long toIndex) {}

    private final SegmentLog log;
    private final RaftState state;
    private final RestartRule restartRule;
    private final LostDiskRule lostDiskRule;
    private final Election election;
    private final BackgroundQueue readQueue;
    private final SegmentRepair repair;
    private final ClockRounds clockRounds;
    private final GatewayClockReader gatewayClocks;

    /** One for each other voter. */
    private final List<PeerClockReader> peerClocks = new ArrayList<>();

    /** Those of peerClocks that confirm times. */
    private final List<PeerClockReader> otherZoneClocks = new ArrayList<>();

    private @Nullable Leader leader;
    private @Nullable Follower follower;

    /** Applies the entries that the recovered log knows to be committed. */
    public Raft(
            NodeRuntime runtime,
            SegmentLog log,
            StateMachine stateMachine,
            StartValidator startValidator,
            AppendSender appendSender) {
        this.log = log;
        state = new RaftState(runtime, log, stateMachine, startValidator, appendSender);
        restartRule = new RestartRule(state);
        lostDiskRule = new LostDiskRule(state);
        election = new Election(state, restartRule, lostDiskRule);
        readQueue = runtime.createBackgroundQueue("log-read");
        repair = new SegmentRepair(state, readQueue);
        clockRounds = new ClockRounds(state.clock);
        gatewayClocks = new GatewayClockReader(runtime);
        updatePeerClocks();
        state.commitThrough(log.getRecoveredCommitIndex());
        registerMetrics(runtime);
    }

    public long getTerm() {
        return state.getTerm();
    }

    public long getCommitIndex() {
        return state.getCommitIndex();
    }

    /** Returns whether too few clocks have answered to decide between sequencers' clocks that disagree. */
    public boolean isTimeDisputed() {
        return state.clock.isDisputed();
    }

    public ClockRounds getClockRounds() {
        return clockRounds;
    }

    public ChunkStamps createChunkStamps() {
        return new ChunkStamps(state.runtime, state.clock, otherZoneClocks, gatewayClocks);
    }

    /** Handles a reply to FETCH_CLOCK. */
    public void onClock(Link link, long epochMillis) {
        state.clock.onWitnessReply(link, epochMillis);
        gatewayClocks.onReply(link, epochMillis);
    }

    public boolean isLeader() {
        return leader != null;
    }

    /** Returns whether this node's votes and acknowledgements count toward a majority. */
    public boolean isTrusted() {
        return restartRule.isTrusted();
    }

    /** Returns whether this leader had a majority of trusted votes. Otherwise a majority of the disks may have lost entries. */
    public boolean wasElectedByTrustedMajority() {
        return election.hasTrustedMajority();
    }

    /** Returns whether this node is a leader with recent replies, or has caught up with a live one. */
    public boolean isCurrent() {
        return leader != null
                ? leader.hasCommittedInTerm() && leader.hasRecentQuorum()
                : follower != null && follower.hasLiveLeader() && follower.isCaughtUp();
    }

    /**
     * Returns whether the rest of a majority, for a follower with its leader, has reported its terms in answer to requests of the
     * last second. {@link #isCurrent} also counts messages that have waited out a pause of this node.
     */
    public boolean hasRecentRoundTrip() {
        long sinceNanos = state.runtime.getNanoTime() - MAX_ROUND_TRIP_AGE_NANOS;
        int answerCount = state.getMembers().isVoter() ? 1 : 0;
        boolean hasLeaderAnswered = follower == null;
        for (PeerClockReader reader : peerClocks) {
            if (reader.hasAnsweredSince(sinceNanos)) {
                answerCount++;
                hasLeaderAnswered |= follower != null
                        && reader.getPeer() == follower.getLeaderLink().getPeer();
            }
        }
        return hasLeaderAnswered && answerCount >= state.getMembers().getMajority();
    }

    /** Returns whether this node leads and has applied everything that any earlier leader committed. */
    public boolean hasCommittedInTerm() {
        return leader != null && leader.hasCommittedInTerm();
    }

    /** Returns whether this node leads enough trusted followers with disk space to commit new entries. */
    public boolean hasHealthyQuorum() {
        return leader != null && leader.hasHealthyQuorum();
    }

    /** Returns whether a commit makes an entry durable in two sites, without which no operation may be admitted. */
    public boolean hasVotersInTwoSites() {
        return state.getMembers().hasTwoSites();
    }

    /** Returns whether a leadership transfer is under way, during which nothing should be appended. */
    public boolean isTransferring() {
        return leader != null && leader.isTransferring();
    }

    public void transferLeadership() {
        getLeader().startTransfer(_ -> true);
    }

    /** Transfers the leadership only to the sequencer with the node index successor. */
    public void transferLeadership(int successor) {
        getLeader().startTransfer(peer -> peer == successor);
    }

    /** On the leader, returns whether the sequencer with the node index peer could count toward its next commits. */
    public boolean isPeerCaughtUp(int peer) {
        return getLeader().isPeerCaughtUp(peer);
    }

    /** Starts a ReadIndex check on the leader, and returns the round to pass to {@link #isRoundConfirmed}. */
    public long requestRound() {
        return getLeader().requestRound();
    }

    /** Returns whether the applied state includes everything committed before round was requested in this term. */
    public boolean isRoundConfirmed(long round) {
        return hasCommittedInTerm() && getLeader().getConfirmedRound() >= round;
    }

    /** Appends an entry on the leader. buffer comes from {@link LogEntry#createBuffer} and is not copied. */
    public LogEntry append(int type, long position, ByteWriter buffer) {
        getLeader();
        LogEntry entry = LogEntry.create(
                buffer, type, log.getLastIndex() + 1, getTerm(), getCommitIndex(), position, log.getLastChecksum());
        log.append(entry);
        return entry;
    }

    /**
     * Returns the index below which whole segments may be dropped. The segment after a gap must start with an entry
     * that the durable log itself proves committed, or recovery would discard it.
     */
    public long getDropLimitIndex() {
        long stableIndex = Math.min(getCommitIndex(), log.getWriter().getDurableIndex());
        var stable = log.getSegments().floorEntry(stableIndex);
        Long limitIndex = stable == null
                ? null
                : log.getSegments().floorKey(stable.getValue().getCommitIndexAtStart());
        return limitIndex == null ? 0 : limitIndex;
    }

    /** Sets the gaps of the log that should be filled from the peers. */
    public void setNeededGaps(List<IndexRange> gaps) {
        repair.setNeededGaps(gaps);
    }

    /** Returns whether every needed gap is filled, or every peer has answered that it cannot fill it. */
    public boolean isRepairSettled() {
        return repair.isSettled();
    }

    public boolean hasDamagedSegment() {
        return !repair.findDamagedSegments().isEmpty();
    }

    /** Handles a message whose first byte, type, has already been read. */
    public void onMessage(Link link, MessageType type, ByteReader message) {
        updateMembers();
        switch (type) {
            case FETCH_LOG_SEGMENT -> repair.onFetchSegment(link, message);
            case LOG_SEGMENT -> repair.onSegment(link, message);
            case RAFT -> {
                long epochMillis = message.readLong();
                boolean isFromCurrentVoters = state.hasCurrentVoters(message.readVarint());
                decodeOrClose(link, message).ifPresent(decoded -> {
                    onTimestamp(link, epochMillis, decoded);
                    onRaftMessage(link, decoded, isFromCurrentVoters);
                });
            }
            default -> throw new MalformedDataException("unknown message type=" + type + " between sequencers");
        }
    }

    /** Reports a message that cannot be handled yet. It shows only that its sender is running. */
    public void onMessageQueued(Link link) {
        if (follower != null && link.equals(follower.getLeaderLink())) {
            election.postpone();
        }
    }

    public void onClosed(Link link) {
        if (follower != null && link.equals(follower.getLeaderLink())) {
            election.expedite();
        }
    }

    /** Advances the role and the commit index. A new leader must append an entry before {@link #sendOutput}. */
    public void updateState() {
        updateMembers();
        clockRounds.updateRounds();
        if (election.hasWonPreVote()) {
            startElection();
        }
        if (election.claimVictory()) {
            // The winner counts as caught up, because the votes prove that this log has every committed entry.
            restartRule.onCaughtUp();
            lostDiskRule.markCurrent();
            leader = new Leader(state, readQueue);
            state.timeout.startDecay();
            state.runtime.log(Level.INFO, "leader_elected", "term", getTerm(), "last_index", log.getLastIndex());
        }
        if (follower != null) {
            follower.advanceCommitIndex();
        }
        if (leader != null) {
            leader.advanceCommitIndex();
            if (leader.hasLostQuorum()) {
                stepDown("no reply from a majority in two sites");
                election.postpone();
            }
        }
        // A commit may have changed the layout.
        updateMembers();
    }

    /** Starts disk writes and sends messages, and returns the time of the next duty cycle at the latest. */
    public long sendOutput(long nowNanos, boolean expectsAppend) {
        repair.requestSegment(nowNanos);
        log.getWriter().flush(nowNanos);
        log.evictEntries(getCommitIndex());
        state.sendDeferredMessages();
        restartRule.sendQueries(nowNanos);
        peerClocks.forEach(reader -> reader.sendRequestIfDue(nowNanos));
        long clockDeadlineNanos = Math.min(
                clockRounds.askWitnessesIfDue(otherZoneClocks, nowNanos),
                nowNanos + GroupClock.MAX_UPDATE_INTERVAL_NANOS);
        state.clock.doWork(nowNanos, restartRule.isTermConfirmed());
        if (leader != null) {
            return Math.min(clockDeadlineNanos, leader.replicate(nowNanos, expectsAppend));
        }
        if (follower != null) {
            follower.acknowledge();
            if (isTrusted() && follower.hasLiveLeader()) {
                lostDiskRule.markCurrent();
            }
        }
        // The links to all peers are kept open, because an election should not have to wait for a handshake.
        state.getMembers().votingPeers().forEach(state.links::getLink);
        return Math.min(
                Math.min(clockDeadlineNanos, election.checkTimer(nowNanos)),
                nowNanos + 2 * state.timeout.getHeartbeatIntervalNanos());
    }

    /** Adds one sentence for each fault, and each condition that this node waits for. */
    public void addProblems(List<String> problems) {
        restartRule.addProblems(problems);
        lostDiskRule.addProblems(problems);
        state.refusal.addProblems(problems);
        if (leader != null && !leader.hasHealthyQuorum()) {
            problems.add(
                    "Cannot commit: too few followers are connected, trusted since their restart and have disk space.");
        } else if (leader == null && (follower == null || !follower.hasLiveLeader())) {
            problems.add(
                    "No leader: an election needs " + state.getMembers().getMajority() + " trusted sequencers, or all "
                            + state.getMembers().getVoterCount() + ", with votes from two sites.");
        }
        if (leader != null && !hasVotersInTwoSites()) {
            problems.add("Admits nothing: all sequencers are in one site. Add one in another with"
                    + " hexmoor cluster add-node --role sequencer --replaces.");
        }
        if (leader != null && state.clock.getMajorityStepMillis() != 0) {
            long stepMillis = state.clock.getMajorityStepMillis();
            problems.add("Admits nothing: most clocks have stepped by " + stepMillis / 1000
                    + " s. If they are wrong, correct"
                    + " them. If they are right, stop all sequencers and then start them, which makes the log follow.");
        } else if (leader != null && isTimeDisputed()) {
            problems.add(
                    "Admits nothing: the sequencers' clocks differ by over 1 s, and too few relays and ledger nodes"
                            + " answer to decide between them.");
        }
        String diskProblem = log.getWriter().syncTimer.getProblem(state.runtime.getNanoTime());
        if (diskProblem != null) {
            problems.add("The log " + diskProblem + ".");
        }
        if (log.getDiskSpace() != DiskSpace.SUFFICIENT) {
            problems.add("The disk has less free space than log_minimum_free_bytes.");
        }
        for (IndexRange damaged : repair.findDamagedSegments()) {
            problems.add(
                    "The log segment at index " + damaged.fromIndex() + " is damaged and waits for a peer's copy.");
        }
    }

    /** A change of the voters voids the replies that have been counted toward a majority; see model/group.pml. */
    private void updateMembers() {
        if (!state.updateMembers()) {
            return;
        }
        updatePeerClocks();
        restartRule.onVotersChanged();
        election.postpone();
        if (!state.getMembers().isVoter()) {
            stepDown("it is no longer a voter");
        } else if (leader != null) {
            leader.onVotersChanged();
        }
    }

    private void updatePeerClocks() {
        List<Integer> peers = state.getMembers().votingPeers();
        peerClocks.removeIf(reader -> !peers.contains(reader.getPeer()));
        for (int peer : peers) {
            if (peerClocks.stream().noneMatch(reader -> reader.getPeer() == peer)) {
                peerClocks.add(new PeerClockReader(state, clockRounds, peer));
            }
        }
        otherZoneClocks.clear();
        peerClocks.stream().filter(PeerClockReader::isInOtherZone).forEach(otherZoneClocks::add);
    }

    /** An entry that fails its checksum has changed no state, and the leader resends it on the next link. */
    private Optional<RaftMessage> decodeOrClose(Link link, ByteReader message) {
        try {
            return Optional.of(RaftMessage.decode(message.readByte(), message));
        } catch (MalformedDataException e) {
            state.runtime.log(
                    Level.ERROR, "raft_message_malformed", "peer", state.getNodeId(link.getPeer()), "cause", e);
            link.close();
            return Optional.empty();
        }
    }

    private void onTimestamp(Link link, long epochMillis, RaftMessage message) {
        boolean isSenderAnchored = false;
        if (message instanceof TermReply reply) {
            isSenderAnchored = reply.isClockAnchored();
            state.clock.setPeerStep(link.getPeer(), reply.ignoredStepMillis(), reply.hasObservedStep());
            state.clock.setPeerAnchored(link.getPeer(), isSenderAnchored, reply.groupLeadMillis());
        }
        boolean isCounted = state.clock.addSample(link.getPeer(), epochMillis, isSenderAnchored);
        peerClocks.forEach(reader -> reader.onTimestamp(link, epochMillis, isCounted));
    }

    private void onRaftMessage(Link link, RaftMessage message, boolean isFromCurrentVoters) {
        if (message.term() > getTerm()) {
            startTerm(message.term());
        }
        boolean isCurrentTerm = message.term() == getTerm();
        switch (message) {
            case TermQuery _ -> sendTerm(link);
            case TermReply reply
            when isFromCurrentVoters -> restartRule.onTermReply(link.getPeer(), reply.isConfirmed());
            case VoteRequest request ->
                election.onVoteRequest(link, request, leader != null || (follower != null && follower.hasLiveLeader()));
            case VoteReply reply when isFromCurrentVoters -> election.onVoteReply(link, reply);
            case TermReply _, VoteReply _ -> {}
            case Append append when isCurrentTerm -> onAppend(link, append);
            case Append _ -> sendTerm(link);
            case AppendReply reply -> {
                if (leader != null && isCurrentTerm) {
                    leader.onAppendReply(link, reply, isFromCurrentVoters);
                }
            }
            case StartRefused refusal -> {
                if (leader != null && isCurrentTerm && state.refusal.onRefused(link.getPeer(), refusal)) {
                    stepDown("too many followers have computed other input hashes");
                    election.postpone();
                }
            }
            case TimeoutNow _ -> {
                if (isCurrentTerm && isTrusted() && state.getMembers().isVoter()) {
                    startElection();
                }
            }
        }
    }

    private void sendTerm(Link link) {
        state.send(
                link,
                new TermReply(
                        getTerm(),
                        restartRule.isTermConfirmed(),
                        state.clock.isAnchored(),
                        state.clock.getGroupLeadMillis(),
                        state.clock.getIgnoredStepMillis(),
                        state.clock.hasObservedStep()));
    }

    private void onAppend(Link link, Append append) {
        if (leader != null) {
            throw new IllegalStateException(state.getNodeId(link.getPeer()) + " also leads term=" + getTerm());
        }
        if (follower == null) {
            follower = new Follower(state, restartRule, link, append.lastIndex());
            state.timeout.startDecay();
        }
        if (!state.refusal.refusesAppend(link, append)) {
            election.postpone();
            follower.onAppend(link, append);
        }
    }

    private void startElection() {
        startTerm(getTerm() + 1);
        election.startVote();
    }

    private void startTerm(long term) {
        stepDown("a higher term exists");
        follower = null;
        state.saveTerm(term);
        state.timeout.lengthen();
        election.onNewTerm();
    }

    private void stepDown(String reason) {
        if (leader != null) {
            state.runtime.log(Level.INFO, "leader_stepped_down", "term", getTerm(), "reason", reason);
            leader = null;
        }
    }

    private Leader getLeader() {
        return Objects.requireNonNull(leader, "this sequencer is not the leader");
    }

    private void registerMetrics(NodeRuntime runtime) {
        LogWriter writer = log.getWriter();
        runtime.registerMetric("hexmoor_raft_term", "The current term.", this::getTerm);
        runtime.registerMetric("hexmoor_raft_leader", "1 on the leader.", () -> isLeader() ? 1 : 0);
        runtime.registerMetric(
                "hexmoor_raft_trusted", "1 once caught up since the restart.", () -> isTrusted() ? 1 : 0);
        runtime.registerMetric(
                "hexmoor_raft_tolerated_failures",
                "On the leader, how many more sequencers can fail before the log stops.",
                () -> leader == null ? 0 : leader.countToleratedFailures());
        runtime.registerMetric("hexmoor_raft_commit_index", "The last committed entry.", this::getCommitIndex);
        runtime.registerMetric("hexmoor_raft_last_index", "The last appended entry.", log::getLastIndex);
        runtime.registerMetric(
                "hexmoor_raft_election_timeout_seconds", "The adaptive timeout.", () -> state.timeout.getNanos() / 1e9);
        runtime.registerMetric(
                "hexmoor_raft_clock_offset_seconds",
                "This node's wall clock minus the time that it would give to a batch.",
                () -> (runtime.getEpochMillis() - state.clock.getEpochMillis()) / 1e3);
        runtime.registerMetric("hexmoor_log_appended_bytes_total", "Bytes appended.", writer::getAppendedBytes);
        runtime.registerMetric("hexmoor_log_unwritten_bytes", "Bytes not yet durable.", writer::getUnwrittenBytes);
        runtime.registerMetric("hexmoor_log_syncs_total", "Groups of writes made durable.", writer::getGroupCount);
        runtime.registerMetric(
                "hexmoor_log_segments",
                "Retained segments.",
                () -> log.getSegments().size());
    }
}
