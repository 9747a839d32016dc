package com.hexmoor.server.sequencer.raft;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.FetchLogSegment;
import com.hexmoor.server.sequencer.log.DiskSpace;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.sequencer.log.LogWriter;
import com.hexmoor.server.sequencer.log.Segment;
import com.hexmoor.server.sequencer.log.SegmentLog;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies committed segments from any peer: over a damaged file, or into a gap that a ledger still needs. It has its own
 * links, so that a large reply delays no heartbeat.
 */
final class SegmentRepair {
    private static final long RETRY_INTERVAL_NANOS = 250_000_000;
    private static final long REPLY_TIMEOUT_NANOS = 10_000_000_000L;

    /** A copy that does not fit on the disk is not worth fetching often. */
    private static final long LOW_DISK_RETRY_INTERVAL_NANOS = 5_000_000_000L;

    /** A peer that lacked a segment may have copied it from another sequencer since. */
    private static final long REPEAT_INTERVAL_NANOS = 5_000_000_000L;

    private record Request(Raft.IndexRange range, int peer) {}

    private final RaftState state;
    private final SegmentLog log;
    private final BackgroundQueue readQueue;
    private final PeerLinks links;

    /** The requests for needed gaps to which the peer has answered that it has no segment there, and when. */
    private final Map<Request, Long> unavailableRequests = new HashMap<>();

    private @Nullable Request lastRequest;
    private List<Raft.IndexRange> neededGaps = List.of();
    private @Nullable Link requestLink;
    private boolean isWriting;
    private long nextRequestNanos;
    private int attemptCount;

    SegmentRepair(RaftState state, BackgroundQueue readQueue) {
        this.state = state;
        this.readQueue = readQueue;
        log = state.log;
        links = new PeerLinks(state.runtime);
    }

    void setNeededGaps(List<Raft.IndexRange> gaps) {
        if (!gaps.equals(neededGaps)) {
            neededGaps = gaps;
            unavailableRequests.keySet().removeIf(request -> !gaps.contains(request.range));
            nextRequestNanos = requestLink == null ? 0 : nextRequestNanos;
        }
    }

    /** Returns whether every needed gap is filled, or every peer has answered that it cannot fill it. */
    boolean isSettled() {
        return !isWriting && streamRequests(neededGaps.stream()).allMatch(unavailableRequests::containsKey);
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
        List<Request> requests = listRequests(nowNanos);
        if (requests.isEmpty() || log.getDiskSpace() == DiskSpace.EXHAUSTED) {
            return;
        }
        attemptCount = (attemptCount + 1) % requests.size();
        Request request = requests.get(attemptCount);
        Link link = links.getLink(request.peer);
        if (link.isOpen()) {
            link.send(SchemaMessages.encodeMessage(FetchLogSegment.newBuilder()
                    .setFromIndex(request.range.fromIndex())
                    .setLimitIndex(request.range.toIndex())
                    .build()));
            requestLink = link;
            lastRequest = request;
            nextRequestNanos = nowNanos + REPLY_TIMEOUT_NANOS;
        }
    }

    /** Closes link if it cannot send its segment yet, because an empty reply would let the peer report ready without it. */
    void onFetchSegment(Link link, ByteReader message) {
        FetchLogSegment request = SchemaMessages.parseBody(FetchLogSegment.parser(), message);
        Map.Entry<Long, Segment> found = log.getSegments().ceilingEntry(request.getFromIndex());
        if (found == null || found.getKey() >= request.getLimitIndex()) {
            link.send(encodeReply(List.of()));
            return;
        }
        if (found.getKey() > state.getCommitIndex()) {
            link.close();
            return;
        }
        log.read(
                readQueue,
                found.getKey(),
                state.getCommitIndex(),
                Integer.MAX_VALUE,
                SegmentRepair::encodeReply,
                reply -> reply.ifPresentOrElse(entries -> MessageFragments.sendMessage(link, entries), link::close));
    }

