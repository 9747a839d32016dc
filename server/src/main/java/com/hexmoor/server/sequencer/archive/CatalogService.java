package com.hexmoor.server.sequencer.archive;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.manifest.RestoreOrigins;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.StateLag;
import com.hexmoor.server.schema.ManifestSummary;
import com.hexmoor.server.schema.ReportRoots;
import com.hexmoor.server.schema.StoreReport;
import com.hexmoor.server.sequencer.batching.Proposer;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.sequencer.state.LogCatalog;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A sequencer's part in the archive: it connects the publisher, the rollback check, the roots and the garbage collector. */
public final class CatalogService {
    private static final long MAX_LAG_SECONDS = 60;

    /** Keeps this work out of most duty cycles. */
    private static final long UPDATE_INTERVAL_NANOS = 5_000_000;

    private final NodeRuntime runtime;
    private final SequencerState committedState;
    private final RollbackCheck rollbackCheck;
    private final ManifestPublisher publisher;
    private final FenceWatch fenceWatch;
    private final ManifestBuilder builder;
    private final GarbageCollector garbageCollector;
    private final InitialState initialState;
    private final StateLag lag = new StateLag();

    /** Null unless this sequencer leads. */
    private @Nullable Proposer proposer;

    /** Null unless this sequencer leads a log that is verified, or is so except for its fence: a replica needs its roots for its last uploads. */
    private @Nullable RootCollector roots;

    private long nextUpdateNanos;

    public CatalogService(NodeRuntime runtime, SegmentLog log, SequencerState committedState) {
        this.runtime = runtime;
        this.committedState = committedState;
        long intervalNanos = runtime.getCluster().settings().get(SettingKeys.ARCHIVE_INTERVAL_MILLIS) * 1_000_000;
        long restoredPosition = runtime.getCluster().settings().get(SettingKeys.RESTORED_POSITION);
        rollbackCheck = new RollbackCheck(runtime, log, restoredPosition);
        publisher = new ManifestPublisher(runtime, intervalNanos);
        fenceWatch = new FenceWatch(runtime, intervalNanos, publisher::reportFenceNotice);
        builder = new ManifestBuilder(runtime, intervalNanos);
        garbageCollector = new GarbageCollector(runtime, intervalNanos);
        initialState = new InitialState(runtime, runtime.createBackgroundQueue("restore-read"), restoredPosition);
        if (runtime.getArchive() != null) {
            runtime.registerMetric(
                    "hexmoor_sequencer_archive_lag_seconds",
                    "The age of the oldest position that the archived tokens and configuration do not cover.",
                    () -> lag.getLagSeconds(runtime.getNanoTime()));
        }
    }

    /** Returns the state with which an empty log starts, or null while it has not been read from the archive. */
    public @Nullable SequencerState loadInitialState() {
        return initialState.loadState();
    }

    public void setProposer(@Nullable Proposer newProposer) {
        proposer = newProposer;
        roots = null;
    }

    /** Returns whether the log has a new restart term, which voids an earlier pass of the rollback check. */
    public boolean updateRestartTerm() {
        long restartTerm = getNewestState().getRestartTerm();
        if (restartTerm <= rollbackCheck.getRestartTerm()) {
            return false;
        }
        boolean hadPassed = rollbackCheck.hasPassed();
        rollbackCheck.setRestartTerm(restartTerm);
        publisher.setRestartTerm(restartTerm);
        return hadPassed;
    }

    public void onStoreReport(Link link, ByteReader message, boolean isTrusted) {
        rollbackCheck.onReport(link.getPeer(), message, isTrusted);
    }

    public void onReportRoots(Link link, ByteReader message) {
        if (roots != null) {
            roots.onReportRoots(
                    link,
                    SchemaMessages.parseBody(ReportRoots.parser(), message),
                    getNewestState().getCatalog().getManifest());
        }
    }

    public void onClosed(Link link) {
        if (roots != null) {
            roots.onClosed(link);
        }
    }

