package com.hexmoor.server.rpc.chunks;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a gateway's large chunks to the followers and the relays, which then need only their ids. A relay gets only the
 * records that it needs.
 */
public final class ChunkCopier {
    /** A recipient that is further behind gets the records with their batch. */
    private static final long MAX_QUEUED_BYTES = 256 << 10;

    private final NodeRuntime runtime;
    private final PeerLinks links;
    private final ChunkCopyPolicy policy;
    private final ByteWriter out = new ByteWriter();

    /** By the node index of a relay. */
    private final Map<Integer, BitSet> servedLedgers = new HashMap<>();

    // Derived from servedLedgers and plannedCluster, which is null if they are out of date.
    private final List<Integer> wholeRecipients = new ArrayList<>();
    private final Map<RecordSelection, List<Integer>> filteredRecipients = new LinkedHashMap<>();
    private ChunkFilter filter = new ChunkFilter(List.of());
    private @Nullable ClusterConfig plannedCluster;

    public ChunkCopier(NodeRuntime runtime, PeerLinks links) {
        this.runtime = runtime;
        this.links = links;
        policy = new ChunkCopyPolicy(runtime.getCluster());
    }

    /** Notes which ledgers the relay with index relay has reported that it serves. */
    public void setServedLedgers(int relay, BitSet ledgers) {
        if (!ledgers.equals(servedLedgers.put(relay, ledgers))) {
            plannedCluster = null;
        }
    }

    /** Returns the nodes to which chunk was sent, which exclude the node with index leader. */
    @SuppressWarnings("ReferenceEquality") // Each change of the configuration creates a new instance.
    public BitSet sendCopies(Batch.Chunk chunk, int leader) {
        var recipients = new BitSet();
        if (!policy.addChunk(chunk.length(), runtime.getNanoTime())) {
            return recipients;
        }
        if (plannedCluster != runtime.getCluster()) {
            planRecipients(runtime.getCluster());
        }
        Stream.concat(
                        wholeRecipients.stream(),
                        filteredRecipients.values().stream().flatMap(List::stream))
                .forEach(node -> {
                    Link link = links.getLink(node);
                    recipients.set(node, node != leader && link.isOpen() && link.getQueuedBytes() <= MAX_QUEUED_BYTES);
                });
        var whole = new ChunkCopy(recipients, chunk);
        sendCopy(whole, wholeRecipients);
        if (!filteredRecipients.isEmpty()) {
            var copies = filter.createCopies(whole).iterator();
            filteredRecipients.values().forEach(relays -> sendCopy(copies.next(), relays));
        }
        return recipients;
    }

    private void sendCopy(ChunkCopy copy, List<Integer> nodes) {
        copy.encodeMessage(out);
        for (int node : nodes) {
            if (copy.recipients().get(node)) {
                links.getLink(node).send(out);
            }
        }
    }

    private void planRecipients(ClusterConfig cluster) {
        plannedCluster = cluster;
        wholeRecipients.clear();
        filteredRecipients.clear();
        List<NodeConfig> sequencers = cluster.findNodes(Role.SEQUENCER);
        sequencers.forEach(sequencer -> wholeRecipients.add(sequencer.index()));
        boolean hasRegions = cluster.settings().get(SettingKeys.ZONE_SCOPE).equals("region");
        for (NodeConfig relay : cluster.findNodes(Role.RELAY)) {
            // A relay in another region gets the records from the sequencer there.
            if (hasRegions && relay.site() != runtime.getSelf().site()) {
                continue;
            }
            // Bytes cost less between two nodes of one machine than over the network.
            if (!relay.isLoopback()
                    && sequencers.stream()
                            .anyMatch(sequencer -> sequencer.host().equals(relay.host()))) {
                continue;
            }
            BitSet ledgers = servedLedgers.get(relay.index());
            RecordSelection selection =
                    ledgers == null ? RecordSelection.ALL : RecordSelection.createForRelay(cluster, relay, ledgers);
            if (selection.includesAll()) {
                wholeRecipients.add(relay.index());
            } else {
                filteredRecipients
                        .computeIfAbsent(selection, _ -> new ArrayList<>())
                        .add(relay.index());
            }
        }
        filter = new ChunkFilter(List.copyOf(filteredRecipients.keySet()));
    }
}
