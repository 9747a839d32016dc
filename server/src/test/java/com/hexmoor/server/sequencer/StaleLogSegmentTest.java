package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A segment file returns to a version whose last entries never committed. */
class StaleLogSegmentTest {

    private final SequencerGroup group = SequencerGroup.createWithoutLoggedLayout(Map.of());
    private final int sequencer = group.findLeader();
    private final SimulatedDisk disk = group.getMachine(sequencer).getDisk();

    /** The size of the uncommitted chunks makes the stale segment end after, at or before the real one's last index. */
    @ParameterizedTest
    @CsvSource({"1, false", "5, false", "20, false", "1, true", "5, true", "20, true"})
    void servesNoUncommittedEntry(int transfersPerChunk, boolean isNextSegmentDropped) {
        String path = group.listSegments(sequencer).getFirst();
        group.scheduler.runFor(SECOND);
        group.cluster.getNetwork().block(sequencer, (sequencer + 1) % 3);
        group.cluster.getNetwork().block(sequencer, (sequencer + 2) % 3);
        // This delays the next election, whose winner replaces the entries.
        group.cluster.getNetwork().block((sequencer + 1) % 3, (sequencer + 2) % 3);
        for (int count = 0; count < 20; count++) {
            group.runOnGateway(1, gateway -> gateway.appendTransfers(USD, transfersPerChunk));
            group.scheduler.runFor(12 * MILLISECOND);
        }
        assertThat(group.listSegments(sequencer)).hasSizeGreaterThan(1);
        byte[] staleContent = disk.readFile(path);
        group.crashGateway(1);
        group.cluster.getNetwork().unblock((sequencer + 1) % 3, (sequencer + 2) % 3);
        group.scheduler.runFor(SECOND);
        group.cluster.getNetwork().heal();
        group.commitChunks(USD, 60);
        group.waitUntilReady();
        group.checkAcknowledgements();

        group.getMachine(sequencer).crash();
        assertThat(Arrays.mismatch(disk.readFile(path), staleContent))
                .as("the offset of the first replaced entry")
                .isBetween(0, 1000);
        disk.replaceFile(path, staleContent);
        if (isNextSegmentDropped) {
            group.listSegments(sequencer).subList(1, 4).forEach(disk::delete);
        }
        startWithoutPeers();

        checkServedBatchesArePublished();
        group.cluster.getNetwork().heal();
        group.waitUntilReady();
        group.checkSlices(sequencer, USD, LogCursor.START);
    }

    private void startWithoutPeers() {
        group.cluster.getNetwork().block((sequencer + 1) % 3, sequencer);
        group.cluster.getNetwork().block((sequencer + 2) % 3, sequencer);
        group.start(sequencer);
        group.scheduler.runFor(SECOND);
    }

    private void checkServedBatchesArePublished() {
        ByteReader reply = group.fetchSlice(sequencer, USD, LogCursor.START);
        if (reply.readByte() == Slice.STATUS_OK) {
            LogCursor.decode(reply);
            assertThat(group.publishedLog.batches.values())
                    .extracting(Batch::end)
                    .contains(LogCursor.decode(reply));
        }
    }
}