    /** Returns whether this sequencer leads, and must admit nothing: its log is fenced, or may lack acknowledged operations. */
    public boolean mayLogBeLost() {
        return proposer != null && isUnverified(proposer.getState());
    }

    /** Returns whether the archive or a successor may have a revocation that the committed tokens lack. */
    public boolean mayLackRevocation() {
        return isUnverified(committedState);
    }

    /** Returns the tokens of the heads that this sequencer has read, and that its log lacks. */
    public Stream<TokenTable> streamArchivedTokens() {
        return publisher.streamForeignTokens();
    }

    /** Tells the peers what this sequencer has read. It precedes {@link #mayLogBeLost} in a duty cycle. */
    public void sendStoreReport(long nowNanos) {
        rollbackCheck.sendReport(publisher.getReport(), getNewestState(), nowNanos);
    }

    /** isConfirmedLeader is whether this sequencer leads, may append, and no replica contradicts its log. */
    public void doWork(boolean isConfirmedLeader, long nowNanos) {
        boolean isVerifiedLeader = isConfirmedLeader && !mayLogBeLost();
        if (isVerifiedLeader) {
            rollbackCheck.markPassed();
        }
        if (nowNanos < nextUpdateNanos) {
            return;
        }
        nextUpdateNanos = nowNanos + UPDATE_INTERVAL_NANOS;
        LogCatalog catalog = committedState.getCatalog();
        boolean mayWrite = rollbackCheck.hasPassed() && rollbackCheck.findConflict(committedState) == null;
        publisher.startPoll(catalog, isVerifiedLeader, mayWrite, isVerifiedLeader && isDirectoryLost(), nowNanos);
        Archive store = runtime.getArchive();
        appendFenceIfKnown();
        if (store != null) {
            fenceWatch.startCallIfDue(store, committedState, nowNanos);
            lag.recordPositions(
                    committedState.getPosition(), findPublishedHead().getPosition(), nowNanos);
            if (mayWrite && publisher.hasPublished(catalog)) {
                garbageCollector.collectIfDue(store, catalog.getManifest(), isVerifiedLeader, nowNanos);
            }
        }
        if (proposer != null && isVerifiedLeader && catalog.getBranchId() != 0) {
            roots = roots == null ? new RootCollector(runtime) : roots;
            advanceCatalog(proposer, roots, nowNanos);
        } else if (rollbackCheck.findSuccessorId(getNewestState()).isEmpty()) {
            roots = null;
        } else if (roots == null && isConfirmedLeader && mayAnnounceAfterFence()) {
            roots = new RootCollector(runtime);
            // The store's head is the fence, so the replicas look for the manifest or its parent themselves.
            roots.announceManifest(catalog, false);
        }
    }

    public void addProblems(List<String> problems, boolean isLogEmpty) {
        String conflict = proposer == null ? null : rollbackCheck.findConflict(proposer.getState());
        if (conflict != null) {
            problems.add(conflict);
            return;
        }
        if (proposer != null && rollbackCheck.isAwaitingArchive()) {
            problems.add(
                    "After a start of two or all sequencers, the log admits nothing until the archive has answered, because that"
                            + " may hold later operations. Restore access to it, or set trusted_sequencers if their disks are certainly current.");
        }
        String failure = proposer != null
                ? publisher.findFailure(proposer.getState().getCatalog())
                : isLogEmpty ? initialState.getFailure() : null;
        if (failure != null) {
            problems.add("Cannot use the archive for the tokens and the configuration: " + failure);
        }
        if (hasOtherStoreThanPeers()) {
            problems.add(
                    "Its archive has another store id than the other sequencers': the nodes' archive_url values name"
                            + " different stores, or a volume is not mounted.");
        }
    }

