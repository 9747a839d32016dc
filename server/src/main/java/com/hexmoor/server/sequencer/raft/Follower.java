package com.hexmoor.server.sequencer.raft;

import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.sequencer.raft.RaftMessage.Append;
import com.hexmoor.server.sequencer.raft.RaftMessage.AppendReply;

/** Follows the leader of one term: appends its entries, and acknowledges them once they are durable. */
final class Follower {
    private final RaftState state;
    private final SegmentLog log;
    private final RestartRule restartRule;

    /** The leader's last index when this process first heard from it, which covers all earlier acknowledgements. */
    private final long catchUpIndex;

    private Link link;
    private long lastContactNanos;
    private long leaderCommitIndex;
    private long leaderDurableIndex;
    private long stream;
    private long round;
    private long matchedIndex;
    private long acknowledgedIndex;
    private long lastReplyNanos;
    private boolean isReplyDue;

    Follower(RaftState state, RestartRule restartRule, Link link, long catchUpIndex) {
        this.state = state;
        this.restartRule = restartRule;
        this.link = link;
        this.catchUpIndex = catchUpIndex;
        log = state.log;
    }

    Link getLeaderLink() {
        return link;
    }

    /** Returns whether the leader was heard from within two thirds of the election timeout. */
    boolean hasLiveLeader() {
        return link.isOpen() && state.runtime.getNanoTime() - lastContactNanos < state.timeout.getNanos() * 2 / 3;
    }

    /** Returns whether this node has committed everything that the leader has announced. */
    boolean isCaughtUp() {
        return state.getCommitIndex() >= leaderCommitIndex;
    }

    void onAppend(Link source, Append append) {
        link = source;
        lastContactNanos = state.runtime.getNanoTime();
        leaderCommitIndex = Math.max(leaderCommitIndex, append.commitIndex());
        leaderDurableIndex = Math.max(leaderDurableIndex, append.durableIndex());
        if (!matchesPreviousEntry(append)) {
            sendReply(append.stream(), false, state.getCommitIndex());
            return;
        }
        isReplyDue |= append.round() > round || append.stream() != stream;
        round = Math.max(round, append.round());
        stream = append.stream();
        matchedIndex = Math.max(matchedIndex, append.previousIndex());
        for (LogEntry entry : append.entries()) {
            if (!storeEntry(entry)) {
                break;
            }
            matchedIndex = Math.max(matchedIndex, entry.getIndex());
        }
        state.commitThrough(Math.min(leaderCommitIndex, matchedIndex));
    }

    /**
     * Commits what lacked only this node's copy when the leader announced it, a round trip before the leader could.
     * As on the leader, only a trusted copy of an entry of the current term counts.
     */
    void advanceCommitIndex() {
        long index = Math.min(leaderDurableIndex, getDurableMatchedIndex());
        if (index > state.getCommitIndex() && restartRule.isTrusted() && log.findTerm(index) == state.getTerm()) {
            state.commitThrough(index);
        }
    }

    /** Acknowledges what has become durable, and answers the latest heartbeat. */
    void acknowledge() {
        long index = getDurableMatchedIndex();
        if (index >= catchUpIndex && state.isTermDurable() && !restartRule.isTrusted()) {
            restartRule.onCaughtUp();
            isReplyDue |= restartRule.isTrusted();
        }
        // The acknowledgement of a running fsync answers the round too, unless the disk is slow.
        long nowNanos = state.runtime.getNanoTime();
        boolean awaitsFsync =
                index < matchedIndex && nowNanos - lastReplyNanos < state.timeout.getHeartbeatIntervalNanos() / 4;
        if ((isReplyDue && !awaitsFsync) || index > acknowledgedIndex) {
            lastReplyNanos = nowNanos;
            isReplyDue = false;
            acknowledgedIndex = index;
            sendReply(stream, true, index);
        }
    }

    private long getDurableMatchedIndex() {
        return Math.min(matchedIndex, log.getWriter().getDurableIndex());
    }

    private boolean matchesPreviousEntry(Append append) {
        long localTerm = log.findTerm(append.previousIndex());
        if (localTerm == SegmentLog.UNKNOWN_TERM || append.previousTerm() == SegmentLog.UNKNOWN_TERM) {
            return append.previousIndex() <= Math.max(state.getCommitIndex(), matchedIndex);
        }
        if (localTerm != append.previousTerm()) {
            checkUncommitted(append.previousIndex());
        }
        return localTerm == append.previousTerm();
    }

    /** Returns false if this node refuses entry. */
    private boolean storeEntry(LogEntry entry) {
        long index = entry.getIndex();
        long localTerm = log.findTerm(index);
        boolean isPresent = localTerm == entry.getTerm() && log.hasChecksum(index, entry.getChecksum());
        boolean isDropped = localTerm == SegmentLog.UNKNOWN_TERM && index <= state.getCommitIndex();
        if (isPresent || isDropped) {
            return true;
        }
        checkUncommitted(index);
        // After a gap in the leader's log, the local entries within the gap cannot be compared with anything.
        boolean followsLocalEntry = log.hasChecksum(index - 1, entry.getPreviousChecksum());
        long keptIndex = followsLocalEntry ? index - 1 : Math.max(matchedIndex, state.getCommitIndex());
        if (keptIndex < log.getLastIndex()) {
            log.truncateAfter(keptIndex);
        }
        if (followsLocalEntry && index > leaderCommitIndex && state.refusal.refusesEntry(link, entry)) {
            return false;
        }
        log.append(entry);
        return true;
    }

    private void checkUncommitted(long index) {
        if (index <= state.getCommitIndex()) {
            throw new IllegalStateException(("the log of leader %s contradicts the committed entry at index=%d:"
                            + " several sequencers lost data, or %s was set for an outdated disk")
                    .formatted(state.getNodeId(link.getPeer()), index, RestartRule.OVERRIDE_SETTING));
        }
    }

    private void sendReply(long repliedStream, boolean isAccepted, long index) {
        boolean isTrusted = restartRule.isTrusted();
        state.send(
                link,
                new AppendReply(
                        state.getTerm(), repliedStream, round, isAccepted, index, isTrusted, log.getDiskSpace()));
    }
}
