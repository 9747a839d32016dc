package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.messages.GatewayProtocol;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.chunks.ChunkCache;
import com.hexmoor.server.rpc.chunks.CompactSender;
import com.hexmoor.server.rpc.chunks.MessageAssembler;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.schema.ClockReading;
import com.hexmoor.server.schema.DurablePositions;
import com.hexmoor.server.schema.FetchLogEnd;
import com.hexmoor.server.schema.LogEnd;
import com.hexmoor.server.schema.SilentNodes;
import com.hexmoor.server.sequencer.archive.CatalogService;
import com.hexmoor.server.sequencer.batching.Proposer;
import com.hexmoor.server.sequencer.health.LeaderHandover;
import com.hexmoor.server.sequencer.health.SlowNodeMonitor;
import com.hexmoor.server.sequencer.log.DiskSpace;
import com.hexmoor.server.sequencer.log.LogEntry;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.sequencer.raft.Raft;
import com.hexmoor.server.sequencer.repair.RepairController;
import com.hexmoor.server.sequencer.retention.LogRetention;
import com.hexmoor.server.sequencer.state.BatchEntry;
import com.hexmoor.server.sequencer.state.CommittedBatches;
import com.hexmoor.server.sequencer.state.LogCutoffs;
import com.hexmoor.server.sequencer.state.LogHasher;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sequencer role: orders the gateways' chunks through Raft, and serves the committed log to relays and replicas. */
public final class SequencerNode implements Node {
    private static final long TRANSFER_RETRY_NANOS = 5_000_000_000L;
    private static final long SHUTDOWN_TIMEOUT_NANOS = 500_000_000;

    private final NodeRuntime runtime;
    private final SequencerState committedState = new SequencerState();
    private final FirstLayoutCheck firstLayoutCheck;
    private final SegmentLog log;
    private final LogHasher hasher;
    private final CompactSender compactSender;
    private final MessageAssembler assembler;
    private final Raft raft;
    private final GatewayService gateways;
    private final BatchFeed batchFeed;
    private final SliceService slices;
    private final LogCutoffs cutoffs;
    private final LogRetention retention;
    private final LeaderHandover handover;
    private final SlowNodeMonitor slowNodes;
    private final SequencerChanges sequencerChanges;
    private final CatalogService catalog;
    private final RepairController repair;
    private final AccountQuotaReports quotaReports = new AccountQuotaReports();
    private final long maxUnwrittenBytes;
    /** The send time of each unanswered FETCH_LOG_END. */
    private final Map<Link, Long> logEndRequests = new LinkedHashMap<>();

    private @Nullable FixedSettings checkedSettings;

    /** While it is set, this node handles no message and uploads nothing. */
    private @Nullable String settingConflict;

    private @Nullable Proposer proposer;

    /** Whether this process has caught up with a leader, or has committed as one. */
    private boolean hasBeenCurrent;

    private long nextTransferNanos;
    private long admissionStartNanos;
    private boolean isStopping;
    private long stopDeadlineNanos;
    private @Nullable Runnable onStopped;

    public SequencerNode(NodeRuntime runtime) {
        this.runtime = runtime;
        maxUnwrittenBytes = Math.min(128 << 20, runtime.getMemoryBytes() / 8);
        firstLayoutCheck = new FirstLayoutCheck(runtime, committedState);
        log = new SegmentLog(runtime);
        hasher = new LogHasher(runtime, log);
        var chunkCache = new ChunkCache(runtime);
        compactSender = new CompactSender(runtime, chunkCache);
        assembler = new MessageAssembler(runtime, chunkCache, this::routeMessage);
        raft = new Raft(runtime, log, this::applyEntry, hasher::acceptsStartEntry, this::sendAppend);
        catalog = new CatalogService(runtime, log, committedState);
        gateways = new GatewayService(raft, committedState, chunkCache, catalog::mayLogBeLost, this::mayLackRevocation);
        batchFeed = new BatchFeed(runtime, raft, log, hasher, committedState, compactSender);
        cutoffs = new LogCutoffs(
                new CommittedBatches(raft, log, committedState, runtime.createBackgroundQueue("cutoff-read")));
        slices = new SliceService(runtime, raft, log, hasher, committedState);
        retention = new LogRetention(runtime, raft, log, committedState);
        sequencerChanges = new SequencerChanges(runtime, raft, committedState);
        handover = new LeaderHandover(runtime);
        slowNodes = new SlowNodeMonitor(runtime);
        repair = new RepairController(runtime);

        runtime.registerMetric("hexmoor_sequencer_position", "The committed position.", committedState::getPosition);
        runtime.registerMetric(
                "hexmoor_log_time_ahead_seconds",
                "How far the last committed batch's time is ahead of this node's wall clock, or 0.",
                () -> Math.max(0, committedState.getTimeMillis() - runtime.getEpochMillis()) / 1e3);
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        if (settingConflict != null) {
            return;
        }
        repair.onMessage(link.getPeer());
        if (assembler.isWaiting(link)) {
            raft.onMessageQueued(link);
        }
        assembler.onMessage(link, message);
    }

