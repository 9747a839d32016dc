package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.FetchSegmentVotes;
import com.hexmoor.server.schema.SegmentVotes;
import com.hexmoor.server.schema.SegmentVotes.Status;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Exchanges {@link SegmentVote}s with the siblings. Each answers READING at once, and COMPLETE after it has read the files. */
final class SegmentVoteExchange {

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

    /** Handles a request after its ledger. A segment that differs from the sender's becomes suspect here too. */
    void onRequest(Link link, ByteReader message) {
        FetchSegmentVotes request = SchemaMessages.parseBody(FetchSegmentVotes.parser(), message);
        List<SegmentVote> received =
                request.getVotesList().stream().map(SegmentVote::fromProto).toList();
        if (servedLinksByNode.putIfAbsent(link.getPeer(), link) != null) {
            link.send(encodeReply(Status.UNAVAILABLE, List.of()));
            return;
        }
        link.send(encodeReply(Status.READING, List.of()));
        Consumer<List<SegmentVote>> onRead = votes -> {
            servedLinksByNode.remove(link.getPeer());
            link.send(encodeReply(Status.COMPLETE, votes));
            votes.stream()
                    .filter(vote -> !vote.isPrefix() && received.stream().anyMatch(vote::contradicts))
                    .forEach(vote -> history.store.suspectNumbers.add(vote.number()));
        };
        if (received.size() == 1 && received.getFirst().isPrefix()) {
            long number = received.getFirst().number();
            hasNewSiblingPrefix |= !Objects.equals(prefixNumbersByNode.put(link.getPeer(), number), number);
            readPrefixVote(request.getAfterPosition(), number - SegmentVote.PREFIX_NUMBER_BASE, onRead);
        } else {
            readVotes(received.stream().map(SegmentVote::number).toList(), onRead);
        }
    }

    /** Handles a reply after its ledger. Votes name their segments, so a late reply misleads no later request. */
    void onReply(Link link, ByteReader message) {
        SegmentVotes reply = SchemaMessages.parseBody(SegmentVotes.parser(), message);
        int node = link.getPeer();
        silentNodes.clear(node);
        Status status = reply.getStatus();
        requestsByNode.remove(node);
        if (onCollected != null && status == Status.READING) {
            long timeoutNanos =
                    MIN_READ_TIMEOUT_NANOS + READ_TIMEOUT_NANOS_PER_BYTE * history.tail.segmentBytes * ownVotes.size();
            requestsByNode.put(node, new Request(link, runtime.getNanoTime() + timeoutNanos));
        } else if (status == Status.COMPLETE) {
            votesByNode.put(
                    node,
                    reply.getVotesList().stream().map(SegmentVote::fromProto).toList());
        }
    }

    /** The links outlive the replica, so their siblings would otherwise wait for the timeout. */
    void close() {
        servedLinksByNode.values().forEach(link -> link.send(encodeReply(Status.UNAVAILABLE, List.of())));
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

    private void sendRequest(int node, long afterPosition) {
        Link link = peers.getLink(node);
        if (!silentNodes.get(node)) {
            requestsByNode.put(node, new Request(link, runtime.getNanoTime() + ACKNOWLEDGEMENT_TIMEOUT_NANOS));
        } else if (link.getQueuedBytes() > 0) {
            return;
        }
        link.send(SchemaMessages.encodeMessage(
                ledger,
                FetchSegmentVotes.newBuilder()
                        .addAllVotes(ownVotes.stream().map(SegmentVote::toProto).toList())
                        .setAfterPosition(afterPosition)
                        .build()));
    }

    private ByteWriter encodeReply(Status status, List<SegmentVote> votes) {
        return SchemaMessages.encodeMessage(
                ledger,
                SegmentVotes.newBuilder()
                        .setStatus(status)
                        .addAllVotes(votes.stream().map(SegmentVote::toProto).toList())
                        .build());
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
