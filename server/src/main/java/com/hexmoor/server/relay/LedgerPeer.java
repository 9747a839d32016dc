package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.wire.LogCursor;
import java.util.List;

/** A link from a ledger or standby node. Everything for its replicas goes out in one message a tick. */
final class LedgerPeer {
    final Link link;
    final NodeConfig config;
    final List<ReplicaPeer> replicas;

    /** Control sections for the next message. */
    final ByteWriter sections = new ByteWriter();

    long sentNanos;
    boolean sentLive;

    LedgerPeer(Link link, NodeConfig config) {
        this.link = link;
        this.config = config;
        replicas = config.ledgers().stream()
                .map(ledger -> new ReplicaPeer(this, ledger))
                .toList();
    }

    ReplicaPeer getReplica(int ledger) {
        for (int index = 0; index < replicas.size(); index++) {
            if (replicas.get(index).ledger == ledger) {
                return replicas.get(index);
            }
        }
        throw new IllegalStateException("node " + config.id() + " sent a section for ledger index=" + ledger
                + ", which this relay's configuration does not place there");
    }

    boolean hasOutput() {
        for (int index = 0; index < replicas.size(); index++) {
            if (replicas.get(index).hasOutput()) {
                return true;
            }
        }
        return !sections.isEmpty();
    }

    boolean isBehind(LogCursor head) {
        for (int index = 0; index < replicas.size(); index++) {
            if (replicas.get(index).isBehind(head)) {
                return true;
            }
        }
        return false;
    }

    void drainTo(LogCursor head, ByteWriter out) {
        out.writeBytes(sections);
        sections.clear();
        for (int index = 0; index < replicas.size(); index++) {
            replicas.get(index).drainTo(head, out);
        }
    }
}
