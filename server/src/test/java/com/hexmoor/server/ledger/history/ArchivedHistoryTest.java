package com.hexmoor.server.ledger.history;

import static com.hexmoor.server.ledger.history.ArchivingReplicas.RECORDS_PER_SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of a history whose tails are being replaced, or whose responses are damaged. */
class ArchivedHistoryTest {
    private static final int SEGMENTS_END = 2 * RECORDS_PER_SEGMENT;
    private static final int LAST_POSITION = SEGMENTS_END + 5;

    private final ArchivingReplicas replicas = new ArchivingReplicas(1, Map.of());
    private final SimulatedArchive archive = replicas.cluster.getArchive();
    private final ArchivedHistory history = replicas.openArchive();

    @BeforeEach
    void fillArchive() {
        replicas.appendToAll(LAST_POSITION);
        replicas.runFor(10);
    }

    @Test
    void endFollowsATailThatIsReplacedAfterTheListing() {
        replaceTailBeforeItsNextRead();
        assertThat(history.findEnd().position()).isEqualTo(LAST_POSITION + 1);
    }

    @Test
    void recordsFollowATailThatIsReplacedAfterTheListing() {
        byte[] expected = readAllRecords();
        replaceTailBeforeItsNextRead();
        assertThat(readAllRecords()).isEqualTo(expected);
    }

    @Test
    void damagedResponsesAreReadAgain() {
        byte[] expected = readAllRecords();
        Set<String> readKeys = new HashSet<>();
        archive.setDamagedResponses(readKeys::add);
        assertThat(history.findEnd().position()).isEqualTo(LAST_POSITION);
        readKeys.clear();
        assertThat(readAllRecords()).isEqualTo(expected);
    }

    @Test
    void extentNamesADamagedTail() {
        archive.setDamagedResponses(getTailKey()::equals);
        ArchivedHistory.Extent extent = history.findExtent(0);
        assertThat(extent.end().position()).isEqualTo(SEGMENTS_END);
        assertThat(extent.listedPosition()).isEqualTo(LAST_POSITION);
        assertThat(extent.damage()).contains(getTailKey());
    }

    @Test
    void scrubKeepsATailUntilItsReplacementIsStored() {
        archive.setDamagedResponses(getTailKey()::equals);
        archive.setFull(true);
        replicas.runFor(5);
        archive.setDamagedResponses(_ -> false);
        assertThat(history.findEnd().position()).isEqualTo(LAST_POSITION);
    }

    private void replaceTailBeforeItsNextRead() {
        String tailKey = getTailKey();
        archive.setReadListener(key -> {
            if (key.equals(tailKey)) {
                archive.setReadListener(_ -> {});
                replicas.appendToAll(LAST_POSITION + 1);
                replicas.runFor(5);
                assertThat(archive.getObjects()).doesNotContainKey(tailKey);
            }
        });
    }

    private String getTailKey() {
        return history.getKey(history.listTails().getLast());
    }

    private byte[] readAllRecords() {
        ArchivedHistory reader = replicas.openArchive();
        var records = new ByteWriter();
        for (long position = 0; position < LAST_POSITION; ) {
            position = reader.readRecords(position, new LogCursor(LAST_POSITION, 0), 1 << 20, records);
        }
        return records.toByteArray();
    }
}
