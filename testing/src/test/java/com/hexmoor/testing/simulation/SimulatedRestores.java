package com.hexmoor.testing.simulation;

import com.hexmoor.server.backup.Backup;
import com.hexmoor.server.backup.HistoryCopy;
import com.hexmoor.server.backup.ItemMapper;
import com.hexmoor.server.backup.Restore;
import com.hexmoor.server.backup.RestoreLimit;
import com.hexmoor.server.backup.RestorePoint;
import com.hexmoor.server.backup.ScratchSpace;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/** Restores a simulated cluster from its archive. */
final class SimulatedRestores {
    static final String SOURCE_URL = "file:/old";
    private static final int TAIL_BYTES = 4096;
    private static final long SCRATCH_HEAP_BYTES = 16 << 20;
    private static final long SCRATCH_HISTORY_BYTES = 8192;

    private SimulatedRestores() {}

    /** store must have all of its objects. */
    static Backup readBackup(Archive store) {
        return Backup.readHead(store, _ -> store);
    }

    /** Returns the position that a restore from store reaches without --accept-data-loss. */
    static long findPosition(Archive store) {
        return findPoint(readBackup(store)).position();
    }

    static RestorePoint findPoint(Backup backup) {
        return Restore.copyStartObjects(backup, new SimulatedArchive(new SplittableRandom(1)), createOptions(false));
    }

    static Restore.Options createOptions(boolean acceptsDataLoss) {
        return createOptions(acceptsDataLoss, false, TAIL_BYTES);
    }

    static Restore.Options createOptions(boolean acceptsDataLoss, boolean keepsTokens, int tailBytes) {
        return createOptions(acceptsDataLoss, keepsTokens, RestoreLimit.LATEST, tailBytes);
    }

    static Restore.Options createOptions(
            boolean acceptsDataLoss, boolean keepsTokens, RestoreLimit limit, int tailBytes) {
        var scratch = new ScratchSpace(
                new SimulatedDisk(new SplittableRandom(1)),
                SCRATCH_HISTORY_BYTES,
                SCRATCH_HEAP_BYTES,
                ItemMapper::mapSerially);
        return new Restore.Options(acceptsDataLoss, keepsTokens, limit, tailBytes, ItemMapper::mapSerially, scratch);
    }

    /** Returns a cluster that has not started, and that reads older objects from source. */
    static SimulationContext restoreCluster(SimulationContext old, Archive source) {
        return restoreCluster(old, source, false);
    }

    static SimulationContext restoreCluster(SimulationContext old, Archive source, boolean acceptsDataLoss) {
        SimulatedCluster cluster = createCluster(1, readBackup(source), createOptions(acceptsDataLoss));
        cluster.getScheduler().runFor(old.getScheduler().getNowNanos());
        return new SimulationContext(cluster, Scenario.RANDOM_FAULTS, new RandomChoices(new SplittableRandom(2)));
    }

    /** Returns a cluster at time 0, which inherits the objects of the last store of backup. */
    static SimulatedCluster createCluster(long seed, Backup backup, Restore.Options options) {
        var target = new SimulatedArchive(new SplittableRandom(seed));
        target.setMaxObjectBytes(backup.stores().getLast().getMaxObjectBytes());
        RestorePoint point = Restore.copyStartObjects(backup, target, options);
        ClusterConfig old = backup.parseConfiguration();
        var config = new ClusterConfig(
                new UUID(
                        old.clusterId().getMostSignificantBits() + 1,
                        old.clusterId().getLeastSignificantBits()),
                old.ledgers().subList(0, point.trees().size()),
                point.listSettledNodes(),
                old.adminTokenHash(),
                old.settings()
                        .withOverrides(Map.of(
                                "restored_position",
                                Long.toString(point.position()),
                                "hash_secret",
                                old.getHashSecret(),
                                "trusted_sequencers",
                                "",
                                "archive_url",
                                "file:/archive")));
        point.publishInitialManifest(target, config, SOURCE_URL, false);
        var cluster = new SimulatedCluster(seed, config);
        cluster.getArchive().setMaxObjectBytes(target.getMaxObjectBytes());
        cluster.getArchive().getObjects().putAll(target.getObjects());
        cluster.addStore(SOURCE_URL + "#" + old.clusterId(), backup.stores().getLast());
        return cluster;
    }

    /** Does the work of restore --resume, and returns the lost keys. */
    static List<String> copyHistory(Archive source, Archive target) {
        List<String> lostKeys = HistoryCopy.copyInheritedObjects(target, _ -> source, ItemMapper::mapSerially);
        if (lostKeys.isEmpty()) {
            HistoryCopy.recordCompletion(target);
        }
        return lostKeys;
    }

    /** Returns the tree of ledger in the head manifest of store. */
    static LedgerTree loadTree(Archive store, int ledger) {
        return LedgerTree.load(
                ObjectRef.fromProto(
                        readBackup(store).manifest().getRoots(ledger).getRoot()),
                new ObjectReader(List.of(store))::readAll);
    }
}