    public List<String> listWarnings() {
        var warnings = new ArrayList<String>();
        long lagSeconds = lag.getLagSeconds(runtime.getNanoTime());
        if (lagSeconds > MAX_LAG_SECONDS) {
            warnings.add("the archive lags: its tokens and configuration are " + lagSeconds
                    + " s behind the log, and a restore cannot pass them");
        }
        if (proposer != null) {
            warnings.addAll(RestoreOrigins.listWarnings(
                    committedState.getCatalog().getManifest().getOrigin()));
        }
        if (publisher.getStoreState() == Archive.StoreState.PROVISIONAL) {
            warnings.add(
                    "the archive's directory disappeared, so the backup is provisional and the disks grow: mount its volume,"
                            + " or delete " + runtime.getCluster().clusterId() + "/" + Archive.PROVISIONAL_MARKER
                            + " in it and run chmod -t on that directory if the store was replaced");
        }
        return warnings;
    }

    private SequencerState getNewestState() {
        return proposer == null ? committedState : proposer.getState();
    }

    private boolean isUnverified(SequencerState state) {
        return rollbackCheck.isAwaitingArchive() || rollbackCheck.findConflict(state) != null;
    }

    /** Returns whether a fenced log has committed this leader's branch, and the stores show no loss. */
    private boolean mayAnnounceAfterFence() {
        LogCatalog catalog = committedState.getCatalog();
        return catalog.hasManifest()
                && catalog.getBranchId() == getNewestState().getCatalog().getBranchId()
                && !rollbackCheck.isAwaitingArchive()
                && rollbackCheck.findLoss(committedState) == null;
    }

    /**
     * Puts a reported fence in the log, where every later leader finds it, whatever becomes of the store. Admission has stopped with the
     * report, so the entry follows the last operation.
     */
    private void appendFenceIfKnown() {
        if (proposer != null && proposer.getPendingBytes() == 0) {
            LogCatalog catalog = proposer.getState().getCatalog();
            String successorId = rollbackCheck.findSuccessorId(proposer.getState());
            if (!successorId.equals(catalog.getSuccessorId())) {
                proposer.appendCatalog(catalog.addFence(successorId));
            }
        }
    }

    /** Announces the committed manifest once it is published, and then appends the next one if that is due. */
    private void advanceCatalog(Proposer leader, RootCollector collector, long nowNanos) {
        LogCatalog catalog = committedState.getCatalog();
        long number = catalog.getManifest().getNumber();
        boolean isPublished = findPublishedHead().getNumber() == number;
        if (number > collector.getAnnouncedNumber() && (isPublished || collector.getAnnouncedNumber() == 0)) {
            collector.announceManifest(catalog, isPublished);
        }
        boolean isDamaged =
                number > 0 && rollbackCheck.streamReports().anyMatch(report -> report.getDamagedNumber() == number);
        if ((isPublished || isDamaged)
                && leader.getState().getCatalog().getManifest().getNumber() == number) {
            LogCatalog next = builder.buildIfDue(
                    leader.getState(), collector, rollbackCheck.streamReports().toList(), nowNanos);
            if (next != null) {
                leader.appendCatalog(next);
            }
        }
    }

    /** Returns the newest committed manifest that a sequencer has found in its store, or one with number 0. */
    private ManifestSummary findPublishedHead() {
        return rollbackCheck
                .streamReports()
                .flatMap(report -> report.getHeadsList().stream())
                .filter(committedState.getCatalog()::isInLineage)
                .max(Comparator.comparingLong(ManifestSummary::getNumber))
                .orElse(ManifestSummary.getDefaultInstance());
    }

    /** A directory that only this machine lacks is a failed mount. */
    private boolean isDirectoryLost() {
        return publisher.getReport().getIsDirectoryMissing()
                && rollbackCheck
                                .streamReports()
                                .filter(StoreReport::getIsDirectoryMissing)
                                .count()
                        > 1;
    }

    private boolean hasOtherStoreThanPeers() {
        List<Long> storeIds = rollbackCheck
                .streamReports()
                .map(StoreReport::getStoreId)
                .filter(id -> id != StoreId.NONE)
                .toList();
        return storeIds.size() > 1
                && Collections.frequency(storeIds, publisher.getReport().getStoreId()) == 1;
    }
}
