package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.FetchPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Polls a replica's siblings for their executed positions, during one catch-up. */
public final class SiblingPositions {
    private static final long POLL_INTERVAL_NANOS = 100_000_000;

    /** The wait for first replies is counted in polls, so that this node's own pause does not end it. */
    private static final int MAX_AWAITING_POLL_COUNT = 10;

    private static final long REJECTION_NANOS = 5_000_000_000L;

    private static final class Sibling {
        long position;
        boolean isAwaited = true;
        long rejectedPosition;
        long rejectedUntilNanos;
    }

    private final NodeRuntime runtime;
    private final int ledger;
    private final ReplicaClient client;
    private final Map<Integer, Sibling> siblingsByNode = new LinkedHashMap<>();
    private long pollCount;
    private long nextPollNanos;

    SiblingPositions(NodeRuntime runtime, int ledger, ReplicaClient client) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.client = client;
    }

    /** Asks every sibling once for its {@link SiblingStatus}, also outside a catch-up. */
    public static void requestStatuses(ReplicaClient client, int ledger) {
        client.sendToAll(client.listSiblings(ledger), encodeRequest(ledger));
    }

    /** Sends the requests that are due, and returns when the next ones are. */
    long pollSiblings(long nowNanos) {
        if (nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
            pollCount++;
            var nodes = new ArrayList<>(client.listSiblings(ledger));
            // This node's shadow may not be running, so it is never awaited.
            if (pollCount > MAX_AWAITING_POLL_COUNT
                    && !NodeConfig.isShadow(runtime.getSelf().index())) {
                nodes.add(runtime.getSelf().toShadow().index());
            }
            siblingsByNode.keySet().retainAll(nodes);
            ByteWriter request = encodeRequest(ledger);
            for (int node : nodes) {
                siblingsByNode.putIfAbsent(node, new Sibling());
                if (!client.trySend(node, request)) {
                    setPosition(node, 0);
                }
            }
        }
        return nextPollNanos;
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

    /** Keeps node from being asked for the records after position, or an earlier one, for REJECTION_NANOS. */
    void rejectHistory(int node, long position) {
        Sibling sibling = siblingsByNode.get(node);
        if (sibling != null) {
            sibling.rejectedPosition = position;
            sibling.rejectedUntilNanos = runtime.getNanoTime() + REJECTION_NANOS;
        }
    }

    boolean hasSiblingAt(long position) {
        return siblingsByNode.values().stream().anyMatch(sibling -> sibling.position >= position);
    }

    /** Returns whether the catch-up is too young for a snapshot to have started. */
    boolean isStarting() {
        return pollCount <= 3 * MAX_AWAITING_POLL_COUNT;
    }

    /** Returns whether a sibling may still send its first position. */
    boolean isAwaitingFirstReplies() {
        return pollCount <= MAX_AWAITING_POLL_COUNT
                && siblingsByNode.values().stream().anyMatch(sibling -> sibling.isAwaited);
    }

    /** Returns the node indexes of the siblings past position. The furthest, which is also the least loaded one, is first. */
    List<Integer> rankSiblingsAhead(long position) {
        return siblingsByNode.entrySet().stream()
                .filter(entry -> entry.getValue().position > position && !isRejected(entry.getValue(), position))
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().position))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isRejected(Sibling sibling, long position) {
        return position <= sibling.rejectedPosition && runtime.getNanoTime() < sibling.rejectedUntilNanos;
    }

    private static ByteWriter encodeRequest(int ledger) {
        return SchemaMessages.encodeMessage(ledger, FetchPosition.getDefaultInstance());
    }
}
