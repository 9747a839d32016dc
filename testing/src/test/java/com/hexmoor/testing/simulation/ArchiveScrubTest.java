package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The store's object of a segment that every replica has deleted goes bad, and no query reads it. */
class ArchiveScrubTest {
    private static final String WARNING = "the archive has had missing or damaged objects: USD";

    enum Damage {
        MISSING,
        FLIPPED_BIT,
        OTHER_LEDGER,
        OTHER_LEDGER_WITH_ITS_FILES
    }

    @ParameterizedTest
    @EnumSource
    void firstPassAfterARestartReportsTheObject(Damage damage) {
        var cluster = new DamageCluster(Map.of(
                "archive_url",
                "file:/archive",
                "archive_interval_millis",
                "1000",
                "history_local_bytes",
                "1",
                "id_partition_positions",
                "512"));
        cluster.commitTransfers("USD", 1500);
        cluster.commitTransfers("EUR", 500);
        cluster.runFor(15);
        SimulatedArchive store = cluster.context.getCluster().getArchive();
        List<ObjectRef> own = SimulatedRestores.loadTree(store, 0)
                .findEntry(EntryKind.SEGMENT, 0)
                .objects();
        List<ObjectRef> foreign = SimulatedRestores.loadTree(store, 1)
                .findEntry(EntryKind.SEGMENT, 0)
                .objects();
        String key = own.getFirst().key();
        switch (damage) {
            case MISSING -> store.delete(key);
            case FLIPPED_BIT -> store.getObjects().get(key)[40] ^= 1;
            case OTHER_LEDGER ->
                store.getObjects().put(key, store.readAll(foreign.getFirst().key()));
            case OTHER_LEDGER_WITH_ITS_FILES ->
                IntStream.range(0, own.size())
                        .forEach(index -> store.getObjects()
                                .put(
                                        own.get(index).key(),
                                        store.readAll(foreign.get(index).key())));
        }

        cluster.replicas.forEach(machine -> cluster.restartMachine(machine, _ -> {}));
        cluster.runFor(660);

        for (SimulatedMachine machine : cluster.replicas) {
            assertThat(machine.getStatus().warnings()).contains(WARNING);
            assertThat(cluster.findEvents(machine, "archive_object_damaged"))
                    .isNotEmpty()
                    .allMatch(fields -> fields.contains(key));
        }
    }
}
