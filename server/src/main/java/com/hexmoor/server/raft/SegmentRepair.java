package com.hexmoor.server.raft;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.MessageFragments;
import com.hexmoor.server.runtime.PeerLinks;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies committed segments from any peer: over a damaged file, or into a gap that a ledger still needs. It has its own
 * links, so that a large reply delays no heartbeat.
 */
final class SegmentRepair {
    /** Request: varint lowest first index, varint limit of the first index (exclusive). */
    static final int FETCH_SEGMENT = 8;

    /** Reply: the committed entries of the first such segment, or nothing. */
    static final int SEGMENT = 9;

    private static final long RETRY_INTERVAL_NANOS = 250_000_000;
    private static final long REPLY_TIMEOUT_NANOS = 10_000_000_000L;

    private final RaftState state;
    private final SegmentLog log;
    private final BackgroundQueue readQueue;
    private final PeerLinks links;
    private List<Raft.IndexRange> neededGaps = List.of();
    private @Nullable Link requestLink;
    private boolean isWriting;
    private long nextRequestNanos;
    private int attemptCount;
    private int remainingAttemptCount;

    SegmentRepair(RaftState state, BackgroundQueue readQueue) {
        this.state = state;
        this.readQueue = readQueue;
        log = state.log;
        links = new PeerLinks(state.runtime);
    }

    void setNeededGaps(List<Raft.IndexRange> gaps) {
        if (!gaps.equals(neededGaps)) {
            neededGaps = gaps;
            remainingAttemptCount = gaps.size() * state.peers.size();
            nextRequestNanos = requestLink == null ? 0 : nextRequestNanos;
        }
    }

    /** Returns whether every needed gap is filled, or was requested from every peer without success. */
    boolean isSettled() {
        return remainingAttemptCount == 0 && requestLink == null && !isWriting;
    }

    List<Raft.IndexRange> findDamagedSegments() {
        return log.getSegments().values().stream()
                .filter(segment -> segment.isDamaged)
                .map(segment -> new Raft.IndexRange(segment.getFirstIndex(), segment.getFirstIndex() + 1))
                .toList();
    }

    /** Asks for the next missing segment; successive attempts rotate over the peers and the ranges. */
    void requestSegment(long nowNanos) {
        if (isWriting || (nowNanos < nextRequestNanos && (requestLink == null || requestLink.isOpen()))) {
            return;
        }
        if (requestLink != null) {
            requestLink.close();
            requestLink = null;
        }
        nextRequestNanos = nowNanos + RETRY_INTERVAL_NANOS;
        var ranges = new ArrayList<>(findDamagedSegments());
        ranges.addAll(neededGaps);
        if (ranges.isEmpty() || log.getDiskSpace() != DiskSpace.SUFFICIENT) {
            remainingAttemptCount = 0;
            return;
        }
        remainingAttemptCount = Math.max(0, remainingAttemptCount - 1);
        int peerCount = state.peers.size();
        attemptCount = (attemptCount + 1) % (peerCount * ranges.size());
        Raft.IndexRange range = ranges.get(attemptCount / peerCount);
        Link link = links.getLink(state.peers.get(attemptCount % peerCount));
        if (link.isOpen()) {
            link.send(new ByteWriter()
                    .writeByte(FETCH_SEGMENT)
                    .writeVarint(range.fromIndex())
                    .writeVarint(range.toIndex()));
            requestLink = link;
            nextRequestNanos = nowNanos + REPLY_TIMEOUT_NANOS;
        }
    }

    void onFetchSegment(Link link, ByteReader message) {
        Map.Entry<Long, Segment> found = log.getSegments().ceilingEntry(message.readVarint());
        long limitIndex = Math.min(message.readVarint(), state.getCommitIndex() + 1);
        if (found == null || found.getKey() >= limitIndex) {
            link.send(encodeReply(List.of()));
            return;
        }
        log.read(
                readQueue,
                found.getKey(),
                state.getCommitIndex(),
                Integer.MAX_VALUE,
                SegmentRepair::encodeReply,
                reply -> MessageFragments.sendMessage(link, reply.orElseGet(() -> encodeReply(List.of()))));
    }

    void onSegment(Link link, ByteReader message) {
        if (!link.equals(requestLink)) {
            return;
        }
        requestLink = null;
        nextRequestNanos = state.runtime.getNanoTime() + (remainingAttemptCount > 0 ? 0 : RETRY_INTERVAL_NANOS);
        List<LogEntry> entries = RaftMessage.decodeEntries(message);
        if (entries.isEmpty()) {
            return;
        }
        Segment copy = Segment.createIndex(entries);
        Segment local = log.getSegments().get(copy.getFirstIndex());
        if (local != null && local.isDamaged) {
            long lastIndex = Math.min(Math.min(copy.getLastIndex(), local.getLastIndex()), state.getCommitIndex());
            // The bytes are the same as the intact local ones, so a crash during the overwrite does no harm.
            if (local.getChecksum(lastIndex) == copy.getChecksum(lastIndex)) {
                writeSegment(local, entries.getFirst(), lastIndex, () -> local.isDamaged = false);
            }
        } else if (copy.isSealed() && log.fitsInGap(copy)) {
            log.getWriter().createSegment(copy);
            writeSegment(copy, entries.getFirst(), copy.getLastIndex(), () -> log.insertSegment(copy));
        }
    }

    private void writeSegment(Segment segment, LogEntry firstEntry, long lastIndex, Runnable onDurable) {
        isWriting = true;
        log.getWriter().rewrite(segment, firstEntry, segment.getOffset(lastIndex + 1) - FileHeader.BYTE_COUNT, () -> {
            isWriting = false;
            onDurable.run();
            state.runtime.log(Level.INFO, "log_segment_repaired", "first_index", segment.getFirstIndex());
        });
    }

    private static ByteWriter encodeReply(List<LogEntry> entries) {
        var out = new ByteWriter(
                1 + entries.stream().mapToInt(entry -> entry.length).sum());
        out.writeByte(SEGMENT);
        entries.forEach(entry -> entry.encode(out));
        return out;
    }
}
