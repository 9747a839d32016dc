package com.hexmoor.server.bootstrap;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.messages.ChunkTokens;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.DurablePositions;
import com.hexmoor.server.sequencer.SequencerNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * Runs elections and batches on three scratch sequencers, so that a follower has loaded and linked the leader's code
 * before a failover needs it; see journal/leader-failover.md. This class is their gateway.
 */
final class SequencerWarmUp implements Node, SequencerClient.Listener {
    private static final int STEPS_PER_PHASE = 400;
    private static final int TRANSFERS_PER_CHUNK = 4;
    private static final long ADMIN_TOKEN_ID = 1;

    private final SequencerClient client;
    private long placedChunkCount;

    private SequencerWarmUp(NodeRuntime runtime) {
        client = new SequencerClient(runtime, new PeerLinks(runtime), 1, this);
    }

    /** Disconnects each sequencer in turn, and returns the number of chunks that the other two committed each time. */
    static List<Long> runFailovers() {
        ClusterConfig cluster = new Topology(List.of("USD"), 1, 1, 0)
                .createCluster(
                        new UUID(0, 0),
                        "",
                        new Settings(Map.of("chunk_copy_min_bytes", "1", "log_segment_bytes", "16384")));
        var group = new ScratchRuntime.Group(cluster);
        List<Integer> sequencers = cluster.findNodes(Role.SEQUENCER).stream()
                .map(NodeConfig::index)
                .toList();

        for (int sequencer : sequencers) {
            group.getNodes().put(sequencer, new SequencerNode(group.createRuntime(sequencer)));
            for (NodeConfig replica : cluster.findReplicas(0)) {
                group.createRuntime(replica.index())
                        .connect(sequencer)
                        .send(SchemaMessages.encodeMessage(DurablePositions.getDefaultInstance()));
            }
        }
        int gatewayIndex = cluster.findNodes(Role.GATEWAY).getFirst().index();
        var gateway = new SequencerWarmUp(group.createRuntime(gatewayIndex));
        group.getNodes().put(gatewayIndex, gateway);
        var chunkCounts = new ArrayList<Long>();
        for (int sequencer : sequencers) {
            gateway.runPhase(group);
            Node disconnected = Objects.requireNonNull(group.getNodes().remove(sequencer));
            chunkCounts.add(gateway.runPhase(group));
            group.restoreNode(sequencer, disconnected);
        }
        return chunkCounts;
    }

    private long runPhase(ScratchRuntime.Group group) {
        long firstCount = placedChunkCount;
        for (int step = 0; step < STEPS_PER_PHASE; step++) {
            group.runStep();
        }
        return placedChunkCount - firstCount;
    }

    @Override
    public long doWork(long nowNanos) {
        var records = new ByteWriter();
        var tokens = new ChunkTokens();
        var operation = new Operation();
        for (int index = 0; index < TRANSFERS_PER_CHUNK; index++) {
            int prefixOffset = SubmitFrame.startItem(records);
            operation.resetTransfer(nowNanos, index).addLeg(0, 1, -1).addLeg(0, 2, 1);
            OperationCodec.encode(operation, records.writeVarint(TokenTable.ADMIN_PRINCIPAL));
            SubmitFrame.finishItem(records, prefixOffset);
            tokens.addOperation(ADMIN_TOKEN_ID);
        }
        client.appendChunk(tokens, records.getArray(), 0, records.getLength());
        client.requestReadPosition(_ -> {});
        return client.doWork(nowNanos);
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        client.onMessage(link, MessageType.read(message), message);
    }

    @Override
    public void onClosed(Link link) {}

    @Override
    public NodeStatus getStatus() {
        return new NodeStatus(client.isLeaderKnown(), false, client.getCommittedPosition(), List.of(), List.of());
    }

    @Override
    public void onChunkPlaced(long sequenceNumber, long firstPosition, long timeMillis) {
        placedChunkCount++;
    }

    @Override
    public void onOperationsRemoved(long sequenceNumber, BitSet offsets, boolean mayBeSequenced) {}

    @Override
    public void onTokenTableChanged(TokenTable table) {}
}
