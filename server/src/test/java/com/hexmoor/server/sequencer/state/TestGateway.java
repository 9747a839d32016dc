package com.hexmoor.server.sequencer.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.messages.ChunkTokens;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Placement;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** A node around a {@link SequencerClient} that records what it sent and what was acknowledged. */
public final class TestGateway implements Node, SequencerClient.Listener {
    public static final long ADMIN_TOKEN_ID = 1;

    public record Removal(long sequenceNumber, boolean mayBeSequenced) {}

    public final long session;
    public final SequencerClient client;
    public final List<byte[]> chunks = new ArrayList<>();
    public final List<Placement> placements = new ArrayList<>();
    public final List<Removal> removals = new ArrayList<>();
    public boolean expectsRemoval;

    public TestGateway(NodeRuntime runtime) {
        session = runtime.getRandom().nextLong() | 1;
        client = new SequencerClient(runtime, new PeerLinks(runtime), session, this);
    }

    /** Appends a chunk of transferCount distinct transfers on ledger. */
    public void appendTransfers(int ledger, int transferCount) {
        appendTransfers(ledger, Collections.nCopies(transferCount, ADMIN_TOKEN_ID));
    }

    /** Appends a chunk with one transfer on ledger for each of tokenIds. */
    public void appendTransfers(int ledger, List<Long> tokenIds) {
        var tokens = new ChunkTokens();
        tokenIds.forEach(tokens::addOperation);
        var records = new ByteWriter();
        var operation = new Operation();
        for (int index = 0; index < tokenIds.size(); index++) {
            operation.resetTransfer(session, chunks.size() * 10_000L + index);
            var record = new ByteWriter().writeVarint(TokenTable.ADMIN_PRINCIPAL);
            OperationCodec.encode(operation.addLeg(ledger, 1, -5).addLeg(ledger, 2, 5), record);
            records.writeVarint(record.getLength()).writeBytes(record);
        }
        chunks.add(records.toByteArray());
        client.appendChunk(tokens, records.getArray(), 0, records.getLength());
    }

    public boolean hasPlacedAll() {
        return placements.size() == chunks.size();
    }

    public long getLastPlacedPosition() {
        return placements.isEmpty() ? 0 : placements.getLast().firstPosition();
    }

    @Override
    public void onChunkPlaced(long sequenceNumber, long firstPosition, long timeMillis) {
        assertThat(sequenceNumber).isEqualTo(placements.size() + 1);
        placements.add(new Placement(sequenceNumber, firstPosition, timeMillis));
    }

    @Override
    public void onOperationsRemoved(long sequenceNumber, BitSet offsets, boolean mayBeSequenced) {
        assertThat(expectsRemoval)
                .as("offsets=%s were removed from chunk %d", offsets, sequenceNumber)
                .isTrue();
        removals.add(new Removal(sequenceNumber, mayBeSequenced));
    }

    @Override
    public void onTokenTableChanged(TokenTable table) {}

    @Override
    public void onMessage(Link link, ByteReader message) {
        client.onMessage(link, MessageType.read(message), message);
    }

    @Override
    public void onClosed(Link link) {}

    @Override
    public long doWork(long nowNanos) {
        return client.doWork(nowNanos);
    }

    @Override
    public NodeStatus getStatus() {
        return new NodeStatus(true, false, 0, List.of(), List.of());
    }
}
