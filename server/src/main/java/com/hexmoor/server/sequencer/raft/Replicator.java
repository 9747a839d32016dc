package com.hexmoor.server.sequencer.raft;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.sequencer.log.DiskSpace;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.sequencer.raft.RaftMessage.Append;
import com.hexmoor.server.sequencer.raft.RaftMessage.AppendReply;
import java.util.ArrayDeque;
import java.util.List;

/** The leader's pipeline to one follower, over one link. A new link gets a new instance, with no acknowledgements. */
final class Replicator {
    private static final int MAX_APPEND_BYTES = 256 << 10;
    private static final int CATCH_UP_WINDOW_BYTES = 512 << 10;
    private static final long READ_RETRY_NANOS = 100_000_000;

    private record SentAppend(long lastIndex, long byteCount, long logBytes) {}

    private final RaftState state;
    private final SegmentLog log;
    private final BackgroundQueue readQueue;
    private final Link link;
    private final long windowBytes;
    private final ArrayDeque<SentAppend> appendsInFlight = new ArrayDeque<>();
    private long bytesInFlight;
    private long stream = 1;
    private long sentIndex;
    private long sentRound;
    private long sentCommitIndex;
    private long sentDurableIndex;
    private boolean isReading;
    private long nextReadNanos;
    private List<LogEntry> loadedEntries = List.of();

    private long matchIndex;
    private long confirmedRound;
    private long lastReplyNanos;
    private boolean isTrusted;

    /** Whether the follower has replied since the voters last changed. Until then its acknowledgements do not count. */
    private boolean hasCurrentVoters;

    private DiskSpace diskSpace = DiskSpace.SUFFICIENT;

    /** Assumes that the follower has the log through sentIndex, until it rejects an append. */
    Replicator(RaftState state, BackgroundQueue readQueue, Link link, long sentIndex) {
        this.state = state;
        this.readQueue = readQueue;
        this.link = link;
        this.sentIndex = sentIndex;
        log = state.log;
        windowBytes = Math.min(16 << 20, state.runtime.getMemoryBytes() / 16);
    }

    Link getLink() {
        return link;
    }

    /** Returns the acknowledged index that counts toward a commit. */
    long getTrustedMatchIndex() {
        return isTrusted && hasCurrentVoters ? matchIndex : 0;
    }

    /** Returns the highest index that the follower may commit without this node, once it has its own copy. */
    long getSentDurableIndex() {
        return sentDurableIndex;
    }

    boolean hasSentAll() {
        return sentIndex == log.getLastIndex();
    }

    long getConfirmedRound() {
        return confirmedRound;
    }

    boolean hasRepliedSince(long timeNanos) {
        return link.isOpen() && lastReplyNanos != 0 && lastReplyNanos >= timeNanos;
    }

    /** Returns whether the follower counts toward a commit and has room for new chunks. */
    boolean isHealthy() {
        return link.isOpen() && isTrusted && diskSpace == DiskSpace.SUFFICIENT;
    }

    void onVotersChanged() {
        hasCurrentVoters = false;
        confirmedRound = 0;
    }

    void onReply(AppendReply reply, boolean isFromCurrentVoters) {
        hasCurrentVoters = isFromCurrentVoters;
        lastReplyNanos = state.runtime.getNanoTime();
        isTrusted = reply.isTrusted();
        diskSpace = reply.diskSpace();
        if (isTrusted && hasCurrentVoters) {
            confirmedRound = Math.max(confirmedRound, reply.round());
        }
        if (reply.isAccepted()) {
            matchIndex = Math.max(matchIndex, reply.index());
            while (!appendsInFlight.isEmpty() && appendsInFlight.getFirst().lastIndex <= matchIndex) {
                bytesInFlight -= appendsInFlight.removeFirst().byteCount;
            }
        } else if (reply.stream() == stream) {
            // The follower's committed entries match for certain, so one rejection finds the point to resume from.
            stream++;
            sentIndex = Math.min(Math.max(matchIndex, reply.index()), log.getLastIndex());
            appendsInFlight.clear();
            bytesInFlight = 0;
            loadedEntries = List.of();
        }
    }

