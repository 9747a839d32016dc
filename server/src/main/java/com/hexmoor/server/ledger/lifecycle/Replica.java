package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.archive.ReplicaArchiver;
import com.hexmoor.server.ledger.archive.RestoreLoader;
import com.hexmoor.server.ledger.checkpoint.CheckpointStore;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.engine.plan.HistoryIdRecords;
import com.hexmoor.server.ledger.engine.state.Accounts;
import com.hexmoor.server.ledger.engine.state.OpenHolds;
import com.hexmoor.server.ledger.history.ArchiveContext;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryMaintenance;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.input.HeapBudget;
import com.hexmoor.server.ledger.input.Inbox;
import com.hexmoor.server.ledger.input.InputRunner;
import com.hexmoor.server.ledger.input.OutcomeCheck;
import com.hexmoor.server.ledger.query.CaptureExtent;
import com.hexmoor.server.ledger.query.CapturedBalance;
import com.hexmoor.server.ledger.query.ReplicaQueries;
import com.hexmoor.server.ledger.query.ReplicaView;
import com.hexmoor.server.ledger.query.SegmentSummary;
import com.hexmoor.server.ledger.recovery.BranchCheck;
import com.hexmoor.server.ledger.recovery.CatchUp;
import com.hexmoor.server.ledger.recovery.ConservationCheck;
import com.hexmoor.server.ledger.recovery.HistoryServer;
import com.hexmoor.server.ledger.recovery.OutcomeDigestCheck;
import com.hexmoor.server.ledger.recovery.OutcomeDigestServer;
import com.hexmoor.server.ledger.recovery.OutcomeRepair;
import com.hexmoor.server.ledger.recovery.OutcomeServer;
import com.hexmoor.server.ledger.recovery.ReplicaDirectory;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.ledger.recovery.SiblingCertifier;
import com.hexmoor.server.ledger.snapshot.CheckpointMetadata;
import com.hexmoor.server.ledger.snapshot.SnapshotServer;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.manifest.RootClient;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.LocalTree;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.math.BigInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One open replica of a ledger: its storage, its engine, and the duty cycle that moves input through them. */
public final class Replica implements ReplicaView {
    private static final long SYNC_INTERVAL_NANOS = 1_000_000_000;

    final LedgerEngine engine;
    final IdIndex idIndex;
    final Inbox inbox = new Inbox();
    final BranchCheck branchCheck;
    final DeferredRequests deferredRequests = new DeferredRequests(this);
    final CatchUp catchUp;
    final OutcomeDigestCheck outcomeCheck;
    final OutcomeDigestServer digestServer;
    final SiblingCertifier certifier;
    final OutcomeRepair repair;
    final OutcomeServer outcomeServer;
    final RetryServer retryServer;
    final IdCheckRepair idRepair;
    final Checkpointer checkpointer;
    final SnapshotServer snapshotServer;
    final HistoryMaintenance maintenance;
    final ReplicaQueries queries;

    private final int ledger;
    private final CheckpointStore checkpoints;
    private final History history;
    private final Accounts accounts;
    private final ConservationCheck conservation;
    private final HeapBudget.Share memory;
    private final HistoryServer historyServer;
    public final InputRunner input;
    /** Null without an archive. */
    final @Nullable ReplicaArchiver archiver;

    private final RootClient roots;
    /** Null without an archive. */
    final @Nullable RestoreLoader restore;

    private long durablePosition;
    private boolean syncing;
    private long nextSyncNanos;

