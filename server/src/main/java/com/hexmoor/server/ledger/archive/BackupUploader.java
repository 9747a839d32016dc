package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.backup.ClusterBackup;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.files.SnapshotFile;
import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.checkpoint.CheckpointStore;
import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.snapshot.OpenSnapshot;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's part in the common checkpoints. At each common position one replica, in rotation, writes its accounts to
 * a file, and uploads that once another has confirmed their hash. At every fourth it also uploads a snapshot.
 */
public final class BackupUploader {
    private static final int CHECKPOINTS_PER_SNAPSHOT = 4;
    private static final int KEPT_SNAPSHOT_COUNT = 2;

    // Of the checkpoints before the newest 64, every eighth stays.
    private static final int RECENT_CHECKPOINT_COUNT = 64;
    private static final int OLD_CHECKPOINT_STRIDE = 8;

    private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

    private final NodeRuntime runtime;
    private final Archive archive;
    private final int ledger;
    private final String ledgerCode;
    private final LedgerEngine engine;
    private final String directory;
    private final Supplier<@Nullable OpenSnapshot> openSnapshot;
    private final CommonCheckpoints checkpoints;
    private final long intervalPositions;
    private final ArchiveCalls calls;

    private boolean isCurrent;
    private @Nullable Upload upload;
    private boolean isConfirming;

    /** openSnapshot returns null while the replica has no checkpoint, or is writing one. */
    public BackupUploader(
            NodeRuntime runtime,
            Archive archive,
            BackgroundQueue uploadQueue,
            int ledger,
            LedgerEngine engine,
            String directory,
            Supplier<@Nullable OpenSnapshot> openSnapshot) {
        this.runtime = runtime;
        this.archive = archive;
        this.ledger = ledger;
        this.engine = engine;
        this.directory = directory;
        this.openSnapshot = openSnapshot;
        ledgerCode = runtime.getCluster().ledgers().get(ledger);
        checkpoints = new CommonCheckpoints(archive, ledgerCode);
        intervalPositions =
                CommonCheckpoints.getIntervalPositions(runtime.getCluster().settings());
        calls = new ArchiveCalls(new StorageQueue(runtime, uploadQueue));
        engine.addBoundaryListener(intervalPositions, this::onCommonPosition);
    }

    /** A replica takes part only while isCurrent, so that it does not repeat the positions that it catches up on. */
    public long doWork(long nowNanos, boolean isCurrent) {
        this.isCurrent = isCurrent;
        return upload == null ? Long.MAX_VALUE : upload.advance(nowNanos);
    }

    public void close() {
        calls.queue.close();
        if (upload != null) {
            upload.store.close();
        }
    }

    private void onCommonPosition(long position) {
        if (!isCurrent) {
            return;
        }
        List<NodeConfig> replicas = runtime.getCluster().findReplicas(ledger);
        long number = position / intervalPositions;
        // The second term also rotates the snapshots.
        int rank = (int) ((number % CHECKPOINTS_PER_SNAPSHOT + number / CHECKPOINTS_PER_SNAPSHOT) % replicas.size());
        if (replicas.get(rank).index() != runtime.getSelf().index()) {
            confirmHash(position);
        } else if (upload == null || upload.isWaiting()) {
            upload = new Upload(position);
        }
    }

    private void confirmHash(long position) {
        if (!isConfirming) {
            isConfirming = true;
            engine.captureAccountHash(hash -> callArchive(
                    () -> {
                        checkpoints.confirmHash(position, hash);
                        return true;
                    },
                    _ -> isConfirming = false));
        }
    }

    /** Runs task in the background, and passes its result to onCompleted; a failure counts as false. */
    private void callArchive(BooleanSupplier task, Consumer<Boolean> onCompleted) {
        calls.compute(task::getAsBoolean, result -> {
            if (result.isEmpty()) {
                runtime.log(
                        Level.WARNING,
                        "backup_failed",
                        "ledger",
                        ledgerCode,
                        "cause",
                        String.valueOf(calls.getLastFailure()));
            }
            onCompleted.accept(result.orElse(false));
        });
    }

    private void deleteFiles() {
        runtime.getDisk().list(directory).forEach(name -> runtime.getDisk().delete(directory + "/" + name));
    }

