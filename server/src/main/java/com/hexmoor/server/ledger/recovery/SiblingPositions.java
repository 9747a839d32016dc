package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Polls a replica's siblings for their executed positions, during one catch-up. */
public final class SiblingPositions {
    private static final long POLL_INTERVAL_NANOS = 100_000_000;
    static final long MAX_QUEUED_BYTES = 64 << 10;

    private static final class Sibling {
        long position;
        boolean isAwaited = true;
        long excludedUntilNanos;
        long rejectedPosition;
        long rejectedUntilNanos;
    }

    private final NodeRuntime runtime;
    private final int ledger;
    private final PeerLinks peers;
    private final ByteWriter request = new ByteWriter();
    private final Map<Integer, Sibling> siblingsByNode = new LinkedHashMap<>();
    private final long firstReplyDeadlineNanos;
    private long nextPollNanos;

    SiblingPositions(NodeRuntime runtime, int ledger, PeerLinks peers, long firstReplyDeadlineNanos) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.peers = peers;
        this.firstReplyDeadlineNanos = firstReplyDeadlineNanos;
        MessageType.FETCH_POSITION.startMessage(request).writeVarint(ledger);
    }

    /** Returns the other copies of ledger. A shadow runs because only its own node's copy answers, so it waits for no other. */
    public static List<NodeConfig> findSiblings(NodeRuntime runtime, int ledger) {
        if (NodeConfig.isShadow(runtime.getSelf().index())) {
            return List.of(runtime.getCluster()
                    .getPeer(NodeConfig.toNodeIndex(runtime.getSelf().index())));
        }
        return runtime.getCluster().findReplicas(ledger).stream()
                .filter(node -> node.index() != runtime.getSelf().index())
                .toList();
    }

    /** Asks every sibling once for its {@link SiblingStatus}, also outside a catch-up. */
    static void requestStatuses(NodeRuntime runtime, int ledger, PeerLinks peers) {
        var request = MessageType.FETCH_POSITION.startMessage().writeVarint(ledger);
        findSiblings(runtime, ledger)
                .forEach(sibling -> peers.getLink(sibling.index()).send(request));
    }

    /** Sends the requests that are due, and returns when the next ones are. */
    long pollSiblings(long nowNanos) {
        if (nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
            List<Integer> nodes = listSources(nowNanos);
            siblingsByNode.keySet().retainAll(nodes);
            nodes.forEach(node -> siblingsByNode.putIfAbsent(node, new Sibling()));
            siblingsByNode.forEach((node, sibling) -> {
                sibling.isAwaited &= !NodeConfig.isShadow(node);
                Link link = peers.getLink(node);
                if (!link.isOpen()) {
                    setPosition(node, 0);
                } else if (link.getQueuedBytes() < MAX_QUEUED_BYTES) {
                    link.send(request);
                }
            });
        }
        return nextPollNanos;
    }

    /** Returns the siblings and, if the catch-up outlasts their first replies, this node's shadow, which may not be running. */
    private List<Integer> listSources(long nowNanos) {
        NodeConfig self = runtime.getSelf();
        List<NodeConfig> sources = new ArrayList<>(findSiblings(runtime, ledger));
        if (nowNanos >= firstReplyDeadlineNanos && !NodeConfig.isShadow(self.index())) {
            sources.add(self.toShadow());
        }
        return sources.stream().map(NodeConfig::index).toList();
    }

    int getSiblingCount() {
        return siblingsByNode.size();
    }

    void setPosition(int node, long position) {
        Sibling sibling = siblingsByNode.get(node);
        if (sibling != null) {
            sibling.position = position;
            sibling.isAwaited = false;
        }
    }

    /** Keeps node from being chosen before untilNanos, whatever it reports. */
    void setExcludedUntil(int node, long untilNanos) {
        Sibling sibling = siblingsByNode.get(node);
        if (sibling != null) {
            sibling.excludedUntilNanos = untilNanos;
        }
    }

    /** Keeps node from being asked for the records after position before untilNanos. */
    void rejectHistory(int node, long position, long untilNanos) {
        Sibling sibling = siblingsByNode.get(node);
        if (sibling != null) {
            sibling.rejectedPosition = position;
            sibling.rejectedUntilNanos = untilNanos;
        }
    }

    boolean hasSiblingAt(long position) {
        return siblingsByNode.values().stream().anyMatch(sibling -> sibling.position >= position);
    }

    /** Returns whether a sibling may still send its first position. */
    boolean isAwaitingFirstReplies(long nowNanos) {
        return nowNanos < firstReplyDeadlineNanos
                && siblingsByNode.values().stream().anyMatch(sibling -> sibling.isAwaited);
    }

    /** Returns the node index of the sibling that is furthest past position, which is also the least loaded one. */
    @Nullable
    Integer findFurthestAhead(long position, long nowNanos) {
        Integer furthestNode = null;
        long furthestPosition = position;
        for (var entry : siblingsByNode.entrySet()) {
            Sibling sibling = entry.getValue();
            boolean isRejected = sibling.rejectedPosition == position && nowNanos < sibling.rejectedUntilNanos;
            if (sibling.position > furthestPosition && nowNanos >= sibling.excludedUntilNanos && !isRejected) {
                furthestNode = entry.getKey();
                furthestPosition = sibling.position;
            }
        }
        return furthestNode;
    }
}