    private void routeMessage(Link link, ByteReader message) {
        MessageType type = MessageType.read(message);
        switch (type) {
            case RAFT, FETCH_LOG_SEGMENT, LOG_SEGMENT -> {
                raft.onMessage(link, type, message);
                updateProposer();
            }
            case HELLO, CHECK_TOKENS, APPEND_CHUNK, READ_INDEX, COMMAND -> gateways.onMessage(link, type, message);
            case SUBSCRIBE_BATCHES -> batchFeed.subscribe(link, message);
            case FETCH_SLICE -> slices.onFetchSlice(link, message);
            case CANCEL_QUERY -> {} // A search is short.
            case QUERY -> cutoffs.onQuery(link, message);
            case DURABLE_POSITIONS -> {
                DurablePositions report = SchemaMessages.parseBody(DurablePositions.parser(), message);
                retention.onDurablePositions(link, report);
                firstLayoutCheck.onDurablePositions(report);
                quotaReports.addReport(link.getPeer(), report);
                repair.onDurablePositions(link.getPeer(), report);
            }
            case SILENT_NODES ->
                repair.onSilentNodes(link.getPeer(), SchemaMessages.parseBody(SilentNodes.parser(), message));
            case FETCH_LOG_END ->
                logEndRequests.put(
                        link,
                        SchemaMessages.parseBody(FetchLogEnd.parser(), message).getSendNanos());
            case STORE_REPORT -> catalog.onStoreReport(link, message, raft.isTrusted());
            case REPORT_ROOTS -> catalog.onReportRoots(link, message);
            case FETCH_CHUNKS -> compactSender.onFetchChunks(link, message);
            case CLOCK -> {
                raft.onClock(
                        link,
                        SchemaMessages.parseBody(ClockReading.parser(), message).getEpochMillis());
                handover.onProbeReply(link);
                slowNodes.onReply(link);
            }
            case PING -> handover.onPing(link, message);
            case PONG -> handover.onPong(link, message);
            default -> throw new MalformedDataException("a sequencer does not accept message type=" + type);
        }
    }

    @Override
    public void onClosed(Link link) {
        if (!assembler.onClosed(link)) {
            raft.onClosed(link);
        }
        gateways.onClosed(link);
        batchFeed.onClosed(link);
        catalog.onClosed(link);
        logEndRequests.remove(link);
    }

    @Override
    public long doWork(long nowNanos) {
        if (settingConflict != null) {
            return Long.MAX_VALUE;
        }

        // Raft with an empty log starts only once the initial state is loaded, because the first leader of a restored
        // cluster needs its tokens.
        if (log.getLastIndex() > 0 || catalog.loadInitialState() != null) {
            raft.updateState();
        }
        updateProposer();
        hasBeenCurrent = hasBeenCurrent || raft.isCurrent();
        if (catalog.updateRestartTerm()) {
            retention.resetReportedZones();
        }
        catalog.sendStoreReport(nowNanos);
        repair.watchNodes(raft, nowNanos);
        checkHandover(nowNanos);
        long deadlineNanos = proposer == null ? Long.MAX_VALUE : appendBatches(proposer, nowNanos);
        if (proposer != null && raft.hasCommittedInTerm() && !raft.isTransferring()) {
            // Tokens and moves wait while the log may be lost, because a new token or layout version would hide the
            // loss of an archived one.
            if (!mayLogBeLost()) {
                proposer.applyAdminTokenHash();
                retention.checkMoves(proposer.getSummary(), nowNanos, proposer::finishMove);
                sequencerChanges.advanceChange(proposer, nowNanos);
                repair.proposeRepairs(proposer.getState().getAccountQuotas(), nowNanos, proposer::changeLayout);
                AccountQuotas quotas =
                        quotaReports.pollUpdate(proposer.getState().getAccountQuotas(), nowNanos);
                if (quotas != null) {
                    proposer.recordAccountQuotas(quotas);
                }
            }
            if (retention.areFixedSettingsConfirmed() && isLogVerified()) {
                proposer.recordFixedSettings();
            }
        }
        catalog.doWork(!raft.isTransferring() && isLogConfirmedByReplicas(), nowNanos);
        retention.checkSegments(nowNanos);
        deadlineNanos =
                Math.min(deadlineNanos, raft.sendOutput(nowNanos, proposer != null && proposer.getPendingBytes() > 0));
        deadlineNanos = Math.min(deadlineNanos, batchFeed.sendOutput(nowNanos));
        deadlineNanos = Math.min(deadlineNanos, assembler.doWork(nowNanos));
        deadlineNanos =
                Math.min(deadlineNanos, Math.min(handover.getNextCheckNanos(), slowNodes.sendProbesIfDue(nowNanos)));
        gateways.sendOutput(nowNanos, hasCreatedLedgers() && !mayLogBeLost() && !isNewLogUnconfirmed());
        slices.startScans();
        answerLogEndRequests();
        // The successor may need this node's vote, so it stays until that election has ended.
        if (onStopped != null && (nowNanos >= stopDeadlineNanos || (!raft.isLeader() && raft.isCurrent()))) {
            Runnable callback = onStopped;
            onStopped = null;
            callback.run();
        }
        return deadlineNanos;
    }

