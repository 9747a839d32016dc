package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.checkpoint.Certifier;
import com.hexmoor.server.ledger.checkpoint.CheckpointStore;
import com.hexmoor.server.ledger.engine.EngineCheckpoints;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.ledger.snapshot.CheckpointMetadata;
import com.hexmoor.server.ledger.snapshot.OpenSnapshot;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.EvictedCopy;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes a replica's checkpoints while it executes. A checkpoint is the accounts and the undecided operations at one
 * cursor, and is committed only after the history and the id index are durable through that cursor, and a
 * {@link Certifier} has confirmed its state. The history must have that state's digest.
 */
public final class Checkpointer {
    /** A restart executes the operations since the checkpoint, so this many shorten the interval. */
    private static final long BUSY_OPERATION_COUNT = 100_000;

    private static final int BUSY_INTERVAL_DIVISOR = 5;

    /** A scan can take 30 ns for each account, so a shortened interval gives it at most 3% of the node thread. */
    private static final long MIN_INTERVAL_NANOS_PER_ACCOUNT = 1000;

    /** The first cluster version in which a checkpoint can have evicted operations. */
    private static final int EVICTED_BATCHES_VERSION = 5;

    /** The interval at which a due checkpoint tests whether the evicted operations have settled. */
    private static final long SETTLE_POLL_NANOS = 500_000_000;

    /** A snapshot waits this long for the certification of a newer checkpoint. */
    private static final long MAX_SNAPSHOT_DELAY_NANOS = 800_000_000;

    private final NodeRuntime runtime;
    private final LedgerEngine engine;
    private final History history;
    private final IdIndex idIndex;
    private final CheckpointStore store;
    private final Certifier certifier;
    private final boolean isCertifying;
    private final long intervalNanos;
    private final int slotBudget;
    private final double scrubNanosPerAccount;
    /** When the last scan of all accounts started, or when they were loaded. */
    private long lastScrubNanos;

    private long nextStartNanos;
    private long nextSettlePollNanos;
    private long nextBusyStartNanos;
    private long checkpointedDecidedCount;
    private long checkpointedOperationPosition;
    private long completedCount;
    // Of the newest durable checkpoint; 0 without one.
    private long checkpointPosition;
    private long checkpointDecidedPosition;
    private long checkpointUnhashedSum;
    private boolean isCheckpointCertified;
    private boolean hasEvictedBatches;

    private @Nullable Attempt attempt;

    Checkpointer(
            NodeRuntime runtime,
            LedgerEngine engine,
            History history,
            IdIndex idIndex,
            CheckpointStore store,
            @Nullable CheckpointMetadata loaded,
            Certifier certifier) {
        this.certifier = certifier;
        isCertifying = !certifier.equals(Certifier.IMMEDIATE);
        this.runtime = runtime;
        this.engine = engine;
        this.history = history;
        this.idIndex = idIndex;
        this.store = store;
        intervalNanos = runtime.getCluster().settings().get(SettingKeys.CHECKPOINT_INTERVAL_MILLIS) * 1_000_000;
        slotBudget = runtime.getCluster().settings().get(SettingKeys.SCAN_STEP_SLOTS);
        scrubNanosPerAccount = 1e9 / runtime.getCluster().settings().get(SettingKeys.ACCOUNT_SCRUB_PER_SECOND);
        lastScrubNanos = runtime.getNanoTime();
        checkpointPosition = engine.getCursor().position();
        checkpointDecidedPosition = loaded == null ? 0 : loaded.decidedPosition();
        history.retainAfter(checkpointDecidedPosition);
        checkpointedOperationPosition = engine.getLastOperationPosition();
        checkpointUnhashedSum = engine.getHashes().getUnhashedSum();
        isCheckpointCertified = loaded == null || loaded.isCertified();
        hasEvictedBatches = loaded != null && loaded.evictedPositions().length > 0;
        scheduleNext();
    }

    /** Returns whether the replica has records that neither the input hash nor a certified checkpoint covers. */
    boolean hasUncertifiedInput() {
        return !isCheckpointCertified || engine.getHashes().getUnhashedSum() != checkpointUnhashedSum;
    }

    long getCompletedCount() {
        return completedCount;
    }

