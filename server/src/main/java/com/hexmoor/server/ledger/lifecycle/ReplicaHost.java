package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.input.HeapBudget;
import com.hexmoor.server.ledger.input.ParallelInputs;
import com.hexmoor.server.ledger.recovery.ConservationCheck;
import com.hexmoor.server.ledger.recovery.DurabilityTarget;
import com.hexmoor.server.ledger.recovery.Generation;
import com.hexmoor.server.ledger.recovery.GenerationCleanup;
import com.hexmoor.server.ledger.recovery.MoveAdmission;
import com.hexmoor.server.ledger.recovery.OutcomeConflicts;
import com.hexmoor.server.ledger.recovery.RebuildWatchdog;
import com.hexmoor.server.ledger.recovery.ReopenBackoff;
import com.hexmoor.server.ledger.recovery.ReplicaDirectory;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.ledger.recovery.RetiredReplicas;
import com.hexmoor.server.ledger.recovery.SiblingPositions;
import com.hexmoor.server.ledger.recovery.SiblingStatus;
import com.hexmoor.server.ledger.snapshot.SnapshotClient;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.runtime.OutcomeConflictException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps one ledger's replica running on this node, and rebuilds it from its siblings if it fails a check. */
public final class ReplicaHost {
    private static final ReplicaReport LOADING_REPORT = new ReplicaReport(0, false, false, List.of(), List.of());
    private static final long MIN_CONFLICT_DELAY_NANOS = 500_000_000;
    /** The relays of all zones request a recomputation for one tie, up to 5 s apart. */
    private static final long MIN_RECOMPUTE_INTERVAL_NANOS = 10_000_000_000L;

    private static final String OUTVOTED_CAUSE = "its outcomes conflict with those of two other replicas";

    public final int ledger;
    final FeedClient feed;

    private final NodeRuntime runtime;
    private final NodeServices services;
    private final GenerationCleanup cleanup;

    private final RebuildWatchdog watchdog;
    private final String code;
    private final ReplicaDirectory directory;
    private final SnapshotClient snapshots;

    private final OutcomeConflicts conflicts;
    private final MoveAdmission admission;
    private final ReplicaLoader loader;
    private final ReopenBackoff backoff = new ReopenBackoff();
    /** Null during the backoff, while its checkpoint loads, and after the host is closed. */
    private @Nullable Replica replica;

    private DurabilityTarget durabilityTarget;
    /** Stays set when a snapshot, which is durable and further ahead, replaces the replica. */
    private boolean hasReachedTarget;

    /** Whether the marker of {@link ReplicaDirectory#markOutcomesUnverified} exists. */
    private boolean hasUnverifiedOutcomes;

    private long nextRecomputeNanos;
    private boolean wasReady;

    private long rebuildCount;
    private long snapshotCount;
    private long servingSiblingReplyCount;

    public ReplicaHost(NodeRuntime runtime, int ledger, NodeServices services) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.services = services;
        durabilityTarget = new DurabilityTarget(runtime);
        code = runtime.getCluster().ledgers().get(ledger);
        feed = new FeedClient(ledger, services.memory().getShare(ledger).getMaxInboxBytes());
        directory = new ReplicaDirectory(runtime.getDisk(), code);
        loader = new ReplicaLoader(runtime, ledger, directory, services);
        cleanup = new GenerationCleanup(ledger, directory, services.siblings(), services.fileQueue());
        watchdog = new RebuildWatchdog(runtime, ledger, services.siblings());

