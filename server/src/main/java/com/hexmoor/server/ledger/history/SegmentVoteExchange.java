package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.history.SealedFileServer.FileKind;
import com.hexmoor.server.ledger.history.SealedFileServer.Status;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges {@link SegmentVote}s with the siblings. A request is a FETCH_SEGMENT with {@link #REQUEST_ID} for a file that does
 * not exist, so a node of an earlier release answers UNAVAILABLE. A later one answers ABSENT at once, and PRESENT with its votes
 * after it has read the files.
 */
final class SegmentVoteExchange {
    /** The ids of the {@link SealedFileFetcher} start at 1. */
    static final long REQUEST_ID = 0;

    private static final String FILE_NAME = "votes";
    private static final long ACKNOWLEDGEMENT_TIMEOUT_NANOS = 1_000_000_000;
    private static final long MIN_READ_TIMEOUT_NANOS = 5_000_000_000L;

    /** A sibling that reads less than 4 MB a second counts as silent. */
    private static final long READ_TIMEOUT_NANOS_PER_BYTE = 250;

    private record Request(Link link, long deadlineNanos) {}

    private final NodeRuntime runtime;
    private final int ledger;
    private final History history;
    private final CopiedSegments copies;
    private final PeerLinks peers;
    private final BackgroundQueue queue;

    /** The links of the requests that are being read. */
    private final Map<Integer, Link> servedLinksByNode = new TreeMap<>();

    /** The node indexes of the siblings that have not answered since a timeout. They are asked, but not awaited. */
    private final BitSet silentNodes = new BitSet();

    private final Map<Integer, Request> requestsByNode = new TreeMap<>();
    private final Map<Integer, List<SegmentVote>> votesByNode = new TreeMap<>();
    private List<SegmentVote> ownVotes = List.of();
    private @Nullable Consumer<List<SegmentTally>> onCollected;

    /** By node index, the number of each sibling's last requested prefix. */
    private final Map<Integer, Long> prefixNumbersByNode = new TreeMap<>();

    private boolean hasNewSiblingPrefix;

    SegmentVoteExchange(NodeRuntime runtime, int ledger, History history, CopiedSegments copies, PeerLinks peers) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.history = history;
        this.copies = copies;
        this.peers = peers;
        queue = runtime.createBackgroundQueue("history-votes");
    }

    List<Integer> listSiblings() {
        return runtime.getCluster().findReplicas(ledger).stream()
                .map(NodeConfig::index)
                .filter(node -> node != runtime.getSelf().index())
                .toList();
    }

    /** Passes to listener a tally for each of numbers whose local file is intact. One call may run at a time. */
    void collectVotes(List<Long> numbers, Consumer<List<SegmentTally>> listener) {
        readVotes(numbers, votes -> requestVotes(votes, 0, listener));
    }

    /** Like {@link #collectVotes}, with at most one tally, for the records in (afterPosition, endPosition]. */
    void collectPrefixVotes(long afterPosition, long endPosition, Consumer<List<SegmentTally>> listener) {
        readPrefixVote(afterPosition, endPosition, votes -> requestVotes(votes, afterPosition, listener));
    }

    /** Returns whether a sibling has asked about a new prefix since the last call, as it does after an outage. */
    boolean pollNewSiblingPrefix() {
        boolean isNew = hasNewSiblingPrefix;
        hasNewSiblingPrefix = false;
        return isNew;
    }

    boolean isDecidedThrough(long position) {
        return position <= Math.min(history.tail.decidedPosition, history.getEndPosition());
    }

    long doWork(long nowNanos) {
        Consumer<List<SegmentTally>> listener = onCollected;
        if (listener == null) {
            return Long.MAX_VALUE;
        }
        requestsByNode.values().removeIf(request -> {
            if (nowNanos >= request.deadlineNanos) {
                silentNodes.set(request.link.getPeer());
            }
            return nowNanos >= request.deadlineNanos || !request.link.isOpen();
        });
        if (requestsByNode.isEmpty()) {
            onCollected = null;
            listener.accept(ownVotes.stream().map(this::createTally).toList());
        }
        return requestsByNode.values().stream()
                .mapToLong(Request::deadlineNanos)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Handles a request whose id has been read. A segment that differs from the sender's becomes suspect here too. */
    void onRequest(Link link, ByteReader request) {
        request.readString();
        request.readString();
        long afterPosition = request.readVarint();
        List<SegmentVote> received = SegmentVote.decodeVotes(request);
        if (servedLinksByNode.putIfAbsent(link.getPeer(), link) != null) {
            link.send(startReply(Status.UNAVAILABLE));
            return;
        }
        link.send(startReply(Status.ABSENT));
        Consumer<List<SegmentVote>> onRead = votes -> {
            servedLinksByNode.remove(link.getPeer());
            link.send(SegmentVote.encodeVotes(votes, startReply(Status.PRESENT)));
            votes.stream()
                    .filter(vote -> !vote.isPrefix() && received.stream().anyMatch(vote::contradicts))
                    .forEach(vote -> history.store.suspectNumbers.add(vote.number()));
        };
        if (received.size() == 1 && received.getFirst().isPrefix()) {
            long number = received.getFirst().number();
            hasNewSiblingPrefix |= !Objects.equals(prefixNumbersByNode.put(link.getPeer(), number), number);
            readPrefixVote(afterPosition, number - SegmentVote.PREFIX_NUMBER_BASE, onRead);
        } else {
            readVotes(received.stream().map(SegmentVote::number).toList(), onRead);
        }
    }

    /** Handles a reply whose id has been read. Votes name their segments, so a late reply misleads no later request. */
    void onReply(Link link, ByteReader reply) {
        int node = link.getPeer();
        silentNodes.clear(node);
        Status status = Status.valueOf(reply.readString());
        requestsByNode.remove(node);
        if (onCollected != null && status == Status.ABSENT) {
            long timeoutNanos =
                    MIN_READ_TIMEOUT_NANOS + READ_TIMEOUT_NANOS_PER_BYTE * history.tail.segmentBytes * ownVotes.size();
            requestsByNode.put(node, new Request(link, runtime.getNanoTime() + timeoutNanos));
        } else if (status == Status.PRESENT) {
            votesByNode.put(node, SegmentVote.decodeVotes(reply));
        }
    }

    /** The links outlive the replica, so their siblings would otherwise wait for the timeout. */
    void close() {
        servedLinksByNode.values().forEach(link -> link.send(startReply(Status.UNAVAILABLE)));
    }

    private void readVotes(List<Long> numbers, Consumer<List<SegmentVote>> onRead) {
        history.tasks.compute(queue, () -> SegmentVote.readVotes(history.store, copies, numbers), onRead);
    }

    /** Passes no vote to onRead unless the records are decided, local and intact. */
    private void readPrefixVote(long afterPosition, long endPosition, Consumer<List<SegmentVote>> onRead) {
        if (afterPosition < history.getLocalPosition() || !isDecidedThrough(endPosition)) {
            onRead.accept(List.of());
            return;
        }
        history.scan(
                queue,
                scanner -> List.of(SegmentVote.readPrefixVote(scanner, copies, afterPosition, endPosition)),
                onRead,
                _ -> onRead.accept(List.of()));
    }

    private void requestVotes(List<SegmentVote> votes, long afterPosition, Consumer<List<SegmentTally>> listener) {
        ownVotes = votes.stream().filter(vote -> vote.hash() != null).toList();
        onCollected = listener;
        votesByNode.clear();
        if (!ownVotes.isEmpty()) {
            listSiblings().forEach(node -> sendRequest(node, afterPosition));
        }
    }

    /** The request's file offset carries afterPosition, which only a prefix uses. */
    private void sendRequest(int node, long afterPosition) {
        Link link = peers.getLink(node);
        if (!silentNodes.get(node)) {
            requestsByNode.put(node, new Request(link, runtime.getNanoTime() + ACKNOWLEDGEMENT_TIMEOUT_NANOS));
        } else if (link.getQueuedBytes() > 0) {
            return;
        }
        link.send(SegmentVote.encodeVotes(
                ownVotes,
                SealedFileFetcher.encodeRequest(
                        ledger, REQUEST_ID, FileKind.SEALED_SEGMENT, FILE_NAME, afterPosition)));
    }

    private ByteWriter startReply(Status status) {
        return SealedFileServer.startReply(ledger, REQUEST_ID).writeString(status.name());
    }

    private SegmentTally createTally(SegmentVote own) {
        return new SegmentTally(
                own,
                votesByNode.values().stream()
                        .flatMap(List::stream)
                        .filter(vote -> vote.number() == own.number())
                        .toList(),
                listSiblings().stream()
                        .filter(node -> runtime.getCluster().nodes().get(node).role() == Role.LEDGER)
                        .allMatch(node -> votesByNode.getOrDefault(node, List.of()).stream()
                                .anyMatch(vote -> vote.number() == own.number())));
    }
}
