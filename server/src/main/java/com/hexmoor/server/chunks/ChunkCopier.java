package com.hexmoor.server.chunks;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.wire.Batch;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Sends a gateway's large chunks to the followers and the relays, which then need only their ids. */
public final class ChunkCopier {
    /** A recipient that is further behind gets the records with their batch. */
    private static final long MAX_QUEUED_BYTES = 256 << 10;

    private final PeerLinks links;
    private final List<Integer> candidates;
    private final int minChunkBytes;
    private final ByteWriter out = new ByteWriter();

    public ChunkCopier(NodeRuntime runtime, PeerLinks links) {
        this.links = links;
        candidates = Stream.concat(
                        runtime.getCluster().findNodes(Role.SEQUENCER).stream(),
                        runtime.getCluster().findNodes(Role.RELAY).stream())
                .map(NodeConfig::index)
                .toList();
        // Below this size, the five extra packets cost more than the bytes that they save.
        minChunkBytes = runtime.getCluster().settings().getInt("chunk_copy_min_bytes", 8192);
    }

    /** Returns the nodes to which chunk was sent, which exclude the node with index leader. */
    public BitSet sendCopies(Batch.Chunk chunk, int leader) {
        var recipients = new BitSet();
        if (chunk.length() >= minChunkBytes) {
            for (int node : candidates) {
                Link link = links.getLink(node);
                recipients.set(node, node != leader && link.isOpen() && link.getQueuedBytes() <= MAX_QUEUED_BYTES);
            }
            new ChunkCopy(recipients, chunk).encodeMessage(out);
            recipients.stream().forEach(node -> links.getLink(node).send(out));
        }
        return recipients;
    }
}
