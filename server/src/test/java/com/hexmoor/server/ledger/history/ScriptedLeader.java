package com.hexmoor.server.ledger.history;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.archive.ReplicaArchiver;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.manifest.RootReport;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Commits roots as the sequencers' leader does, for histories that no log has fed. */
final class ScriptedLeader {
    static final long BRANCH = 7;
    /** The replicas receive no messages from it, so they call {@link #getRoots} at this interval. */
    static final long POLL_NANOS = 50_000_000;

    private static final Manifest MANIFEST =
            Manifest.newBuilder().setNumber(1).setBranchId(BRANCH).build();

    private final Archive store;
    private final Map<Integer, RootReport> committedRoots = new HashMap<>();
    private final Map<Integer, Map<Integer, RootReport>> proposals = new HashMap<>();
    private long storeId = StoreId.NONE;

    /** The replicas have computed no outcome after this position themselves. */
    long maxDecidedPosition = Long.MAX_VALUE;

    ScriptedLeader(SimulatedCluster cluster) {
        store = cluster.getArchive();
        cluster.getMachine(
                        cluster.getConfig().findNodes(Role.SEQUENCER).getFirst().index())
                .start(_ -> new ScriptedNode((_, _) -> {}, this::publishManifest));
    }

    @Nullable
    LedgerRoots getRoots(int ledger) {
        RootReport committed = committedRoots.get(ledger);
        return storeId == StoreId.NONE
                ? null
                : new LedgerRoots(
                        committed == null ? null : committed.root(),
                        committed == null ? StoreId.NONE : committed.storeId(),
                        List.copyOf(proposals.getOrDefault(ledger, Map.of()).values()),
                        BRANCH,
                        0,
                        MANIFEST.getNumber(),
                        Manifests.computeHash(MANIFEST),
                        null,
                        List.of());
    }

    /** Returns the duty cycle that archives the history of maintenance, all of whose records are decided. */
    LongUnaryOperator startArchiver(HistoryMaintenance maintenance, HistoryVolume volume) {
        ArchiveContext context = maintenance.getArchiveContext();
        if (context == null) {
            return _ -> Long.MAX_VALUE;
        }
        var archiver = new ReplicaArchiver(
                context,
                volume,
                null,
                report -> onReport(context.ledger, context.runtime.getSelf().index(), report));
        return nowNanos -> {
            LedgerRoots roots = getRoots(context.ledger);
            if (roots != null) {
                archiver.confirmBranch(roots);
            }
            return Math.min(
                    nowNanos + POLL_NANOS,
                    archiver.doWork(
                            nowNanos, roots, Math.min(maxDecidedPosition, context.history.getEndPosition()), false));
        };
    }

    void onReport(int ledger, int reporter, RootReport report) {
        if (!getRoots(ledger).isParentOf(report) || report.storeId() != storeId) {
            return;
        }
        if (report.proposer() == reporter) {
            proposals.computeIfAbsent(ledger, _ -> new TreeMap<>()).put(reporter, report);
        } else {
            committedRoots.put(ledger, report);
            proposals.remove(ledger);
        }
    }

    private long publishManifest(long nowNanos) {
        try {
            ManifestStore.publish(store, MANIFEST);
            storeId = StoreId.readOrCreate(store, nowNanos);
        } catch (ArchiveException | CorruptDataException injected) {
            // The next call repeats it.
        }
        return nowNanos + 5 * POLL_NANOS;
    }
}
