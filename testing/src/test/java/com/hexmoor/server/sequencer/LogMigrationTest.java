package com.hexmoor.server.sequencer;

import static com.hexmoor.server.sequencer.SequencerGroup.USD;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.migration.MigrationContext;
import com.hexmoor.migration.NodeMigration;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.process.disk.DataDirectory;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Migrates a log of format version 1, which has no commit markers. */
class LogMigrationTest {
    private static final int HEADER_CHECKSUM_OFFSET = 28;
    private static final int HEADER_BYTES = 32;

    private final SequencerGroup group = new SequencerGroup(1, Map.of());
    private final int sequencer = group.findLeader();
    private final SimulatedDisk disk = group.getMachine(sequencer).getDisk();

    @Test
    void keepsASegmentOfTheFirstFormatVersionBeforeAGap() {
        group.commitChunks(USD, 60);
        group.checkAcknowledgements();
        group.getMachine(sequencer).crash();
        group.getMachine(sequencer)
                .getDisk()
                .delete(group.listSegments(sequencer).get(1));
        List<String> expected = group.listSegments(sequencer);
        byte[] newestContent = disk.readFile(expected.getLast());
        expected.forEach(this::convertToFirstVersion);
        disk.open(DataDirectory.MIGRATION_MARKER).close();
        SimulatedMachine machine = group.getMachine(sequencer);
        NodeMigration.migrateNode(
                new MigrationContext(
                        machine.getFileConfig(),
                        machine.getConfig(),
                        disk,
                        null,
                        machine.getMemoryBytes(),
                        1,
                        (_, _, _) -> {}),
                Runnable::run);

        startWithoutPeers();
        assertThat(group.listSegments(sequencer)).isEqualTo(expected);

        // With a segment of the current version, the log depends on the markers that the migration has added.
        group.getMachine(sequencer).losePower();
        disk.replaceFile(expected.getLast(), newestContent);
        startWithoutPeers();
        assertThat(group.listSegments(sequencer)).isEqualTo(expected);
    }

    /** Sets the version in the header, and removes the commit marker. */
    private void convertToFirstVersion(String path) {
        byte[] content = disk.readFile(path);
        Bytes.putInt(content, 0, 1);
        var checksum = new CRC32C();
        checksum.update(content, 0, HEADER_CHECKSUM_OFFSET);
        Bytes.putInt(content, HEADER_CHECKSUM_OFFSET, (int) checksum.getValue());
        // An entry has its length at offset 4 and its type at offset 12.
        int endOffset = HEADER_BYTES;
        for (int type = LogEntry.SEGMENT_START;
                type != LogEntry.SEGMENT_END && type != 0 && endOffset < content.length; ) {
            type = content[endOffset + 12];
            endOffset += Bytes.getInt(content, endOffset + 4);
        }
        disk.replaceFile(path, Arrays.copyOf(content, endOffset));
    }

    private void startWithoutPeers() {
        group.cluster.getNetwork().block((sequencer + 1) % 3, sequencer);
        group.cluster.getNetwork().block((sequencer + 2) % 3, sequencer);
        group.start(sequencer);
        group.scheduler.runFor(SECOND);
    }
}
