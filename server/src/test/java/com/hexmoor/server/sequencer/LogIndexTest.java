package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.EUR;
import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.schema.SubscribeBatches;
import com.hexmoor.server.sequencer.state.TestGateway;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** USD reports no durable position, so it pins more entries than log_index_bytes can index one by one. */
class LogIndexTest {
    private static final int BATCH_COUNT = 1000;

    @ParameterizedTest
    @ValueSource(ints = {0, 1 << 20})
    void pinnedSegmentsDoNotStopOtherLedgers(int cacheBytes) {
        SequencerGroup group = createPinnedLog(cacheBytes);

        group.commitChunks(EUR, 10);

        group.checkAcknowledgements();
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            assertThat(group.getStatus(sequencer).problems()).isEmpty();
            group.checkSlices(sequencer, USD, LogCursor.START);
            group.checkSlices(sequencer, EUR, LogCursor.START);
        }
    }

    @Test
    void readsStartAtAnyBatch() {
        SequencerGroup group = createPinnedLog(0);
        List<LogCursor> starts = fetchBatchStarts(group, 0);
        // The first batch creates the ledgers.
        assertThat(starts).hasSize(1 + BATCH_COUNT);

        for (int index = 1; index < 200; index++) {
            group.checkSlices(0, USD, starts.get(index));
            assertThat(fetchBatchStarts(group, starts.get(index).position()))
                    .isEqualTo(starts.subList(index, starts.size()));
        }
    }

    @Test
    void restartedSequencersSupplyAnEmptyOne() {
        SequencerGroup group = createPinnedLog(0);
        for (int sequencer = 0; sequencer < 3; sequencer++) {
            group.getMachine(sequencer).crash();
            if (sequencer == 2) {
                group.getMachine(sequencer).setDisk(new SimulatedDisk(group.scheduler.getRandom()));
            }
            group.start(sequencer);
            group.waitUntilReady();
            group.commitChunks(USD, 3);
            group.checkAcknowledgements();
            group.checkSlices(sequencer, USD, LogCursor.START);
        }
    }

    @Test
    void laggingSequencerContinuesInsideACompactedSegment() {
        SequencerGroup group = createPinnedLog(0);
        for (int offset = 0; offset < 2; offset++) {
            int sequencer = (group.findLeader() + offset) % 3;
            group.getMachine(sequencer).crash();
            group.commitChunks(USD, 700);
            group.start(sequencer);
            group.waitUntilReady();
            group.checkAcknowledgements();
            group.checkSlices(sequencer, USD, LogCursor.START);
        }
    }

    @Test
    void damagedCompactedSegmentIsRepaired() {
        SequencerGroup group = createPinnedLog(0);
        SimulatedDisk disk = group.getMachine(0).getDisk();
        String path = group.listSegments(0).getFirst();
        byte[] expected = disk.readFile(path);

        disk.flipBit(path, 700, 3);
        group.fetchSlice(0, USD, LogCursor.START);
        group.waitUntilReady();

        assertThat(disk.readFile(path)).isEqualTo(expected);
        group.checkSlices(0, USD, LogCursor.START);
    }

    @Test
    void fullCompactedIndexDoesNotStopOtherLedgers() {
        var group = new SequencerGroup(1, Map.of("log_index_bytes", "4000"));
        for (int count = 0; count < 400; count++) {
            group.runOnGateway(0, gateway -> gateway.appendTransfers(USD, 1));
            group.scheduler.runFor(SECOND / 100);
        }
        TestGateway gateway = group.gateways.get(1);

        group.runOnGateway(1, _ -> gateway.appendTransfers(EUR, 1));
        group.scheduler.runFor(10 * SECOND);

        assertThat(gateway.hasPlacedAll()).as("EUR is admitted").isTrue();
    }

    private static SequencerGroup createPinnedLog(int cacheBytes) {
        var group = new SequencerGroup(
                1,
                Map.of(
                        "log_index_bytes",
                        "24000",
                        "log_segment_bytes",
                        "32768",
                        "log_cache_bytes",
                        String.valueOf(cacheBytes)));
        group.commitChunks(USD, BATCH_COUNT);
        group.checkAcknowledgements();
        return group;
    }

    /** Replaces the first relay with one that subscribes after position. */
    private static List<LogCursor> fetchBatchStarts(SequencerGroup group, long position) {
        var starts = new ArrayList<LogCursor>();
        SimulatedMachine relay = group.cluster.getMachine(3);
        relay.crash();
        relay.start(runtime -> {
            runtime.connect(0)
                    .send(SchemaMessages.encodeMessage(SubscribeBatches.newBuilder()
                            .setAfterPosition(position)
                            .build()));
            return new ScriptedNode((_, reply) -> {
                assertThat(MessageType.read(reply)).isEqualTo(MessageType.BATCHES);
                reply.readVarint();
                while (reply.hasRemaining()) {
                    starts.add(Batch.decode(reply).start());
                }
            });
        });
        group.scheduler.runFor(SECOND);
        return starts;
    }
}