        snapshots = new SnapshotClient(runtime, ledger, directory, services.transferLinks());
        conflicts = new OutcomeConflicts(runtime, ledger, services.siblings());
        admission = new MoveAdmission(runtime, ledger, services.memory().getShare(ledger), services.siblings());
        if (directory.hasLostMarker()) {
            reportRebuild("the marker file of its generation is missing");
        }
        new ReplicaMetrics(runtime, code, this).registerMetrics();
    }

    public Optional<Replica> findReplica() {
        return Optional.ofNullable(replica);
    }

    public long getExecutedPosition() {
        return replica == null ? 0 : replica.getExecutedPosition();
    }

    void addInput(ParallelInputs inputs) {
        if (replica != null) {
            inputs.addRunner(replica.input);
        }
    }

    long getRebuildCount() {
        return rebuildCount;
    }

    long getSnapshotCount() {
        return snapshotCount;
    }

    /** Applies the replica's current share of the heap. */
    public void applyHeapShare() {
        HeapBudget.Share share = services.memory().getShare(ledger);
        feed.setMaxInboxBytes(share.getMaxInboxBytes());
        if (replica != null) {
            replica.idIndex.setMemoryBytes(share.getIdBytes());
        }
    }

    /** Returns whether the replica still holds heap that now belongs to other replicas. */
    public boolean isShrinking() {
        return replica != null && replica.idIndex.isShrinking();
    }

    /** Ends this host for good, and keeps its files. It runs onClosed once nothing uses them. */
    public void closeHost(Runnable onClosed) {
        snapshots.cancel("the ledger has moved");
        runtime.removeMetrics("ledger", code);
        if (replica != null) {
            closeReplica();
        }
        loader.close(onClosed);
    }

    /** Must follow {@link #closeHost}. Only a shadow's files need no {@link RetiredReplicas}. */
    public void deleteFiles() {
        loader.deleteFiles();
    }

    public void onFeedSection(RelayConnection relay, int kind, ByteReader body, long nowNanos) {
        if (kind == FeedProtocol.RECOMPUTE) {
            recompute("its ledger's replicas differ without a majority");
            return;
        }
        try {
            feed.onSection(replica, relay, kind, body, nowNanos);
        } catch (CorruptDataException cause) {
            rebuild(cause);
        }
    }

    /**
     * Discards the replica's memory, and computes everything after its certified checkpoint again. It rebuilds if a stored
     * record or outcome proves wrong. The call is ignored while the replica loads or replays, and just after an earlier one.
     */
    public void recompute(String cause) {
        long nowNanos = runtime.getNanoTime();
        if (replica != null && !replica.isRecovering() && nowNanos >= nextRecomputeNanos) {
            nextRecomputeNanos = nowNanos + MIN_RECOMPUTE_INTERVAL_NANOS;
            runtime.log(Level.WARNING, "replica_recomputing", "ledger", code, "cause", cause);
            closeReplica();
            directory.markOutcomesUnverified(directory.getCurrentGeneration());
            backoff.scheduleOpening(nowNanos, 0);
        }
    }

    /** Returns whether the replica serves from a relay's feed, so that only a sweep need poll its recovery. */
    boolean isSteady() {
        return replica != null && isServing() && !replica.catchUp.isActive() && !snapshots.isCopying();
    }

    /** Returns whether input waits for something that the replicas share: heap, or the queues of id checks. */
    boolean hasWaitingInput() {
        return replica != null && (!replica.inbox.isEmpty() || replica.idIndex.hasPendingChecks());
    }

    /** Does the part of {@link #doWork} that input needs. It requires {@link #isSteady}. */
    long doInputWork(long nowNanos, boolean diskFull) {
        try {
            long deadline = getReplica().doInputWork(nowNanos, diskFull);
            feed.publish(getReplica());
            return deadline;
        } catch (CorruptDataException cause) {
            rebuild(cause);
            return nowNanos;
        }
    }

    long doWork(long nowNanos, @Nullable RelayConnection preferredRelay, boolean diskLow, boolean diskFull) {
        Replica current = replica;
        if (current == null) {
            loader.retryDeferredLoad();
            return backoff.isScheduled() ? advanceBackoff(nowNanos) : Long.MAX_VALUE;
        }
        try {
            long checkDeadline = current.branchCheck.doWork(nowNanos);
            for (DeferredRequests.Request request;
                    (request = current.deferredRequests.pollRequest(nowNanos)) != null; ) {
                routeMessage(current, request.link(), request.type(), request.body(), nowNanos);
            }
            conflicts.onDecided(current.getDecidedPosition());
            if (conflicts.isOutvoted(nowNanos)) {
                throw new CorruptDataException(OUTVOTED_CAUSE);
            }
            if (hasUnverifiedOutcomes && !current.isRecovering() && !current.engine.hasUnverifiedOutcomes()) {
                hasUnverifiedOutcomes = false;
                directory.markOutcomesVerified();
            }
            hasReachedTarget |= current.getDurablePosition() >= durabilityTarget.getPosition();
            current.expediteSync(durabilityTarget.getPosition());
            if (isServing() && current.branchCheck.isConfirmed()) {
                current.confirmBranch();
            }
            long deadline = Math.min(checkDeadline, current.doWork(nowNanos, diskFull));
            feed.publish(current);
            // The cleanup of earlier generations waits until this replica serves. Being durable is not enough: every
            // replica is
            // durable against an empty log, whereas no relay feeds one that is ahead of the log.
            cleanup.doWork(nowNanos, isServing(), diskLow);

            if (!admission.pollAdmission(nowNanos, current.getExecutedPosition())) {
                return deadline;
            }
            if (current.branchCheck.isContradicted()) {
                snapshots.cancel("the log contradicts the replica, which keeps its files");
            } else if (!current.branchCheck.isSuspect()
                    && snapshots.doWork(nowNanos, current.catchUp, getHistoryBytes(), diskLow)) {
                installSnapshot();
                return Long.MAX_VALUE;
            }
            if (current.restore != null) {
                deadline = Math.min(deadline, current.restore.doWork(nowNanos, current.isRecovering(), snapshots));
            }
            boolean isRestoring =
                    current.restore != null && !current.restore.isComplete() && current.restore.getProblem() == null;
            if (watchdog.pollMissingSource(nowNanos, current.catchUp, snapshots.isCopying() || isRestoring)) {
                directory.findFallback(current.catchUp.getPosition()).ifPresent(this::reopenGeneration);
                return nowNanos;
            }
            current.catchUp.setSuspended(snapshots.isCopyingOrDeciding(nowNanos));

            if (!wasReady && isServing()) {
                wasReady = true;
                snapshots.setPrefersExecution(false);
                runtime.log(Level.INFO, "replica_ready", "ledger", code, "position", current.getExecutedPosition());
            }
            return Math.min(deadline, feed.maintainSubscription(current, preferredRelay, nowNanos));
        } catch (CorruptDataException cause) {
            rebuild(cause);
            return nowNanos;
        }
    }

    private long advanceBackoff(long nowNanos) {
        if (conflicts.isOutvoted(nowNanos)) {
            startRebuild(new CorruptDataException(OUTVOTED_CAUSE));
        }
        if (backoff.pollOpening(nowNanos)) {
            openReplica();
            return Long.MAX_VALUE;
        }
        return Math.min(backoff.getDeadlineNanos(), conflicts.pollSiblings(nowNanos));
    }

    /** Handles a message of type whose ledger has been read. */
    public void onMessage(Link link, MessageType type, ByteReader message, long nowNanos) {
        Replica current = replica;
        if (current == null) {
            if (type == MessageType.OUTCOMES) {
                conflicts.onOutcomes(link.getPeer(), message, nowNanos);
            }
            return;
        }
        try {
            if (!current.deferredRequests.deferIfUnconfirmed(link, type, message, nowNanos)) {
                routeMessage(current, link, type, message, nowNanos);
            }
        } catch (CorruptDataException cause) {
            rebuild(cause);
        }
    }

    private void routeMessage(Replica current, Link link, MessageType type, ByteReader message, long nowNanos) {
        switch (type) {
            case OUTCOME_CONFLICT -> conflicts.onVotes(message, nowNanos);
            case FETCH_POSITION -> sendStatus(link, current);
            case POSITION -> onSiblingStatus(link, SiblingStatus.decode(message));
            case SNAPSHOT_MANIFEST, SNAPSHOT_RANGE -> snapshots.onReply(message);
            case PROBE_WAITS -> {
                // Only a replica that has caught up answers a probe, because a replica that is catching up does not
                // know what waits.
                if (feed.isCaughtUp(getExecutedPosition())) {
                    current.input.onProbeWaits(link, message, nowNanos);
                }
            }
            default -> ReplicaMessages.routeMessage(current, link, type, message, nowNanos);
        }
    }

    private void sendStatus(Link link, Replica current) {
        boolean isConfirmed = current.branchCheck.isConfirmed();
        var status = new SiblingStatus(
                isConfirmed && isReady(),
                isConfirmed ? getHistoryBytes() : 0,
                isConfirmed ? current.createReport(countsTowardMajority()) : LOADING_REPORT,
                current.catchUp.isBehindLog(),
                current.checkpointer.hasUncertifiedInput());
        MessageFragments.sendMessage(link, status.encodeMessage(ledger));
    }

    public void requestSiblingStatuses() {
        SiblingPositions.requestStatuses(services.siblings(), ledger);
    }

    /** Returns how many statuses have come from siblings that serve. This node's shadow is none. */
    public long getServingSiblingReplyCount() {
        return servingSiblingReplyCount;
    }

    private void onSiblingStatus(Link link, SiblingStatus status) {
        servingSiblingReplyCount += status.report().serving() && !NodeConfig.isShadow(link.getPeer()) ? 1 : 0;
        getReplica().catchUp.onSiblingStatus(link.getPeer(), status);
        snapshots.onSiblingStatus(link.getPeer(), status);
        watchdog.onSiblingStatus(link.getPeer(), status);
        admission.onSiblingStatus(status);
        if (status.isReady()) {
            cleanup.onSiblingReady(link.getPeer());
        }
    }

    public void onLogEnd(int sequencer, long requestNanos, long endPosition) {
        durabilityTarget.onLogEnd(sequencer, requestNanos, endPosition);
    }

    /** Returns whether the disk holds everything that an earlier run of this node may have reported durable. */
    public boolean isDurable() {
        return hasReachedTarget;
    }

    public ReplicaReport createReport(boolean hasDiskSpace) {
        if (replica == null || !(replica.branchCheck.isConfirmed() || feed.isFed())) {
            return LOADING_REPORT;
        }
        ReplicaReport report = replica.createReport(hasDiskSpace && countsTowardMajority());
        // A replica that is fed keeps its ledger available during the check that follows a new branch, but has no vote.
        return replica.branchCheck.isConfirmed() ? report : report.withoutHashes();
    }

    private boolean countsTowardMajority() {
        return isDurable() && conflicts.getUnresolved() == null;
    }

    public boolean isMoveRefused() {
        return admission.isRefused();
    }

    /** Returns whether a sibling's disk may now be replaced. */
    public boolean isReady() {
        return isServing() && !isBackfilling() && getReplica().maintenance.getDamagedSegmentCount() == 0;
    }

    private boolean isBackfilling() {
        return replica != null && replica.maintenance.isBackfilling();
    }

    boolean isServing() {
        return countsTowardMajority() && feed.isCaughtUp(getExecutedPosition());
    }

    public NodeStatus.Replica getStatus() {
        if (replica == null) {
            return new NodeStatus.Replica(code, 0, 0, 0);
        }
        LedgerEngine engine = getReplica().engine;
        return new NodeStatus.Replica(
                code, engine.getDecidedPosition(), engine.getHashes().getStateHash(), engine.getUndecidedCount());
    }

    /** Returns null while no replica is open. */
    public CapacityWarnings.@Nullable LedgerFigures collectFigures() {
        return replica == null ? null : CapacityWarnings.collectFigures(code, replica, runtime.getNanoTime());
    }

    public void addProblems(List<String> problems, long nowNanos) {
        new ReplicaProblems(runtime, code, this, conflicts, admission, loader, snapshots)
                .addProblems(problems, nowNanos);
    }

    boolean knowsLogEnd() {
        return durabilityTarget.getPosition() != DurabilityTarget.UNKNOWN;
    }

    private long getHistoryBytes() {
        return getReplica().getHistory().getByteCount();
    }

    private Replica getReplica() {
        return Objects.requireNonNull(replica);
    }

    private void onOpened(Replica opened) {
        replica = opened;
        hasUnverifiedOutcomes = directory.hasUnverifiedOutcomes();
        runtime.log(Level.INFO, "replica_opened", "ledger", code, "position", opened.getExecutedPosition());
    }

    /** The node calls this once, when the heap for the replica is free. */
    public void openReplica() {
        loader.openCurrentGeneration(this::onOpened, this::startRebuild);
    }

    /** Abandons a rebuild that has no source, unless the earlier files fail the checks of a start. */
    private void reopenGeneration(Generation earlier) {
        closeReplica();
        loader.openEarlierGeneration(
                earlier,
                reopened -> {
                    runtime.log(Level.WARNING, "rebuild_abandoned", "ledger", code, "generation", earlier.number());
                    onOpened(reopened);
                },
                cause -> {
                    runtime.log(
                            Level.ERROR,
                            "generation_unusable",
                            "ledger",
                            code,
                            "cause",
                            String.valueOf(cause.getMessage()));
                    watchdog.doubleTimeout();
                    openReplica();
                });
    }

    private void closeReplica() {
        snapshots.cancel("the replica rebuilds");
        getReplica().close();
        replica = null;
        wasReady = false;

        feed.reset();
    }

    private void installSnapshot() {
        Generation next = directory.getNextGeneration();
        Runnable prepareBackfill = getReplica()
                .maintenance
                .createBackfillTask(
                        snapshots.getSiblingRange(),
                        next.getDirectory(ReplicaPart.HISTORY),
                        next.getDirectory(ReplicaPart.IDS));
        closeReplica();
        loader.openSnapshot(
                next,
                prepareBackfill,
                installed -> {
                    snapshotCount++;
                    runtime.log(Level.INFO, "snapshot_installed", "ledger", code);
                    onOpened(installed);
                },
                cause -> {
                    snapshots.rejectCopy(String.valueOf(cause.getMessage()));
                    openReplica();
                });
    }

    /** A conflict with a received outcome only reloads the files, because the sender may be the diverged one. */
    private void rebuild(CorruptDataException cause) {
        boolean isOwnHistory = getReplica().isRecovering();
        boolean followsLog = getReplica().branchCheck.followsLog();
        closeReplica();
        if (cause instanceof OutcomeConflictException conflict && !isOwnHistory) {
            runtime.log(Level.ERROR, "outcome_conflict", "ledger", code, "cause", String.valueOf(cause.getMessage()));
            conflicts.onConflict(conflict, followsLog);
            backoff.scheduleOpening(runtime.getNanoTime(), MIN_CONFLICT_DELAY_NANOS);
        } else if (cause instanceof ConservationCheck.ImbalanceException) {
            runtime.log(
                    Level.ERROR, "total_not_conserved", "ledger", code, "cause", String.valueOf(cause.getMessage()));
            backoff.scheduleOpening(runtime.getNanoTime(), 0);
        } else {
            startRebuild(cause);
        }
    }

    private void startRebuild(CorruptDataException cause) {
        reportRebuild(String.valueOf(cause.getMessage()));
        // The rebuild prefers execution to a snapshot, because the next snapshot could have the same wrong record or
        // outcome.
        if (hasUnverifiedOutcomes) {
            snapshots.setPrefersExecution(true);
        }
        hasReachedTarget = false;
        durabilityTarget = new DurabilityTarget(runtime);
        conflicts.clearConflicts();
        directory.startGeneration();
        backoff.scheduleOpening(runtime.getNanoTime(), 0);
    }

    private void reportRebuild(String cause) {
        runtime.log(Level.ERROR, "replica_rebuilding", "ledger", code, "cause", cause);
        rebuildCount++;
    }
}
