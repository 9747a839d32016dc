package com.hexmoor.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Placement;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.SubscribeBatches;
import com.hexmoor.server.sequencer.state.TestGateway;
import com.hexmoor.server.simulation.ScriptedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every batch that any sequencer has published, checked on arrival against what the others published. */
final class PublishedLog {
    /** By start position. */
    final TreeMap<Long, Batch> batches = new TreeMap<>();

    private final Map<Long, LogCursor> cursorsByPosition = new HashMap<>(Map.of(0L, LogCursor.START));
    private LogCursor end = LogCursor.START;

    /** Returns a relay that subscribes to one sequencer, from the start again after each reconnect. */
    Node createRelay(NodeRuntime runtime, int sequencer) {
        var relay = new Relay(new PeerLinks(runtime), sequencer);
        return ScriptedNode.createAssembling(runtime, relay::onMessage, relay::doWork);
    }

    /** Returns the end of the run of batches from the start. */
    LogCursor getEnd() {
        for (Batch batch = batches.get(end.position()); batch != null; batch = batches.get(end.position())) {
            assertThat(batch.start()).isEqualTo(end);
            end = batch.end();
        }
        return end;
    }

    /** Checks that the log has each chunk of gateway once, in order, and where it was acknowledged. */
    void checkSession(TestGateway gateway) {
        var placements = new ArrayList<Placement>();
        long timeMillis = 0;
        for (Batch batch : batches.values()) {
            assertThat(batch.timeMillis()).isGreaterThanOrEqualTo(timeMillis);
            timeMillis = batch.timeMillis();
            long position = batch.start().position() + 1;
            for (Batch.Chunk chunk : batch.chunks()) {
                if (chunk.session() == gateway.session) {
                    assertThat(Arrays.copyOfRange(chunk.bytes(), chunk.offset(), chunk.offset() + chunk.length()))
                            .isEqualTo(gateway.chunks.get(placements.size()));
                    placements.add(new Placement(chunk.sequenceNumber(), position, timeMillis));
                }
                position += chunk.operationCount();
            }
            assertThat(batch.end().position()).isEqualTo(position - 1);
        }
        assertThat(placements).isEqualTo(gateway.placements);
    }

    long computeInputHash(int ledger, long position) {
        return batches.headMap(position).values().stream()
                .mapToLong(batch -> new Slice(batch.start()).addBatch(batch, ledger))
                .sum();
    }

    byte[] encodeSlice(int ledger, LogCursor start, LogCursor sliceEnd) {
        var slice = new Slice(start);
        batches.subMap(start.position(), sliceEnd.position()).values().forEach(batch -> slice.addBatch(batch, ledger));
        var out = new ByteWriter();
        slice.setInputHash(computeInputHash(ledger, sliceEnd.position()));
        slice.drainTo(sliceEnd, out);
        return out.toByteArray();
    }

    private final class Relay {
        private final PeerLinks links;
        private final int sequencer;
        private @Nullable Link subscribedLink;
        private long nextGapCheckNanos;

        Relay(PeerLinks links, int sequencer) {
            this.links = links;
            this.sequencer = sequencer;
        }

        long doWork(long nowNanos) {
            Link link = links.getLink(sequencer);
            if (!link.equals(subscribedLink)) {
                subscribedLink = link;
                subscribe(link, 0);
            }
            if (nowNanos >= nextGapCheckNanos && batches.higherKey(getEnd().position()) != null) {
                nextGapCheckNanos = nowNanos + 200_000_000;
                subscribe(link, getEnd().position());
            }
            return nowNanos + 50_000_000;
        }

        void onMessage(Link link, ByteReader message) {
            if (MessageType.read(message) == MessageType.BATCHES_UNAVAILABLE) {
                subscribe(link, -1);
                return;
            }
            long committedPosition = message.readVarint();
            while (message.hasRemaining()) {
                Batch batch = Batch.decode(message);
                assertThat(batch.end().position()).isLessThanOrEqualTo(committedPosition);
                assertThat(batch.end())
                        .as("the end of a batch from sequencer %d", sequencer)
                        .isEqualTo(cursorsByPosition.computeIfAbsent(batch.end().position(), _ -> batch.end()));
                if (batch.chunks().isEmpty()) {
                    // A sequencer that no longer has its newest batch sends only that batch's end.
                    assertThat(batch.end()).isEqualTo(batch.start());
                    assertThat(batch.end().position()).isEqualTo(committedPosition);
                    continue;
                }
                assertThat(batches.computeIfAbsent(batch.start().position(), _ -> batch)
                                .end())
                        .as("the batch after %s from sequencer %d", batch.start(), sequencer)
                        .isEqualTo(batch.end());
            }
        }

        private static void subscribe(Link link, long afterPosition) {
            link.send(SchemaMessages.encodeMessage(SubscribeBatches.newBuilder()
                    .setAfterPosition(afterPosition)
                    .build()));
        }
    }
}
