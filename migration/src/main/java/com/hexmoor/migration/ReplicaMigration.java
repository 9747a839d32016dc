package com.hexmoor.migration;

import com.hexmoor.migration.legacy.LegacyCheckpoint;
import com.hexmoor.migration.legacy.LegacyHistory;
import com.hexmoor.migration.legacy.LegacyReplica;
import com.hexmoor.migration.legacy.Version2History;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.ledger.history.HistoryUnavailableException;
import com.hexmoor.server.ledger.history.OmittedSegments;
import com.hexmoor.server.ledger.recovery.Generation;
import com.hexmoor.server.ledger.recovery.ReplicaDirectory;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.SettingConflictException;
import java.lang.System.Logger.Level;

/**
 * Migrates one replica into the generation {@link ReplicaDirectory#MIGRATED_GENERATION}, which an earlier release ignores because
 * it has no marker. The running replica deletes the old generations once it serves.
 */
final class ReplicaMigration {
    private final MigrationContext context;
    private final Disk disk;
    private final String code;
    private final Generation target;

    ReplicaMigration(MigrationContext context, String code) {
        this.context = context;
        this.code = code;
        disk = context.disk();
        target = new Generation(FileOwner.ofLedger(code).root(), ReplicaDirectory.MIGRATED_GENERATION);
    }

    /** Replays the history through its newest checkpoint, while the earlier release may be running. */
    Progress prepareReplica() {
        try {
            return replayOrRestart(false);
        } catch (CorruptDataException damage) {
            throw new MigrationException(
                    "the replica of %s fails the verification, and would be rebuilt from its siblings: %s"
                            .formatted(code, damage.getMessage()));
        }
    }

    /** Replays the rest of the history, and commits the new generation. That is empty if the old files fail the verification. */
    void migrateReplica() {
        String markerPath = target.root() + "/generation-" + target.number();
        if (!disk.exists(markerPath)) {
            try {
                Progress progress = replayOrRestart(true);
                context.logger()
                        .log(
                                Level.INFO,
                                "replica_migrated",
                                "ledger",
                                code,
                                "verified_position",
                                progress.isVerified() ? progress.position() : 0);
            } catch (CorruptDataException damage) {
                context.logger()
                        .log(
                                Level.ERROR,
                                "replica_rebuilding",
                                "ledger",
                                code,
                                "cause",
                                String.valueOf(damage.getMessage()));
                clearTarget();
            }
            disk.open(markerPath).close();
        }
        disk.syncDirectory(target.root());
        new SegmentEntries(disk, code).deleteFile();
        Progress.delete(disk, target.root());
    }

    /** The files of an earlier pass may be damaged, or of a generation that the earlier release has replaced since. */
    private Progress replayOrRestart(boolean isFinal) {
        if (!disk.list(target.getDirectory(ReplicaPart.HISTORY)).isEmpty()) {
            try {
                return replayHistory(isFinal, true);
            } catch (CorruptDataException damage) {
                context.logger()
                        .log(
                                Level.WARNING,
                                "migration_restarted",
                                "ledger",
                                code,
                                "cause",
                                String.valueOf(damage.getMessage()));
            }
        }
        clearTarget();
        return replayHistory(isFinal, false);
    }

    /** Throws CorruptDataException if the cause may be in this replica's files, and otherwise MigrationException. */
    private Progress replayHistory(boolean isFinal, boolean isResumed) {
        int ledger = context.cluster().ledgers().indexOf(code);
        if (ledger < 0) {
            throw new CorruptDataException("the node's layout has no ledger " + code);
        }
        OmittedSegments.deleteBase(disk, target.getDirectory(ReplicaPart.HISTORY));
        LegacyReplica replica = LegacyReplica.find(disk, code, target.number());
        LegacyHistory history = null;
        try (LegacyCheckpoint checkpoint = replica.openCheckpoint()) {
            history = replica.openHistory(context.archive());
            requireSegmentSize(history);
            try (var replay = new HistoryReplay(context, ledger, target, history, checkpoint, isFinal)) {
                return replay.replayHistory();
            }
        } catch (ArchiveException | HistoryUnavailableException outage) {
            throw new MigrationException(
                    "the migration of %s cannot read its history: %s".formatted(code, outage.getMessage()));
        } catch (CorruptDataException | MalformedDataException | ReplayMismatchException damage) {
            // The siblings read the same objects, so a rebuild would have no source.
            if (history instanceof Version2History archived
                    && archived.hasReadDeletedSegment()
                    && !(isResumed && damage instanceof ReplayMismatchException)) {
                throw new MigrationException(
                        "the migration of %s has read archived segments, and failed: %s; repair the archive, or if the other replicas pass, start this node with an empty data directory"
                                .formatted(code, damage.getMessage()));
            }
            throw new CorruptDataException(String.valueOf(damage.getMessage()));
        }
    }

    private void requireSegmentSize(LegacyHistory history) {
        long segmentBytes = FixedSettings.of(context.cluster().settings()).segmentBytes();
        if (history instanceof Version2History stored && stored.getSegmentBytes() != segmentBytes) {
            throw new SettingConflictException(
                    "history_segment_bytes=%d cannot change: the history of %s was created with %d"
                            .formatted(segmentBytes, code, stored.getSegmentBytes()));
        }
    }

    private void clearTarget() {
        Progress.delete(disk, target.root());
        for (ReplicaPart part : ReplicaPart.values()) {
            String directory = target.getDirectory(part);
            disk.list(directory).forEach(name -> disk.delete(directory + "/" + name));
            disk.syncDirectory(directory);
        }
    }
}