    /** Opens the files that a restart would use now. Returns null without an intact checkpoint, while one is written, with uncertified input, and if the history through deletablePosition has records that it needs. */
    @Nullable
    OpenSnapshot openSnapshot(long deletablePosition) {
        if ((attempt != null && !attempt.isCertificationOverdue())
                || checkpointPosition == 0
                || hasUncertifiedInput()
                || deletablePosition > checkpointDecidedPosition
                || store.isDamaged()) {
            return null;
        }
        var snapshot = new OpenSnapshot(
                new SnapshotManifest(
                        checkpointDecidedPosition,
                        checkpointPosition,
                        history.getEndPosition(),
                        history.getByteCount(),
                        new ArrayList<>()),
                new ArrayList<>(),
                store::markDamaged);
        try {
            snapshot.addFiles(ReplicaPart.CHECKPOINTS, store.openSnapshotFiles());
            snapshot.addFiles(ReplicaPart.IDS, idIndex.openSnapshotFiles());
            snapshot.addFiles(ReplicaPart.HISTORY, history.openSnapshotFiles());
        } catch (CorruptDataException damage) {
            snapshot.close();
            if (!store.isDamaged()) {
                throw damage;
            }
            runtime.log(Level.WARNING, "checkpoint_damaged", "cause", String.valueOf(damage.getMessage()));
            return null;
        }
        return snapshot;
    }

    /** Like {@link #openSnapshot}, but null if that has evicted operations: a restore delivers each outcome only once, which they could miss. */
    @Nullable
    OpenSnapshot openBackupSnapshot(long deletablePosition) {
        return hasEvictedBatches ? null : openSnapshot(deletablePosition);
    }

    /**
     * Allows the deletion of the archived records that are kept only for the outcomes of the checkpoint's undecided operations. A replica with a full disk
     * cannot take the next checkpoint. Until that, it offers no snapshot, and a restart fetches those outcomes.
     */
    void releaseHistory() {
        history.retainAfter(checkpointPosition);
    }

    /** Starts a checkpoint at the engine's cursor. None may be in progress. */
    void startCheckpoint() {
        attempt = new Attempt();
    }

    /** Must be called between inputs, and not while the replica replays its own history. */
    long doWork(long nowNanos) {
        if (attempt == null && nowNanos < nextSettlePollNanos) {
            return nextSettlePollNanos;
        }
        boolean isBusy = engine.getDecidedCount() - checkpointedDecidedCount >= BUSY_OPERATION_COUNT;
        boolean needsCertification = !isCheckpointCertified && isCertifying;
        if (attempt == null && (store.isDamaged() || needsCertification)) {
            return startIfSettled(nowNanos);
        } else if (attempt == null && nowNanos >= (isBusy ? nextBusyStartNanos : nextStartNanos)) {
            if (engine.getDecidedCount() == checkpointedDecidedCount
                    && engine.getLastOperationPosition() == checkpointedOperationPosition) {
                scheduleNext();
            } else {
                return startIfSettled(nowNanos);
            }
        }
        return attempt == null ? nextStartNanos : attempt.advance(nowNanos);
    }

    private long startIfSettled(long nowNanos) {
        boolean storesEvicted = runtime.getCluster().layout().clusterVersion() >= EVICTED_BATCHES_VERSION;
        if (engine.hasEvicted() && !(storesEvicted && engine.getCheckpoints().isSettled())) {
            nextSettlePollNanos = nowNanos + SETTLE_POLL_NANOS;
            return nextSettlePollNanos;
        }
        attempt = new Attempt();
        return attempt.advance(nowNanos);
    }

    /** The jitter keeps the replicas of a ledger, and the ledgers on a disk, from checkpointing together. */
    private void scheduleNext() {
        long busyIntervalNanos = Math.clamp(
                engine.getAccountCount() * MIN_INTERVAL_NANOS_PER_ACCOUNT,
                intervalNanos / BUSY_INTERVAL_DIVISOR,
                intervalNanos);
        long delayNanos = intervalNanos / 2 + runtime.getRandom().nextLong(intervalNanos);
        long nowNanos = runtime.getNanoTime();
        nextStartNanos = nowNanos + delayNanos;
        nextBusyStartNanos = nowNanos + (long) ((double) delayNanos * busyIntervalNanos / intervalNanos);
    }

    private final class Attempt {
        private final CheckpointStore.Writer writer;
        private final AccountTable.Snapshot scan;
        private final long decidedPosition = engine.getDecidedPosition();
        private final long startNanos = runtime.getNanoTime();
        private final long historyPosition;
        private final long historyDigest;
        private final long unhashedSum = engine.getHashes().getUnhashedSum();
        /** What the files have; null until they are read, and empty if they are not. */
        private @Nullable OptionalLong storedDigest;