    /**
     * Sends the entries that fit in the window, and otherwise a heartbeat if round is new or it could cause a commit. The entries
     * through durableIndex lack only this follower's copy to be committed.
     */
    void replicate(long round, long durableIndex, long nowNanos) {
        if (!link.isOpen() || link.getQueuedBytes() > 2 * windowBytes) {
            return;
        }
        while (sentIndex < log.getLastIndex()
                && bytesInFlight < computeWindowBytes()
                && diskSpace != DiskSpace.EXHAUSTED) {
            List<LogEntry> entries = takeEntries(nowNanos);
            if (entries.isEmpty()) {
                break;
            }
            sendAppend(round, durableIndex, entries);
            long byteCount = entries.stream().mapToLong(entry -> entry.length).sum();
            sentIndex = entries.getLast().getIndex();
            appendsInFlight.add(
                    new SentAppend(sentIndex, byteCount, log.getWriter().getAppendedBytes()));
            bytesInFlight += byteCount;
        }
        // A trusted follower commits through sentDurableIndex by itself, after its own fsync.
        long knownCommitIndex = Math.max(sentCommitIndex, isTrusted ? sentDurableIndex : 0);
        if (round > sentRound
                || Math.min(state.getCommitIndex(), sentIndex) > knownCommitIndex
                || Math.min(durableIndex, sentIndex) > Math.max(sentDurableIndex, sentCommitIndex)) {
            sendAppend(round, durableIndex, List.of());
        }
    }

    /**
     * A follower that lacks committed entries gets a small window, because a burst to it delays the leader's other
     * messages. It still receives at least twice as fast as the log grows.
     */
    private long computeWindowBytes() {
        if (sentIndex >= state.getCommitIndex() || appendsInFlight.isEmpty()) {
            return windowBytes;
        }
        long growthBytes = log.getWriter().getAppendedBytes() - appendsInFlight.getFirst().logBytes;
        return Math.min(windowBytes, CATCH_UP_WINDOW_BYTES + 2 * growthBytes);
    }

    private List<LogEntry> takeEntries(long nowNanos) {
        if (!loadedEntries.isEmpty()) {
            List<LogEntry> entries = loadedEntries;
            loadedEntries = List.of();
            return entries;
        }
        if (isReading) {
            return List.of();
        }
        long fromIndex = log.skipGap(sentIndex + 1);
        int maxBytes = (int) Math.min(MAX_APPEND_BYTES, windowBytes / 2);
        List<LogEntry> entries = log.readCached(fromIndex, Long.MAX_VALUE, maxBytes);
        if (entries.isEmpty() && nowNanos >= nextReadNanos) {
            long readStream = stream;
            isReading = true;
            log.read(readQueue, fromIndex, state.getCommitIndex(), maxBytes, read -> read, result -> {
                isReading = false;
                nextReadNanos = result.isEmpty() ? state.runtime.getNanoTime() + READ_RETRY_NANOS : 0;
                loadedEntries = readStream == stream ? result.orElse(List.of()) : List.of();
                if (result.isEmpty() && readStream == stream) {
                    // A follower may have the unreadable entry without knowing that it is committed, and then supplies
                    // no copy. Assuming that it has the entry is safe, because it otherwise rejects the next append.
                    sentIndex = fromIndex;
                }
            });
        }
        return entries;
    }

    private void sendAppend(long round, long durableIndex, List<LogEntry> entries) {
        sentRound = round;
        sentCommitIndex = state.getCommitIndex();
        long endIndex = entries.isEmpty() ? sentIndex : entries.getLast().getIndex();
        sentDurableIndex = Math.max(sentDurableIndex, Math.min(durableIndex, endIndex));
        long previousTerm = log.findTerm(sentIndex);
        state.send(
                link,
                new Append(
                        state.getTerm(),
                        stream,
                        round,
                        sentIndex,
                        previousTerm,
                        sentCommitIndex,
                        sentDurableIndex,
                        log.getLastIndex(),
                        entries));
    }
}
