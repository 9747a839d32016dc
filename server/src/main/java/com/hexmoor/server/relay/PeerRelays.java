package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.RelayTree;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.wire.MessageType;
import java.util.ArrayDeque;
import java.util.List;

/** Shares multi-ledger outcomes between the zones, so that a zone that lacks a replica's reads need not wait. */
final class PeerRelays {
    private static final long MAX_QUEUED_BYTES = 1 << 20;
    private static final int MAX_HELD_MESSAGES = 4096;

    private record Shared(long position, ByteReader outcomes, long receivedNanos) {}

    private final PeerLinks links;
    private final List<NodeConfig> peers;
    private final ArrayDeque<Shared> held = new ArrayDeque<>();
    private final ByteWriter message = new ByteWriter();

    PeerRelays(NodeRuntime runtime) {
        links = new PeerLinks(runtime);
        peers = new RelayTree(runtime.getCluster())
                .findRoots().stream()
                        .filter(node -> node.index() != runtime.getSelf().index())
                        .toList();
    }

    void onSharedOutcomes(ByteReader body, long nowNanos) {
        if (held.size() == MAX_HELD_MESSAGES) {
            held.remove();
        }
        held.add(new Shared(body.readVarint(), body, nowNanos));
    }

    /** Returns for how long another relay has been known to be past position. */
    long getLeadNanos(long position, long nowNanos) {
        Shared oldest = held.peek();
        return oldest != null && oldest.position > position ? nowNanos - oldest.receivedNanos : 0;
    }

    /** Applies the outcomes of the positions that this relay has sliced. */
    void applyThrough(long position, Evaluator evaluator) {
        while (!held.isEmpty() && held.element().position <= position) {
            evaluator.applySharedOutcomes(held.remove().outcomes);
        }
    }

    void send(long position, Evaluator evaluator) {
        if (evaluator.sharedOutcomes.isEmpty()) {
            return;
        }
        evaluator.sharedOutcomes.drainTo(
                message.clear().writeByte(MessageType.SHARED_OUTCOMES).writeVarint(position));
        for (NodeConfig peer : peers) {
            Link link = links.getLink(peer.index());
            if (link.getQueuedBytes() < MAX_QUEUED_BYTES) {
                link.send(message);
            }
        }
    }
}
