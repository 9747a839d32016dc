package com.hexmoor.server.sequencer.archive;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.ManifestSummary;
import com.hexmoor.server.schema.StoreReport;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.sequencer.state.LogCatalog;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the log with what the sequencers have read in their stores. Once a majority of the sequencers has restarted together, only the
 * archive tells current disks from old or empty ones. So after each start, and each election without a majority of trusted votes, a sequencer
 * needs new answers from the stores, or the report of a peer that the log has passed this check since.
 */
final class RollbackCheck {
    private static final long REPORT_INTERVAL_NANOS = 200_000_000;

    /** A sequencer in trusted_sequencers waits this long after its start for the archive. */
    private static final long OVERRIDE_TIMEOUT_NANOS = 5_000_000_000L;

    /** One machine's store can be a bare mount point. */
    private static final int REQUIRED_ANSWER_COUNT = 2;

    private static final String LOSS_ADVICE =
            ": the sequencers have lost data, and admit nothing. Restore from the archive, or set another archive_url to abandon it.";

    private final NodeRuntime runtime;
    private final SegmentLog log;
    private final PeerLinks links;
    private final long restoredPosition;
    private final long overrideNanos;

    /** The latest of each sequencer, including this one. */
    private final Map<Integer, StoreReport> reports = new TreeMap<>();

    /** Whether a leader has passed the check, and some sequencer has been running at all times since then. */
    private boolean hasPassed;

    /** The highest {@link SequencerState#getRestartTerm}. A result from before it is void. */
    private long restartTerm;

    private StoreReport ownReport = StoreReport.getDefaultInstance();
    private long nextReportNanos;

    RollbackCheck(NodeRuntime runtime, SegmentLog log, long restoredPosition) {
        this.runtime = runtime;
        this.log = log;
        this.restoredPosition = restoredPosition;
        links = new PeerLinks(runtime);
        // The override does not apply to a new log, because a log with just the ledgers' creations is not the disk that
        // the operator has vouched for.
        boolean isOverridden = !isLogNew()
                && runtime.getCluster()
                        .settings()
                        .getTrustedSequencers()
                        .contains(runtime.getSelf().id());
        overrideNanos = isOverridden ? runtime.getNanoTime() + OVERRIDE_TIMEOUT_NANOS : Long.MAX_VALUE;
    }

    long getRestartTerm() {
        return restartTerm;
    }

    /** Voids an earlier pass. */
    void setRestartTerm(long term) {
        hasPassed = false;
        restartTerm = term;
    }

    boolean hasPassed() {
        return hasPassed;
    }

    void markPassed() {
        hasPassed = true;
    }

    /** Records this sequencer's report, and sends it to the peers if it is new or due. */
    @SuppressWarnings(
            "ReferenceEquality") // A report is immutable, and comparing its fields in every duty cycle is slow.
    void sendReport(StoreReport report, SequencerState state, long nowNanos) {
        if (report != ownReport || nowNanos >= nextReportNanos) {
            ownReport = report;
            reports.put(runtime.getSelf().index(), report);
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
            // A restarted peer must not inherit a pass that a later conflict contradicts.
            ByteWriter message = SchemaMessages.encodeMessage(report.toBuilder()
                    .setHasPassed(hasPassed && findConflict(state) == null)
                    .build());
            streamPeers().forEach(peer -> links.getLink(peer).send(message));
            reports.keySet().removeIf(runtime.getCluster().layout()::isRemoved);
        }
    }

    /** A peer's pass counts only if isTrusted, since it says nothing about a disk that has not caught up. */
    void onReport(int peer, ByteReader message, boolean isTrusted) {
        StoreReport report = SchemaMessages.parseBody(StoreReport.parser(), message);
        reports.put(peer, report);
        hasPassed = hasPassed
                || (isTrusted
                        && report.getHasPassed()
                        && report.getRestartTerm() >= restartTerm
                        && (runtime.hasPeerArchive(peer) || runtime.getArchive() == null));
    }