    /** Throws {@link CorruptDataException} if the files fail their checks. */
    Replica(
            NodeRuntime runtime,
            int ledger,
            ReplicaDirectory directory,
            NodeServices services,
            LoadedCheckpoint loaded,
            ConservationCheck conservation) {
        this.conservation = conservation;
        accounts = loaded.accounts();

        this.ledger = ledger;
        memory = services.memory().getShare(ledger);

        checkpoints = loaded.store();
        CheckpointMetadata metadata = loaded.metadata();
        long checkpointPosition = metadata == null ? 0 : metadata.historyPosition();

        Archive archive = runtime.getArchive();
        roots = services.roots();
        LedgerObjects objects = archive == null
                ? null
                : new LedgerObjects(
                        archive,
                        runtime.getCluster().ledgers().get(ledger),
                        new LocalTree(runtime.getDisk(), directory.getDirectory(ReplicaPart.HISTORY)));
        history = new History(
                runtime,
                directory.getDirectory(ReplicaPart.HISTORY),
                checkpointPosition,
                memory.getTotalBytes(),
                objects);
        LedgerIndexCheck.requireIndex(runtime, history, ledger);
        history.requireLedger(ledger);
        // The files are closed if this fails, because an open file would keep its disk space after the rebuild has
        // deleted it.
        try {
            idIndex = new IdIndex(
                    runtime,
                    ledger,
                    directory.getDirectory(ReplicaPart.IDS),
                    metadata == null ? null : metadata.idManifest(),
                    memory.getIdBytes(),
                    new HistoryIdRecords(history),
                    services.idCheckQueues(),
                    objects);
        } catch (CorruptDataException exception) {
            history.close();
            throw exception;
        }
        if (directory.hasUnverifiedOutcomes()) {
            // The cause of a recomputation may be an id that its files lack.
            idIndex.verifyRuns();
        }
        engine = new LedgerEngine(runtime, ledger, loaded.accounts(), history, idIndex);
        try {
            if (metadata != null) {
                boolean usesStoredOutcomes = !directory.hasUnverifiedOutcomes();
                checkpoints.visitEvictedBatches(batch -> engine.restoreEvictedBatch(
                        directory.getDirectory(ReplicaPart.EVICTED), batch, usesStoredOutcomes));
                engine.getCheckpoints().restoreState(new ByteReader(metadata.engineState()), usesStoredOutcomes);
            }
        } catch (CorruptDataException exception) {
            engine.close();
            history.close();
            idIndex.close();
            throw exception;
        }

        ReplicaClient siblings = services.siblings();
        outcomeCheck = new OutcomeDigestCheck(runtime, ledger, siblings);
        certifier = new SiblingCertifier(runtime, ledger, engine, siblings);
        input = new InputRunner(
                runtime,
                ledger,
                engine,
                inbox,
                history,
                idIndex,
                memory,
                directory.hasUnverifiedOutcomes() ? outcomeCheck : OutcomeCheck.ACCEPT_ALL,
                OutcomeRepair.DELAY_NANOS,
                directory.getDirectory(ReplicaPart.EVICTED));
        branchCheck = new BranchCheck(
                runtime,
                ledger,
                () -> inbox.getCursor().position() < history.getEndPosition()
                        ? history.getEndMark()
                        : inbox.getCursor(),
                engine.getHashes()::getLastUnhashedPosition,
                services.peers());
        catchUp = new CatchUp(
                runtime,
                ledger,
                inbox,
                outcomeCheck,
                branchCheck,
                engine.getHashes()::getLastUnhashedPosition,
                services.transferLinks(),
                memory.getTotalBytes());

        historyServer = new HistoryServer(ledger, history, services.transfers());
        digestServer = new OutcomeDigestServer(ledger, engine, history);
        repair = new OutcomeRepair(runtime, ledger, engine, services.peers());
        outcomeServer = new OutcomeServer(runtime, ledger, engine, history);
        retryServer = new RetryServer(ledger, engine, idIndex);
        idRepair = new IdCheckRepair(runtime, ledger, history, idIndex, engine.getIdCheckListener(), services.peers());
        checkpointer = new Checkpointer(runtime, engine, history, idIndex, checkpoints, metadata, certifier);
        maintenance = new HistoryMaintenance(
                runtime,
                ledger,
                history,
                idIndex.getArchivedFiles(),
                services.historyVolume(),
                services.transferLinks(),
                (scanner, range, file) -> SegmentSummary.build(scanner, ledger, range, file));
        snapshotServer = new SnapshotServer(
                runtime,
                ledger,
                () -> checkpointer.openSnapshot(maintenance.getDeletablePosition()),
                maintenance::getLocalRange,
                services.transfers());
        ArchiveContext archiveContext = maintenance.getArchiveContext();
        archiver = archiveContext == null
                ? null
                : new ReplicaArchiver(
                        archiveContext,
                        services.historyVolume(),
                        idIndex.getArchivedFiles(),
                        report -> services.roots().reportRoot(ledger, report));
        if (archiver != null) {
            archiver.startBackups(
                    services.backupQueue(),
                    engine,
                    directory.getDirectory(ReplicaPart.UPLOADS),
                    () -> checkpointer.openBackupSnapshot(maintenance.getDeletablePosition()));
        }
        long restoredPosition = runtime.getCluster().settings().get(SettingKeys.RESTORED_POSITION);
        restore = objects == null
                ? null
                : new RestoreLoader(
                        runtime,
                        objects,
                        ledger,
                        this::findCommittedRoot,
                        restoredPosition,
                        engine,
                        inbox,
                        catchUp,
                        idRepair::setRestoredResults);
        queries = new ReplicaQueries(runtime, this, objects, services.queryQueues());
    }

    /** Returns whether the replica is still replaying its own history, and so takes no other input. */
    public boolean isRecovering() {
        return input.isReplaying();
    }

    /** Returns 0 for a history that the log contradicts, because the log must not drop its own operations for that. */
    public long getDurablePosition() {
        return branchCheck.isContradicted() ? 0 : durablePosition;
    }

    /** Skips the wait for the next sync if that sync would make position durable. */
    void expediteSync(long position) {
        if (durablePosition < position && position <= getExecutedPosition()) {
            nextSyncNanos = 0;
        }
    }