    private boolean uploadSnapshot(OpenSnapshot snapshot, int uploadId) {
        // Otherwise each failed attempt would add its files to an archive that may be full.
        // A sibling's incomplete snapshot stays, because a large one takes longer than the interval between two.
        List<NodeConfig> siblings = runtime.getCluster().findReplicas(ledger).stream()
                .filter(node -> node.index() != runtime.getSelf().index())
                .toList();
        ArchivedSnapshot.listSnapshots(archive, ledgerCode).stream()
                .filter(archived -> !archived.isComplete()
                        && siblings.stream().noneMatch(node -> archived.isUploadedBy(node.index())))
                .forEach(ArchivedSnapshot::delete);
        long restorablePosition = ClusterBackup.estimatePosition(archive);
        ArchivedSnapshot.create(
                        archive,
                        ledgerCode,
                        snapshot.manifest().endPosition(),
                        uploadId,
                        runtime.getSelf().index())
                .upload(snapshot);
        deleteOldSnapshots(restorablePosition);
        return true;
    }

    /** A stopped ledger holds the restorable position back, and a restore needs a snapshot before that. */
    private void deleteOldSnapshots(long restorablePosition) {
        int keptCount = 0;
        boolean hasRestorableSnapshot = false;
        for (ArchivedSnapshot archived : ArchivedSnapshot.listSnapshots(archive, ledgerCode)) {
            boolean isRestorable = archived.getEndPosition() < restorablePosition;
            if (keptCount >= KEPT_SNAPSHOT_COUNT && (hasRestorableSnapshot || !isRestorable)) {
                archived.delete();
            } else if (archived.isComplete()) {
                keptCount++;
                hasRestorableSnapshot |= isRestorable;
            }
        }
    }

    private enum Step {
        CAPTURING,
        UPLOADING_CHECKPOINT,
        UPLOADING_SNAPSHOT
    }

    private final class Upload {
        private final long position;
        private final CheckpointStore store;
        private final CheckpointStore.Writer writer;
        private Step step = Step.CAPTURING;
        private long accountHash;
        private boolean isCallingArchive;
        private long nextAttemptNanos;
        private long retryIntervalNanos = RETRY_INTERVAL_NANOS;

        Upload(long position) {
            this.position = position;
            deleteFiles();
            store = new CheckpointStore(runtime, directory);
            writer = store.startCheckpoint(true);
            byte[] metadata = checkpoints.createMetadata(position, engine.getIssued(), engine.readHistoryTip());
            AccountVisitor encoder = writer.createVisitor();
            engine.captureAccounts(
                    (number, balance, overdraftLimit, state) -> {
                        accountHash += AccountTable.hashValues(number, balance, overdraftLimit, state);
                        encoder.visitAccount(number, balance, overdraftLimit, state);
                    },
                    _ -> writer.commit(metadata, () -> step = Step.UPLOADING_CHECKPOINT));
        }

        boolean isWaiting() {
            return step != Step.CAPTURING && !isCallingArchive;
        }

        long advance(long nowNanos) {
            if (isCallingArchive || nowNanos < nextAttemptNanos) {
                return isCallingArchive ? Long.MAX_VALUE : nextAttemptNanos;
            }
            switch (step) {
                case CAPTURING -> writer.flush();
                case UPLOADING_CHECKPOINT -> startAttempt(this::uploadCheckpoint);
                case UPLOADING_SNAPSHOT -> {
                    OpenSnapshot snapshot = openSnapshot.get();
                    if (snapshot != null) {
                        int uploadId = (int) runtime.getRandom().nextLong();
                        startAttempt(() -> uploadSnapshot(snapshot, uploadId));
                        calls.queue.releaseAfterTasks(snapshot::close);
                    }
                }
            }
            return Long.MAX_VALUE;
        }

        private void startAttempt(BooleanSupplier task) {
            isCallingArchive = true;
            callArchive(task, isUploaded -> {
                isCallingArchive = false;
                if (!isUploaded) {
                    nextAttemptNanos = runtime.getNanoTime() + retryIntervalNanos;
                    retryIntervalNanos *= 2;
                } else if (step == Step.UPLOADING_CHECKPOINT
                        && position / intervalPositions % CHECKPOINTS_PER_SNAPSHOT == 0) {
                    step = Step.UPLOADING_SNAPSHOT;
                } else {
                    upload = null;
                }
            });
        }

        private boolean uploadCheckpoint() {
            long oldNumber = position / intervalPositions - RECENT_CHECKPOINT_COUNT;
            if (oldNumber > 0 && oldNumber % OLD_CHECKPOINT_STRIDE != 0) {
                checkpoints.delete(oldNumber * intervalPositions);
            }
            var files = new ArrayList<SnapshotFile>();
            calls.queue.changeDirectory(() -> files.addAll(store.openSnapshotFiles()));
            for (SnapshotFile written : files) {
                try (DiskFile file = written.file()) {
                    CheckpointStore.readFile(file, written.name(), 1, (_, _, _, _) -> {});
                    if (!checkpoints.upload(position, accountHash, file)) {
                        return false;
                    }
                }
            }
            calls.queue.changeDirectory(BackupUploader.this::deleteFiles);
            return true;
        }
    }
}
