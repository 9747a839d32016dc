package com.hexmoor.server.ledger.archive;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.files.SnapshotFile;
import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.checkpoint.CheckpointStore;
import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.history.ArchiveContext;
import com.hexmoor.server.ledger.snapshot.OpenSnapshot;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's part in the common checkpoints. At each common position one replica, in rotation, uploads its accounts, and at every
 * fourth a snapshot too. It then offers their entries to its proposals. The others keep their account hash, to verify that entry.
 */
final class BackupUploader {
    private static final int CHECKPOINTS_PER_SNAPSHOT = 4;

    private static final long RETRY_INTERVAL_NANOS = 1_000_000_000;

    private final NodeRuntime runtime;
    private final ArchiveContext context;
    private final LedgerEngine engine;
    private final String directory;
    private final Supplier<@Nullable OpenSnapshot> openSnapshot;
    private final long intervalPositions;
    private final ArchiveCalls calls;
    private final PendingBackups pending;

    private boolean isCurrent;
    private @Nullable Upload upload;
    private boolean isHashing;

    /** openSnapshot returns null while the replica has no checkpoint, or is writing one. */
    BackupUploader(
            ArchiveContext context,
            PendingBackups pending,
            BackgroundQueue uploadQueue,
            LedgerEngine engine,
            String directory,
            Supplier<@Nullable OpenSnapshot> openSnapshot) {
        this.context = context;
        this.pending = pending;
        this.engine = engine;
        this.directory = directory;
        this.openSnapshot = openSnapshot;
        runtime = context.runtime;
        intervalPositions =
                CommonCheckpoints.getIntervalPositions(runtime.getCluster().settings());
        calls = new ArchiveCalls(new StorageQueue(runtime, uploadQueue));
        engine.addBoundaryListener(intervalPositions, this::onCommonPosition);
        engine.addEvictionListener(this::abandonCaptures);
    }

    /** A replica takes part only while isCurrent, so that it does not repeat the positions that it catches up on. */
    long doWork(long nowNanos, boolean isCurrent, @Nullable LedgerRoots roots) {
        this.isCurrent = isCurrent;
        return upload == null ? Long.MAX_VALUE : upload.advance(nowNanos, roots);
    }

    void close() {
        calls.queue.close();
        if (upload != null) {
            upload.store.close();
        }
    }

    private void onCommonPosition(long position) {
        if (!isCurrent || engine.hasEvicted()) {
            return;
        }
        List<NodeConfig> replicas = runtime.getCluster().findReplicas(context.ledger);
        long scaledInterval = CommonCheckpoints.scaleInterval(intervalPositions, engine.getAccountCount());
        long number = position / scaledInterval;
        // The second term also rotates the snapshots.
        int rank = (int) ((number % CHECKPOINTS_PER_SNAPSHOT + number / CHECKPOINTS_PER_SNAPSHOT) % replicas.size());
        if (position % scaledInterval != 0
                || replicas.get(rank).index() != runtime.getSelf().index()) {
            hashAccounts(position);
        } else if (upload == null || upload.isWaiting()) {
            upload = new Upload(position, number % CHECKPOINTS_PER_SNAPSHOT == 0);
        }
    }

    private void abandonCaptures() {
        isHashing = false;
        if (upload != null && !upload.isCaptured) {
            upload.store.close();
            upload = null;
        }
    }

    private void hashAccounts(long position) {
        if (!isHashing) {
            isHashing = true;
            BigInteger issued = engine.getIssued();
            engine.getReads().captureAccountHash(hash -> {
                isHashing = false;
                pending.addCheckpointMetadata(position, CommonCheckpoints.encodeMetadata(hash, issued));
            });
        }
    }

    private void deleteFiles() {
        runtime.getDisk().list(directory).forEach(name -> runtime.getDisk().delete(directory + "/" + name));
    }

    private enum Step {
        CAPTURING,
        UPLOADING_CHECKPOINT,
        UPLOADING_SNAPSHOT
    }

