package com.hexmoor.server.rpc.handshake;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.Layout;
import org.jspecify.annotations.Nullable;

/** What a node states first on each link, and again after each change of its layout. Later releases may append fields. */
record Greeting(
        int oldestProtocol,
        int newestProtocol,
        long layoutVersion,
        int layoutChecksum,
        int ledgerCount,
        int nodeCount) {
    /** A release that changes a message raises NEWEST_PROTOCOL, and still speaks the previous release's version. */
    static final int OLDEST_PROTOCOL = 2;

    static final int NEWEST_PROTOCOL = 5;

    static Greeting createFor(Layout layout) {
        return new Greeting(
                OLDEST_PROTOCOL,
                NEWEST_PROTOCOL,
                layout.version(),
                layout.computeChecksum(),
                layout.ledgers().size(),
                layout.nodes().size());
    }

    /** Returns the newest protocol version of both nodes, which is valid unless {@link #findConflict} objects. */
    int negotiateProtocol(Greeting peer) {
        return Math.min(newestProtocol, peer.newestProtocol);
    }

    /** Returns why this node cannot exchange messages with peer, or null. */
    @Nullable
    String findConflict(Greeting peer) {
        if (negotiateProtocol(peer) < Math.max(oldestProtocol, peer.oldestProtocol)) {
            return "it speaks protocol versions %d to %d, and this node %d to %d"
                    .formatted(peer.oldestProtocol, peer.newestProtocol, oldestProtocol, newestProtocol);
        }
        boolean differs = peer.layoutVersion == layoutVersion
                ? peer.layoutChecksum != layoutChecksum
                : peer.layoutVersion < layoutVersion && (peer.ledgerCount > ledgerCount || peer.nodeCount > nodeCount);
        return differs ? describeDifference(peer) : null;
    }

    String describeDifference(Greeting peer) {
        return "its cluster.toml differs in the ledgers, nodes or placement: it has " + peer.describeLayout()
                + ", and this node " + describeLayout()
                + "; undo the edit, and use hexmoor ledger or hexmoor cluster add-node";
    }

    ByteWriter encode(ByteWriter out) {
        out.writeVarint(oldestProtocol).writeVarint(newestProtocol).writeVarint(layoutVersion);
        return out.writeInt(layoutChecksum).writeVarint(ledgerCount).writeVarint(nodeCount);
    }

    static Greeting decode(ByteReader in) {
        return new Greeting(
                in.readVarintAsInt(),
                in.readVarintAsInt(),
                in.readVarint(),
                in.readInt(),
                in.readVarintAsInt(),
                in.readVarintAsInt());
    }

    private String describeLayout() {
        return "%d ledgers and %d nodes at layout version %d".formatted(ledgerCount, nodeCount, layoutVersion);
    }
}
