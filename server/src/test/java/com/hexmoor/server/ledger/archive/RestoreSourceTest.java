package com.hexmoor.server.ledger.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RestoreSourceTest {
    private final SimulatedArchive archive = new SimulatedArchive(new Random(1));
    private final RestoreSource source = createSource(false);

    @Test
    void anyDamagedCopyIsReadFromTheOtherAndRepaired() {
        source.write(archive);
        Map<String, byte[]> expected = new TreeMap<>(archive.getObjects());
        for (String key : expected.keySet()) {
            archive.getObjects().put(key, new byte[20]);
            assertThat(RestoreSource.read(archive)).isEqualTo(source);
            assertThat(RestoreSource.repair(archive, null)).isEqualTo(source);
            assertThat(archive.getObjects()).containsExactlyEntriesOf(expected);
        }
    }

    @Test
    void lostCopiesAreWrittenFromMemory() {
        RestoreSource.repair(archive, source);
        assertThat(RestoreSource.read(archive)).isEqualTo(source);
    }

    @Test
    void repairKeepsACompletedCopy() {
        createSource(true).write(archive);
        RestoreSource.repair(archive, source);
        assertThat(RestoreSource.read(archive)).isEqualTo(createSource(true));
    }

    @Test
    void damagedResponsesDoNotReopenACompletedCopy() {
        createSource(true).write(archive);
        archive.setDamagedResponses(_ -> true);
        RestoreSource.repair(archive, source);
        archive.setDamagedResponses(_ -> false);
        assertThat(RestoreSource.read(archive)).isEqualTo(createSource(true));
    }

    private static RestoreSource createSource(boolean isCopied) {
        return new RestoreSource(
                "file:/old", new UUID(0, 1), 100, List.of(new RestoreSource.LedgerExtent("USD", 2, 64)), isCopied);
    }
}