    Stream<StoreReport> streamReports() {
        return reports.values().stream();
    }

    boolean isAwaitingArchive() {
        if (hasPassed || runtime.getNanoTime() >= overrideNanos) {
            return false;
        }
        long storeCount =
                streamPeers().filter(runtime::hasPeerArchive).count() + (runtime.getArchive() == null ? 0 : 1);
        long answerCount = streamReports()
                .filter(report -> report.getHasAnswered() && report.getRestartTerm() >= restartTerm)
                .count();
        return answerCount < Math.min(REQUIRED_ANSWER_COUNT, storeCount);
    }

    /** Returns the id of the restored cluster whose fence is in the log or in a report, or an empty string. */
    String findSuccessorId(SequencerState state) {
        String successorId = state.getCatalog().getSuccessorId();
        for (StoreReport report : reports.values()) {
            successorId = successorId.isEmpty() ? report.getSuccessorClusterId() : successorId;
            for (int index = 0; index < report.getHeadsCount() && successorId.isEmpty(); index++) {
                successorId = report.getHeads(index).getSuccessorClusterId();
            }
        }
        return successorId;
    }

    /** Returns why a log with state must admit nothing, or null if no store contradicts it. */
    @Nullable
    String findConflict(SequencerState state) {
        String successorId = findSuccessorId(state);
        if (!successorId.isEmpty()) {
            return "The restored cluster " + successorId
                    + " has taken over, so this cluster is fenced and admits nothing. Stop its nodes.";
        }
        return findLoss(state);
    }

    /** Like {@link #findConflict}, but a fence is no conflict by itself. */
    @Nullable
    String findLoss(SequencerState state) {
        LogCatalog catalog = state.getCatalog();
        long archivedPosition = 0;
        String conflict = null;
        for (StoreReport report : reports.values()) {
            archivedPosition = Math.max(archivedPosition, report.getObjectPosition());
            long nextNumber = catalog.getManifest().getNumber() + 1;
            // A verified log stops only for a number that a fence could have.
            if (report.getDamagedNumber() == nextNumber || (!hasPassed && report.getDamagedNumber() > nextNumber)) {
                conflict = "The archive has the unreadable object " + ManifestStore.formatKey(report.getDamagedNumber())
                        + ", which the log has not committed";
            }
            for (ManifestSummary head : report.getHeadsList()) {
                if (!catalog.isInLineage(head)) {
                    archivedPosition = Math.max(archivedPosition, head.getPosition());
                    conflict = conflict == null ? findLostCommands(head, state) : conflict;
                }
            }
        }
        if (archivedPosition > log.getLastPosition()) {
            conflict = "The archive reaches position " + archivedPosition + ", but the log ends at "
                    + log.getLastPosition();
        }
        return conflict == null ? null : conflict + LOSS_ADVICE;
    }

    /**
     * A change of the tokens or the layout has no position, so only the versions show its loss. A log on emptied disks has a new id;
     * while it has no operation, it is compared with every log's versions.
     */
    private @Nullable String findLostCommands(ManifestSummary head, SequencerState state) {
        boolean hasLostTokens = head.getTokenVersion() > state.getTokens().getVersion();
        return (head.getLogId() == state.getLogId() || isLogNew())
                        && (hasLostTokens || head.getLoggedLayoutVersion() > state.getLayoutVersion())
                ? "The archive has " + (hasLostTokens ? "token" : "layout") + " changes that the log lacks"
                : null;
    }

    private Stream<Integer> streamPeers() {
        return runtime.getCluster().findNodes(Role.SEQUENCER).stream()
                .map(NodeConfig::index)
                .filter(index -> index != runtime.getSelf().index());
    }

    /** Returns whether the log has no operation after the ledgers' creations or the restored position. */
    private boolean isLogNew() {
        return log.getLastPosition()
                <= Math.max(restoredPosition, runtime.getCluster().ledgers().size());
    }
}
