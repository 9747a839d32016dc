package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.backup.ClusterBackup;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.ledger.archive.RestoreSource;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/** Restores a simulated cluster from its archive. */
final class SimulatedRestores {
    private SimulatedRestores() {}

    /** Returns a cluster that has not started, and that reads older objects from the archive of old. */
    static SimulationContext restoreCluster(
            SimulationContext old, ClusterBackup backup, ClusterBackup.LostIdHandler lostIds) {
        ClusterConfig config = old.getCluster().getConfig();
        var cluster = new SimulatedCluster(
                1,
                config.withSettings(config.settings()
                        .withOverrides(Map.of("restored_position", Long.toString(backup.getPosition())))));
        cluster.getScheduler().runFor(old.getScheduler().getNowNanos());
        backup.copyImages(cluster.getArchive(), 4096, "file:/old", config.clusterId(), lostIds);
        cluster.setRestoreSource(old.getCluster().getArchive());
        return new SimulationContext(cluster, Scenario.RANDOM_FAULTS, new RandomChoices(new SplittableRandom(2)));
    }

    /** Rewrites the record in target as earlier builds wrote it, with the id files through each snapshot's end. */
    static void inheritIdsThroughSnapshotEnd(Archive target) {
        RestoreSource source = Objects.requireNonNull(RestoreSource.read(target));
        List<RestoreSource.LedgerExtent> ledgers = source.ledgers().stream()
                .map(ledger -> {
                    ByteReader stored =
                            ChecksummedObjects.read(target, "ledgers/" + ledger.code() + "/restore/snapshot/manifest");
                    long endPosition =
                            stored == null ? 0 : SnapshotManifest.decode(stored).endPosition();
                    return new RestoreSource.LedgerExtent(ledger.code(), ledger.segmentCount(), endPosition);
                })
                .toList();
        new RestoreSource(source.url(), source.clusterId(), source.position(), ledgers, false).write(target);
    }

    /** Removes the id results from USD's tails, which format version 2 lacks. */
    static void convertTailsToVersion2(SimulatedArchive archive) {
        List.copyOf(archive.getObjects().keySet()).stream()
                .filter(key -> key.startsWith("ledgers/USD/tails/"))
                .forEach(key -> removeIdResults(archive, key));
    }

    private static void removeIdResults(SimulatedArchive archive, String key) {
        ByteReader records = Objects.requireNonNull(ChecksummedObjects.read(archive, key));
        var record = new HistoryRecord();
        var out = new ByteWriter();
        for (int offset = records.getOffset(); offset < records.getArray().length; ) {
            offset = record.parse(records.getArray(), offset);
            if (!record.isIdResult()) {
                record.encode(out);
            }
        }
        ChecksummedObjects.write(archive, key, out);
    }
}