    @Override
    public boolean isTokenRevoked(String hash) {
        return Stream.concat(Stream.of(committedState.getTokens()), catalog.streamArchivedTokens())
                .map(tokens -> tokens.findByHash(hash))
                .anyMatch(token -> token != null && token.revoked());
    }

    @Override
    public NodeStatus getStatus() {
        if (settingConflict != null) {
            return new NodeStatus(false, false, committedState.getPosition(), List.of(), List.of(settingConflict));
        }
        var problems = new ArrayList<String>();
        raft.addProblems(problems);
        sequencerChanges.addProblems(problems);
        retention.addProblems(problems, runtime.getNanoTime());
        catalog.addProblems(problems, log.getLastIndex() == 0);
        if (isLogBehindReplica()) {
            problems.add("A replica has executed through position " + retention.getHighestReportedPosition()
                    + ", but the log ends at " + log.getLastPosition()
                    + ": the sequencers have lost data, and admit nothing until their disks are restored.");
        } else if (raft.isLeader() && !(isLogVerified() && retention.hasReportsFromTwoZones())) {
            problems.add("Admits nothing until it has committed in its term and replicas in two zones have reported.");
        }
        boolean isReady = retention.hasRecovered()
                && hasCreatedLedgers()
                && !raft.hasDamagedSegment()
                && raft.isCurrent()
                && (!raft.isLeader() || (raft.hasHealthyQuorum() && isLogVerified()));
        return new NodeStatus(
                isReady,
                raft.isLeader(),
                committedState.getPosition(),
                List.of(),
                problems,
                Stream.of(catalog.listWarnings(), slowNodes.listWarnings(), repair.listWarnings())
                        .flatMap(List::stream)
                        .toList(),
                null);
    }

    @Override
    public void shutDown(Runnable onStopped) {
        isStopping = true;
        if (settingConflict != null || !raft.hasHealthyQuorum()) {
            onStopped.run();
            return;
        }
        this.onStopped = onStopped;
        stopDeadlineNanos = runtime.getNanoTime() + SHUTDOWN_TIMEOUT_NANOS;
        raft.transferLeadership();
    }

    private void checkHandover(long nowNanos) {
        if (nowNanos >= handover.getNextCheckNanos()) {
            var state = new LeaderHandover.LocalState(
                    raft.hasHealthyQuorum(),
                    raft.isTrusted() && raft.isCurrent() && !isStopping && log.getDiskSpace() == DiskSpace.SUFFICIENT,
                    retention.hasReportsFromTwoZones(),
                    log.isNearReserve());
            handover.findSuccessor(state, gateways.getLinks(), committedState.getPosition(), nowNanos)
                    .ifPresent(raft::transferLeadership);
        }
    }

    private void answerLogEndRequests() {
        if (!logEndRequests.isEmpty() && raft.isTrusted()) {
            logEndRequests.forEach((link, sendNanos) -> link.send(SchemaMessages.encodeMessage(LogEnd.newBuilder()
                    .setRequestNanos(sendNanos)
                    .setLastPosition(log.getLastPosition())
                    .build())));
            logEndRequests.clear();
        }
    }

    /** New operations must not take positions that the replicas have already executed in a lost log. */
    private boolean isLogVerified() {
        return isLogConfirmedByReplicas() && !catalog.mayLogBeLost();
    }

    private boolean isLogConfirmedByReplicas() {
        return raft.hasCommittedInTerm() && retention.hasInformativeReport() && !isLogBehindReplica();
    }

    /** One ledger node on an empty disk agrees with a log that has only the ledgers' creations, so that needs two zones. */
    private boolean isNewLogUnconfirmed() {
        return log.getLastPosition() <= runtime.getCluster().ledgers().size() && !retention.hasReportsFromTwoZones();
    }

    private boolean hasCreatedLedgers() {
        return committedState.getPosition() > 0;
    }

    private boolean mayLogBeLost() {
        return isLogBehindReplica() || catalog.mayLogBeLost();
    }