    private final class Upload implements AccountVisitor {
        private final long position;
        private final boolean hasSnapshot;
        private final BigInteger issued = engine.getIssued();
        private final CheckpointStore store;
        private final CheckpointStore.Writer writer;
        private final AccountVisitor encoder;
        private Step step = Step.CAPTURING;
        private boolean isCaptured;
        private long accountHash;
        private boolean isCallingArchive;
        private long nextAttemptNanos;
        private long retryIntervalNanos = RETRY_INTERVAL_NANOS;

        Upload(long position, boolean hasSnapshot) {
            this.position = position;
            this.hasSnapshot = hasSnapshot;
            deleteFiles();
            store = new CheckpointStore(runtime, directory);
            writer = store.startCheckpoint(true);
            encoder = writer.createVisitor();
            engine.getReads().captureAccounts(this, _ -> {
                isCaptured = true;
                writer.commit(new byte[0], () -> step = Step.UPLOADING_CHECKPOINT);
            });
        }

        @Override
        public void visitAccount(AccountRecord account) {
            accountHash += AccountTable.hashValues(account);
            encoder.visitAccount(account);
        }

        @Override
        public boolean isBacklogged() {
            return writer.isBacklogged();
        }

        boolean isWaiting() {
            return step != Step.CAPTURING && !isCallingArchive;
        }

        long advance(long nowNanos, @Nullable LedgerRoots roots) {
            if (isCallingArchive || nowNanos < nextAttemptNanos) {
                return isCallingArchive ? Long.MAX_VALUE : nextAttemptNanos;
            }
            if (step == Step.CAPTURING) {
                writer.flush();
            } else if (roots != null && step == Step.UPLOADING_CHECKPOINT) {
                startAttempt(roots, this::storeCheckpoint);
            } else if (roots != null) {
                OpenSnapshot snapshot = openSnapshot.get();
                if (snapshot != null) {
                    startAttempt(
                            roots,
                            () -> ArchivedSnapshot.storeSnapshot(
                                    context.objects.getStore(), context.objects.getKeys(), snapshot));
                    calls.queue.releaseAfterTasks(snapshot::close);
                }
            }
            return Long.MAX_VALUE;
        }

        private void startAttempt(LedgerRoots roots, Supplier<TreeEntry> storeEntry) {
            isCallingArchive = true;
            Supplier<TreeEntry> task = () -> {
                roots.verifyStore(context.objects.getStore());
                return storeEntry.get();
            };
            calls.compute(task, result -> {
                isCallingArchive = false;
                result.ifPresentOrElse(this::finishStep, this::scheduleRetry);
            });
        }

        private void finishStep(TreeEntry entry) {
            pending.addEntry(entry);
            if (step == Step.UPLOADING_CHECKPOINT && hasSnapshot) {
                step = Step.UPLOADING_SNAPSHOT;
            } else {
                upload = null;
            }
        }

        private void scheduleRetry() {
            runtime.log(
                    Level.WARNING,
                    "backup_failed",
                    "ledger",
                    context.ledgerCode,
                    "cause",
                    String.valueOf(calls.getLastFailure()));
            nextAttemptNanos = runtime.getNanoTime() + retryIntervalNanos;
            retryIntervalNanos *= 2;
        }

        private TreeEntry storeCheckpoint() {
            var files = new ArrayList<SnapshotFile>();
            calls.queue.changeDirectory(() -> files.addAll(store.openSnapshotFiles()));
            if (files.isEmpty()) {
                throw new CorruptDataException("the checkpoint at position=" + position + " has no file");
            }
            TreeEntry entry;
            try (DiskFile file = files.getFirst().file()) {
                CheckpointStore.readFile(file, files.getFirst().name(), 1, _ -> {});
                entry = CommonCheckpoints.storeCheckpoint(
                        context.objects.getStore(),
                        context.objects.getKeys(),
                        position,
                        CommonCheckpoints.encodeMetadata(accountHash, issued),
                        file);
            }
            calls.queue.changeDirectory(BackupUploader.this::deleteFiles);
            return entry;
        }
    }
}
