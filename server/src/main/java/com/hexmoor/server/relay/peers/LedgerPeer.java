package com.hexmoor.server.relay.peers;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SectionWriter;
import com.hexmoor.server.relay.log.BatchWindow;
import com.hexmoor.server.runtime.Link;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** A link from a ledger or standby node. Everything for its replicas goes out together, once a tick. */
public final class LedgerPeer {
    public final Link link;
    public final NodeConfig config;
    public final SectionWriter output;

    /** The replicas that the node has attached to this relay. */
    public final List<ReplicaPeer> replicas = new ArrayList<>();

    public final Int2ObjectHashMap<ReplicaPeer> replicasByLedger = new Int2ObjectHashMap<>();

    /** The relay has served all of the node's attached ledgers since this position. */
    public long servedSincePosition;

    public long sentNanos;
    public boolean sentLive;

    public LedgerPeer(Link link, NodeConfig config) {
        this.link = link;
        this.config = config;
        output = new SectionWriter(link, MessageType.FEED);
    }

    /** A slice ends only with a batch, which may take the rest of a message. */
    int getMaxSliceBytes() {
        return Math.min(output.getMaxPayloadBytes(), link.getMaxMessageBytes() / 4);
    }

    /** Returns whether no client waits for this node, so that its messages may be few and large. */
    public boolean isPassiveStandby() {
        if (config.role() != Role.STANDBY) {
            return false;
        }
        for (int index = 0; index < replicas.size(); index++) {
            if (replicas.get(index).publishing) {
                return false;
            }
        }
        return !output.hasOutput();
    }

    public boolean hasOutput() {
        for (int index = 0; index < replicas.size(); index++) {
            if (replicas.get(index).hasOutput()) {
                return true;
            }
        }
        return output.hasOutput();
    }

    public boolean isBehind(LogCursor head) {
        for (int index = 0; index < replicas.size(); index++) {
            if (replicas.get(index).isBehind(head)) {
                return true;
            }
        }
        return false;
    }

    public void sendOutput(BatchWindow window, boolean live, long evictedPosition, long nowNanos) {
        int rootLedgerCount = 0;
        for (int index = 0; index < replicas.size(); index++) {
            replicas.get(index).writeSections(window.getHead(), nowNanos);
            rootLedgerCount += replicas.get(index).needsRoot ? 1 : 0;
        }
        ByteWriter status = output.addSection(
                        FeedProtocol.STATUS, FeedProtocol.NO_SUBJECT, Integer.BYTES * rootLedgerCount)
                .writeBoolean(live)
                .writeVarint(Math.max(window.getStartPosition(), servedSincePosition))
                .writeVarint(Math.max(evictedPosition, servedSincePosition));
        for (int index = 0; index < replicas.size(); index++) {
            if (replicas.get(index).needsRoot) {
                status.writeVarint(replicas.get(index).ledger);
            }
        }
        output.flush();
        sentNanos = nowNanos;
        sentLive = live;
    }
}