    /** Runs the whole duty cycle. diskFull stops the input and the checkpoints, but not the answers. */
    long doWork(long nowNanos, boolean diskFull) {
        long deadline = executeInput(nowNanos, diskFull);
        if (archiver != null) {
            deadline = Math.min(
                    deadline,
                    archiver.doWork(
                            nowNanos,
                            roots.getRoots(ledger),
                            getDecidedPosition(),
                            !diskFull && !isRecovering() && !catchUp.isActive()));
        }
        snapshotServer.doWork(nowNanos);
        if (diskFull) {
            checkpointer.releaseHistory();
        } else if (!isRecovering()) {
            deadline = Math.min(deadline, Math.min(checkpointer.doWork(nowNanos), certifier.doWork(nowNanos)));
        }
        deadline = Math.min(deadline, maintenance.doWork(nowNanos, getDecidedPosition()));
        return Math.min(deadline, advanceStorage(nowNanos, diskFull));
    }

    /** Runs the part of the duty cycle that must follow input at once. */
    long doInputWork(long nowNanos, boolean diskFull) {
        return Math.min(executeInput(nowNanos, diskFull), advanceStorage(nowNanos, diskFull));
    }

    /** Executes input, and serves the requests that waited for it. */
    private long executeInput(long nowNanos, boolean diskFull) {
        long deadline = Math.min(outcomeCheck.doWork(nowNanos), input.doWork(nowNanos, diskFull));
        conservation.checkImbalance(accounts.getImbalance(), getExecutedPosition(), durablePosition);
        deadline = Math.min(deadline, Math.min(queries.doWork(nowNanos), repair.doWork(nowNanos)));
        return Math.min(deadline, Math.min(retryServer.doWork(nowNanos), idRepair.doWork(nowNanos)));
    }

    private long advanceStorage(long nowNanos, boolean diskFull) {
        long deadline = isRecovering() || diskFull ? Long.MAX_VALUE : syncHistory(nowNanos);
        return Math.min(deadline, Math.min(history.doWork(nowNanos, getDecidedPosition()), idIndex.doWork(nowNanos)));
    }

    private @Nullable ObjectRef findCommittedRoot() {
        LedgerRoots current = roots.getRoots(ledger);
        return current == null ? null : current.root();
    }

    /** Records that a relay feeds this replica, so that its history is a prefix of the current log. */
    void confirmBranch() {
        LedgerRoots current = roots.getRoots(ledger);
        if (archiver != null && current != null) {
            archiver.confirmBranch(current);
        }
    }

    void onFetchHistory(Link link, ByteReader request) {
        if (!isRecovering()) {
            engine.markCursor();
        }
        historyServer.onFetchHistory(link, request);
    }

    ReplicaReport createReport(boolean countsTowardMajority) {
        return input.createReport(countsTowardMajority);
    }

    void close() {
        queries.close();
        maintenance.close();
        historyServer.close();
        if (restore != null) {
            restore.close();
        }
        if (archiver != null) {
            archiver.close();
        }
        snapshotServer.close();
        engine.close();
        history.close();
        idIndex.close();
        checkpoints.close();
    }

    @Override
    public int getLedger() {
        return ledger;
    }

    @Override
    public History getHistory() {
        return history;
    }

    @Override
    public long getExecutedPosition() {
        return engine.getCursor().position();
    }

    @Override
    public long getDecidedPosition() {
        return engine.getDecidedPosition();
    }

    @Override
    public boolean isUndecided(long position) {
        return engine.isUndecided(position);
    }

    @Override
    public void lookUpId(long principal, long idHigh, long idLow, BooleanSupplier isCancelled, LongConsumer onResult) {
        idIndex.lookUp(engine.createIdKey(principal, idHigh, idLow), isCancelled, onResult);
    }

    @Override
    public long getAccountCount() {
        return engine.getAccountCount();
    }

    @Override
    public OpenHolds getOpenHolds() {
        return engine.getOpenHolds();
    }

    @Override
    public long getCaptureBytes() {
        return memory.getCaptureBytes();
    }

    @Override
    public void captureAccounts(AccountVisitor visitor, Consumer<CaptureExtent> onCaptured) {
        long position = getExecutedPosition();
        engine.getReads()
                .captureDecidedAccounts(
                        visitor, undecided -> onCaptured.accept(new CaptureExtent(position, undecided)));
    }

    @Override
    public CapturedBalance captureBalance(long account) {
        return new CapturedBalance(
                engine.getReads().readDecidedBalance(account),
                new CaptureExtent(getExecutedPosition(), engine.getReads().listUndecidedPositions()));
    }

    @Override
    public BigInteger getIssued() {
        return engine.getIssued();
    }

    private long syncHistory(long nowNanos) {
        long position = getExecutedPosition();
        if (syncing || position == durablePosition) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextSyncNanos) {
            return nextSyncNanos;
        }
        syncing = true;
        nextSyncNanos = nowNanos + SYNC_INTERVAL_NANOS;
        engine.markCursor();
        history.sync(() -> {
            syncing = false;
            durablePosition = position;
        });
        return Long.MAX_VALUE;
    }
}
