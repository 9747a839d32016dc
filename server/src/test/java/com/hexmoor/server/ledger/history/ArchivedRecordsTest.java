package com.hexmoor.server.ledger.history;

import static com.hexmoor.server.ledger.history.ArchivingReplicas.RECORDS_PER_SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of a tree whose tails are being replaced, or whose responses are damaged. */
class ArchivedRecordsTest {
    private static final int LAST_POSITION = 2 * RECORDS_PER_SEGMENT + 5;

    private final ArchivingReplicas replicas = new ArchivingReplicas(1, Map.of());
    private final SimulatedArchive archive = replicas.cluster.getArchive();
    private LedgerTree tree;
    private String tailKey;
    private byte[] expectedRecords;

    @BeforeEach
    void fillArchive() {
        replicas.appendToAll(LAST_POSITION);
        replicas.runFor(10);
        tree = replicas.loadCommittedTree();
        tailKey = tree.findLast(EntryKind.TAIL).objects().getFirst().key();
        expectedRecords = readAllRecords();
    }

    @Test
    void segmentsAndTailHaveEveryRecordOnce() {
        var positions = new ArrayList<Long>();
        var record = new HistoryRecord();
        for (int offset = 0; offset < expectedRecords.length; ) {
            offset = record.parse(expectedRecords, offset);
            if (!record.isMark()) {
                positions.add(Bytes.getLong(record.bytes, record.payloadOffset));
            }
        }
        assertThat(positions)
                .isEqualTo(LongStream.rangeClosed(1, LAST_POSITION).boxed().toList());
    }

    @Test
    void treeStaysReadableAfterItsTailIsReplaced() {
        replicas.appendToAll(LAST_POSITION + 1);
        replicas.runFor(5);

        assertThat(replicas.loadCommittedTree().streamObjects())
                .map(ObjectRef::key)
                .doesNotContain(tailKey);
        assertThat(readAllRecords()).isEqualTo(expectedRecords);
    }

    @Test
    void damagedResponsesAreReadAgain() {
        Set<String> readKeys = new HashSet<>();
        archive.setDamagedResponses(readKeys::add);

        assertThat(replicas.loadCommittedTree().getEnd().position()).isEqualTo(LAST_POSITION);
        assertThat(readAllRecords()).isEqualTo(expectedRecords);
    }

    @Test
    void failureNamesADamagedTail() {
        archive.setDamagedResponses(tailKey::equals);

        assertThatThrownBy(this::readAllRecords)
                .isInstanceOf(ArchiveException.class)
                .hasMessageContaining(tailKey);
    }

    @Test
    void damagedResponsesOfAFullStoreRemoveNoTail() {
        archive.setDamagedResponses(tailKey::equals);
        archive.setFull(true);
        replicas.runFor(5);
        archive.setDamagedResponses(_ -> false);

        assertThat(readAllRecords()).isEqualTo(expectedRecords);
    }

    @Test
    void damagedTailOfAnIdleLedgerIsRepaired() {
        archive.getObjects().get(tailKey)[20] ^= 1;
        replicas.runFor(5);

        assertThat(readAllRecords()).isEqualTo(expectedRecords);
    }

    private byte[] readAllRecords() {
        var reader = new ArchivedRecords(tree, replicas.createReader());
        var records = new ByteWriter();
        for (long position = 0; position < LAST_POSITION; ) {
            position = reader.readRecords(position, new LogCursor(LAST_POSITION, 0), 1 << 20, records);
        }
        return records.toByteArray();
    }
}