    /**
     * Returns whether this node must renew no token lease. A log that has lost operations may have lost revocations too, which
     * no version shows if they were not archived or the log is a new one.
     */
    private boolean mayLackRevocation() {
        return !raft.hasRecentRoundTrip()
                || catalog.mayLackRevocation()
                || !retention.hasInformativeReport()
                || isNewLogUnconfirmed()
                || retention.getHighestReportedPosition() > log.getLastPosition();
    }

    /** A replica may be ahead of this node's commit index, because a follower can commit first. */
    private boolean isLogBehindReplica() {
        return raft.hasCommittedInTerm() && retention.getHighestReportedPosition() > log.getLastPosition();
    }

    private void applyEntry(LogEntry entry) {
        // Recovery applies entries before any gateway is served.
        committedState.applyEntry(entry, proposer == null ? (_, _) -> {} : gateways::onPlacement);
        hasher.applyEntry(entry);
        checkFixedSettings();
        if (entry.getType() == SequencerState.NO_OP_ENTRY) {
            runtime.announceBranch(committedState.getLogBranches().getCurrentId());
        }
        Layout layout = committedState.getLayout();
        if (layout != null) {
            runtime.adoptLayout(layout);
        }
        firstLayoutCheck.requireLedgerCount(proposer != null && entry.getTerm() == proposer.getTerm());
    }

    private void checkFixedSettings() {
        FixedSettings logged = committedState.getFixedSettings();
        if (logged == null || logged.equals(checkedSettings)) {
            return;
        }
        checkedSettings = logged;
        String difference = FixedSettings.of(runtime.getCluster().settings()).findDifference(logged);
        if (difference != null) {
            settingConflict = "Inactive: it has " + difference
                    + ", which the log has recorded. That setting cannot change; correct it and restart this sequencer.";
            runtime.log(Level.ERROR, "setting_conflict", "cause", difference);
        }
    }

    private void sendAppend(Link link, ByteWriter message, List<LogEntry> entries) {
        compactSender.sendMessage(link, message, BatchEntry.findBatchOffsets(entries, message.getLength()));
    }

    private void updateProposer() {
        if (proposer != null && (!raft.isLeader() || proposer.getTerm() != raft.getTerm())) {
            proposer = null;
            catalog.setProposer(null);
            gateways.setAdmitting(false);
            gateways.setProposer(null);
        }
        if (proposer == null && raft.isLeader()) {
            SequencerState state =
                    log.getLastIndex() > 0 ? committedState : Objects.requireNonNull(catalog.loadInitialState());

            // The setting trusted_sequencers makes the votes of restarted sequencers trusted, whatever their disks
            // hold.
            boolean isRestart = !(hasBeenCurrent && raft.wasElectedByTrustedMajority());
            proposer = new Proposer(runtime, raft, log, hasher, state, isRestart);
            boolean startsBranch = proposer.getState()
                    .getLogBranches()
                    .startsBranchAfter(proposer.getState().getPosition());
            admissionStartNanos = runtime.getNanoTime() + (startsBranch ? GatewayProtocol.BRANCH_DELAY_NANOS : 0);
            catalog.setProposer(proposer);
            gateways.setProposer(proposer);
        }
    }

    private long appendBatches(Proposer currentProposer, long nowNanos) {
        gateways.executeDeferredCommands(currentProposer);
        boolean hasSpace = log.getDiskSpace() == DiskSpace.SUFFICIENT;
        boolean isDiskBehind = log.getUnwrittenBytes() > maxUnwrittenBytes;
        // Followers that have committed what this disk has not written, or that have space, would lead better.
        boolean isOutpaced = isDiskBehind && raft.getCommitIndex() == log.getLastIndex();
        if ((!hasSpace || isOutpaced) && raft.hasHealthyQuorum() && nowNanos >= nextTransferNanos) {
            nextTransferNanos = nowNanos + TRANSFER_RETRY_NANOS;
            raft.transferLeadership();
        }
        // The leader also bounds the bytes of all gateways' chunks, because each gateway bounds its own chunks in
        // flight, but their sum could exceed the heap.
        boolean hasMemory = currentProposer.getPendingBytes() + gateways.getDeferredBytes() < maxUnwrittenBytes;
        gateways.setRefusedLedgers(retention.getRefusedLedgers(), retention.isIndexReserveExhausted());
        gateways.setAdmitting(hasSpace
                && hasMemory
                && nowNanos >= admissionStartNanos
                && raft.hasHealthyQuorum()
                && !isStopping
                && isLogVerified()
                && retention.hasReportsFromTwoZones()
                && currentProposer.canAppendBatch());
        return isDiskBehind || raft.isTransferring() ? Long.MAX_VALUE : currentProposer.appendBatches(nowNanos);
    }
}
