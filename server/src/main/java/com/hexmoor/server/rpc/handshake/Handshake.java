package com.hexmoor.server.rpc.handshake;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.Layout;
import org.jspecify.annotations.Nullable;

/** What a node states first on each link, and again after each change of its layout. Every release reads these fields. */
record Handshake(
        int oldestProtocol,
        int newestProtocol,
        long layoutVersion,
        int layoutChecksum,
        int ledgerCount,
        int nodeCount) {
    /** Releases before data format version 4 have the versions 2 to 5, and cannot run beside this one. */
    static final int OLDEST_PROTOCOL = 6;

    static final int NEWEST_PROTOCOL = 6;

    static Handshake createFor(Layout layout) {
        return new Handshake(
                OLDEST_PROTOCOL,
                NEWEST_PROTOCOL,
                layout.version(),
                layout.computeChecksum(),
                layout.ledgers().size(),
                layout.nodes().size());
    }

    /** Returns why this node cannot exchange messages with peer, or null. */
    @Nullable
    String findConflict(Handshake peer) {
        if (peer.newestProtocol < oldestProtocol || peer.oldestProtocol > newestProtocol) {
            return "it supports link protocol versions %d to %d, and this node %d to %d; stop every node of the older release, and follow the upgrade steps in CHANGELOG.md"
                    .formatted(peer.oldestProtocol, peer.newestProtocol, oldestProtocol, newestProtocol);
        }
        boolean differs = peer.layoutVersion == layoutVersion
                ? peer.layoutChecksum != layoutChecksum
                : peer.layoutVersion < layoutVersion && (peer.ledgerCount > ledgerCount || peer.nodeCount > nodeCount);
        return differs ? describeDifference(peer) : null;
    }

    String describeDifference(Handshake peer) {
        return "its cluster.toml differs in the ledgers, nodes or placement: it has " + peer.describeLayout()
                + ", and this node " + describeLayout()
                + "; undo the edit, and use hexmoor ledger or hexmoor cluster add-node";
    }

    ByteWriter encode(ByteWriter out) {
        out.writeVarint(oldestProtocol).writeVarint(newestProtocol).writeVarint(layoutVersion);
        return out.writeInt(layoutChecksum).writeVarint(ledgerCount).writeVarint(nodeCount);
    }

    static Handshake decode(ByteReader in) {
        return new Handshake(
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