    void onSegment(Link link, ByteReader message) {
        if (!link.equals(requestLink)) {
            return;
        }
        requestLink = null;
        nextRequestNanos = state.runtime.getNanoTime() + RETRY_INTERVAL_NANOS;
        List<LogEntry> entries = RaftMessage.decodeEntries(message);
        if (entries.isEmpty()) {
            if (lastRequest != null
                    && neededGaps.contains(lastRequest.range)
                    && unavailableRequests.put(lastRequest, state.runtime.getNanoTime()) == null) {
                nextRequestNanos = 0;
            }
            return;
        }
        Segment copy = Segment.createIndex(entries);
        Segment local = log.getSegments().get(copy.getFirstIndex());
        if (local != null && local.isDamaged) {
            long lastIndex = Math.min(Math.min(copy.getLastIndex(), local.getLastIndex()), state.getCommitIndex());
            if (local.getBlockEnd(lastIndex) != lastIndex) {
                lastIndex = local.getBlockStart(lastIndex) - 1;
            }
            // The bytes are the same as the intact local ones, so a crash during the overwrite does no harm.
            if (local.getChecksum(lastIndex) == copy.getChecksum(lastIndex)) {
                List<LogEntry> prefix = entries.subList(0, (int) (lastIndex - copy.getFirstIndex() + 1));
                writeSegment(local, prefix, () -> local.isDamaged = false, () -> {});
            }
        } else if (copy.isSealed() && log.fitsInGap(copy)) {
            fillGap(copy, entries);
        }
    }

    /** A request that a peer could not serve is repeated after REPEAT_INTERVAL_NANOS, or when no other remains. */
    private List<Request> listRequests(long nowNanos) {
        List<Request> requests = streamRequests(Stream.concat(findDamagedSegments().stream(), neededGaps.stream()))
                .toList();
        List<Request> unanswered = requests.stream()
                .filter(request -> !unavailableRequests.containsKey(request)
                        || nowNanos - unavailableRequests.get(request) > REPEAT_INTERVAL_NANOS)
                .toList();
        return unanswered.isEmpty() ? requests : unanswered;
    }

    private Stream<Request> streamRequests(Stream<Raft.IndexRange> ranges) {
        return ranges.flatMap(range -> state.getMembers().votingPeers().stream().map(peer -> new Request(range, peer)));
    }

    private void fillGap(Segment copy, List<LogEntry> entries) {
        if (log.getDiskSpace() != DiskSpace.SUFFICIENT) {
            nextRequestNanos = state.runtime.getNanoTime() + LOW_DISK_RETRY_INTERVAL_NANOS;
            return;
        }
        LogWriter writer = log.getWriter();
        copy.hasCommitMarker = true;
        writer.createSegment(copy);
        writeSegment(copy, entries, () -> log.insertSegment(copy), () -> writer.deleteSegment(copy));
    }

    /** The repair fails if the damage lies after prefix, because the peer lags, or if the disk loses the writes. */
    private void writeSegment(Segment segment, List<LogEntry> prefix, Runnable onRepaired, Runnable onFailed) {
        isWriting = true;
        log.getWriter().rewrite(segment, prefix, isIntact -> {
            isWriting = false;
            if (isIntact) {
                nextRequestNanos = 0;
                onRepaired.run();
                state.runtime.log(Level.INFO, "log_segment_repaired", "first_index", segment.getFirstIndex());
            } else {
                nextRequestNanos = state.runtime.getNanoTime() + RETRY_INTERVAL_NANOS;
                onFailed.run();
            }
        });
    }

    private static ByteWriter encodeReply(List<LogEntry> entries) {
        var out = new ByteWriter(
                1 + entries.stream().mapToInt(entry -> entry.length).sum());
        MessageType.LOG_SEGMENT.startMessage(out);
        entries.forEach(entry -> entry.encode(out));
        return out;
    }
}