        private final @Nullable EvictedCopy evicted = engine.getCheckpoints().startEvictedCopy();
        private final byte[] engineState;
        private byte @Nullable [] idManifest;
        private boolean historyDurable;
        private boolean scanned;
        private boolean certified;
        private boolean isAbandoned;
        private boolean committing;
        private long nextStepNanos;

        Attempt() {
            checkpointedDecidedCount = engine.getDecidedCount();
            checkpointedOperationPosition = engine.getLastOperationPosition();
            engine.markCursor();
            historyPosition = history.getEndPosition();
            var encodedState = new ByteWriter();
            engine.getCheckpoints().encodeState(encodedState);
            engineState = encodedState.toByteArray();
            historyDigest = engine.getHashes().getHistoryDigest();
            LongPredicate isResident =
                    EngineCheckpoints.decodeUndecidedPositions(new ByteReader(engineState))::contains;
            history.computeDigest(
                    decidedPosition,
                    evicted == null ? isResident : isResident.or(evicted::containsPosition),
                    digest -> storedDigest = digest);
            boolean full = store.needsFullCheckpoint();
            CheckpointStore.Writer started = store.startCheckpoint(full, engine.getAccountCount());
            writer = started;
            scan = engine.getCheckpoints().startCheckpointScan(full, started.createVisitor());
            boolean isScrubDue = startNanos - lastScrubNanos >= engine.getAccountCount() * scrubNanosPerAccount;
            if (isScrubDue || !scan.trySkipUnchanged()) {
                lastScrubNanos = startNanos;
            }
            history.sync(() -> historyDurable = true);
            idIndex.checkpoint(manifest -> idManifest = manifest);
            certifier.certifyState(engineState, isCertified -> {
                certified = isCertified;
                isAbandoned |= !isCertified;
            });
        }

        boolean isCertificationOverdue() {
            return scanned
                    && idManifest != null
                    && !certified
                    && runtime.getNanoTime() - startNanos > MAX_SNAPSHOT_DELAY_NANOS;
        }

        long advance(long nowNanos) {
            if (!scanned) {
                if (nowNanos >= nextStepNanos) {
                    scanned = !writer.isBacklogged() && scan.advance(slotBudget);
                    writer.flush();
                    nextStepNanos = nowNanos + AccountTable.Snapshot.STEP_INTERVAL_NANOS;
                }
                return nextStepNanos;
            }
            isAbandoned |= evicted != null && evicted.isOutdated();
            if (isAbandoned) {
                return abandon();
            }
            if (evicted != null && !evicted.isComplete()) {
                if (!writer.isBacklogged()) {
                    writer.addEvictedBatch(evicted.readNextBatch());
                }
                return nowNanos + AccountTable.Snapshot.STEP_INTERVAL_NANOS;
            }
            if (historyDurable && idManifest != null && storedDigest != null && certified && !committing) {
                if (storedDigest.orElse(historyDigest) != historyDigest) {
                    throw new CorruptDataException(
                            "the history through position=" + historyPosition + " differs from the certified state");
                }
                committing = true;
                writer.commit(
                        new CheckpointMetadata(
                                        historyPosition,
                                        decidedPosition,
                                        historyDigest,
                                        isCertifying,
                                        idManifest,
                                        engineState,
                                        evicted == null ? new long[0] : evicted.getPositions())
                                .encode(),
                        () -> {
                            idIndex.confirmCheckpoint();
                            completedCount++;
                            checkpointPosition = historyPosition;
                            checkpointDecidedPosition = decidedPosition;
                            checkpointUnhashedSum = unhashedSum;
                            isCheckpointCertified = isCertifying;
                            hasEvictedBatches = evicted != null;
                            history.retainAfter(decidedPosition);
                            attempt = null;
                            scheduleNext();
                        });
            }
            return Long.MAX_VALUE;
        }

        /** Ends the attempt once the id index can start another checkpoint, and returns a deadline. */
        private long abandon() {
            if (idManifest == null || storedDigest == null) {
                return Long.MAX_VALUE;
            }
            writer.abandon();
            checkpointedOperationPosition = -1;
            attempt = null;
            scheduleNext();
            return nextStartNanos;
        }
    }
}
