package com.hexmoor.server.replica.recovery;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.wire.MessageType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Deletes the files that a rebuild has replaced, once the replica has caught up. If the disk cannot hold both, it deletes
 * them as soon as two siblings are ready, because the files are then not the last copy of anything.
 */
public final class GenerationCleanup {
    private static final long POLL_INTERVAL_NANOS = 1_000_000_000;
    private static final int MIN_READY_SIBLINGS = 2;

    private final int ledger;
    private final ReplicaDirectory directory;
    private final PeerLinks peers;
    private final List<NodeConfig> siblings;
    private final BackgroundQueue queue;

    /** The node indexes of the siblings that have reported themselves ready since the last poll. */
    private final Set<Integer> readySiblings = new HashSet<>();

    private long nextPollNanos;

    public GenerationCleanup(
            int ledger, ReplicaDirectory directory, PeerLinks peers, List<NodeConfig> siblings, BackgroundQueue queue) {
        this.ledger = ledger;
        this.directory = directory;
        this.peers = peers;
        this.siblings = siblings;
        this.queue = queue;
    }

    public void onSiblingReady(int node) {
        readySiblings.add(node);
    }

    /** The node's housekeeping calls this often enough, so it returns no deadline. */
    public void doWork(long nowNanos, boolean isCaughtUp, boolean isDiskLow) {
        if (!directory.hasEarlierGenerations()) {
            return;
        }
        if (isDiskLow && nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
            readySiblings.clear();
            var request = new ByteWriter().writeByte(MessageType.FETCH_POSITION).writeVarint(ledger);
            siblings.forEach(sibling -> peers.getLink(sibling.index()).send(request));
        }
        if (isCaughtUp || (isDiskLow && readySiblings.size() >= MIN_READY_SIBLINGS)) {
            queue.execute(directory.takeDeletionTask(), () -> {});
        }
    }
}
