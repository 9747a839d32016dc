package com.hexmoor.server.sequencer.retention;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.DurablePositions;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.sequencer.log.Segment;
import com.hexmoor.server.sequencer.log.SegmentLog;
import com.hexmoor.server.sequencer.raft.Raft;
import com.hexmoor.server.sequencer.state.LogSummary;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Decides which segments stay. One stays while any ledger in it is not durable past it on a majority of its replicas.
 * Up to a byte limit, it also stays for the remaining replica and the standby, and until the archive has it. Each sequencer decides by itself.
 */
public final class LogRetention {
    private static final long CHECK_INTERVAL_NANOS = 200_000_000;

    /** Replicas report about once a second; before that, every gap looks needed. */
    private static final long FIRST_REPORTS_NANOS = 3_000_000_000L;

    /** A healthy ledger can pin this many older segments between two reports. */
    private static final int MIN_PINNED_SEGMENT_ALLOWANCE = 2;

    private final NodeRuntime runtime;
    private final Raft raft;
    private final SegmentLog log;
    private final SequencerState committedState;
    private final List<LedgerProgress> ledgers = new ArrayList<>();
    private final long maxLaggingBytes;
    private final long maxIndexBytes;
    private final long startNanos;
    private long layoutVersion = -1;
    private long nextCheckNanos;
    private boolean hasRecovered;
    private long pinnedIndexBytes;
    private BitSet refusedLedgers = new BitSet();
    private boolean areFixedSettingsConfirmed;
    private long highestReportedPosition;
    private boolean hasInformativeReport;
    private final BitSet reportedSlots = new BitSet();
    private List<Raft.IndexRange> neededGaps = List.of();

    public LogRetention(NodeRuntime runtime, Raft raft, SegmentLog log, SequencerState committedState) {
        this.committedState = committedState;
        this.raft = raft;
        this.log = log;
        this.runtime = runtime;
        maxLaggingBytes =
                runtime.getCluster().settings().getLong(SettingKeys.LOG_LAGGING_BYTES, 64L * log.getSegmentBytes());
        maxIndexBytes = log.getMaxIndexBytes();
        startNanos = runtime.getNanoTime();
    }

    public void onDurablePositions(Link link, DurablePositions report) {
        updateLayout();
        NodeConfig peer = runtime.getCluster().nodes().get(link.getPeer());
        // The report of a node without replicas does not count, because a node that has no replica yet knows nothing
        // about the log.
        boolean isInformative = !(peer.role().hostsReplicas() && peer.ledgers().isEmpty());
        boolean hasPosition = false;
        for (DurablePositions.Replica replica : report.getReplicasList()) {
            int ledger = replica.getLedger();
            long position = replica.getPosition();
            // Position 0 does not count, because a restarted replica reports 0 until it has replayed its history.
            isInformative &= position > 0;
            hasPosition |= position > 0;
            ledgers.get(ledger).addReport(link.getPeer(), runtime.getPeerLayoutVersion(link), position);
            if (replica.getIsBackfilling()) {
                ledgers.get(ledger).setBackfilling(link.getPeer());
            }
        }
        hasInformativeReport |= isInformative;
        if (isInformative || hasPosition) {
            reportedSlots.set(peer.getReplicaSlot());
        }
        // The handshake refuses a peer whose fixed settings differ.
        areFixedSettingsConfirmed |= isInformative;
        highestReportedPosition = ledgers.stream()
                .mapToLong(LedgerProgress::getFastestPosition)
                .max()
                .orElse(0);
    }

    /** Returns whether some ledger node has reported how far all of its replicas have executed. */
    public boolean hasInformativeReport() {
        return hasInformativeReport;
    }

    /** One zone may have been cut off with this sequencer, and so lack the same entries. A standby counts as a zone. */
    public boolean hasReportsFromTwoZones() {
        return reportedSlots.cardinality() >= 2;
    }

    public void resetReportedZones() {
        reportedSlots.clear();
    }

    /** Returns whether a ledger node has opened its data with this node's values of the settings that cannot change. */
    public boolean areFixedSettingsConfirmed() {
        return areFixedSettingsConfirmed;
    }

    /** Returns the highest of the replicas' latest reports. */
    public long getHighestReportedPosition() {
        return highestReportedPosition;
    }

    /** On a leader that has committed in its term, passes onCompleted each move whose source may retire. */
    public void checkMoves(LogSummary summary, long nowNanos, Consumer<Layout.Move> onCompleted) {
        updateLayout();
        for (Layout.Move move : runtime.getCluster().layout().moves()) {
            if (ledgers.get(move.ledger()).checkMoveCompleted(summary.getLastPosition(move.ledger()), nowNanos)) {
                onCompleted.accept(move);
            }
        }
    }

    /** Drops the segments that nobody needs, and requests the missing ones that a ledger does. */
    public void checkSegments(long nowNanos) {
        updateLayout();
        boolean isRecovering = !hasRecovered && raft.isTrusted();
        if (nowNanos >= nextCheckNanos || isRecovering) {
            nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
            List<Segment> segments = List.copyOf(log.getSegments().values());
            neededGaps = raft.isTrusted() ? findNeededGaps(segments) : List.of();
            raft.setNeededGaps(neededGaps);
            hasRecovered |= isRecovering && raft.isRepairSettled();
            dropSegments(segments);
        }
    }

    /** Returns whether, since the restart, this node has copied the needed segments that its peers could supply. */
    public boolean hasRecovered() {
        return hasRecovered;
    }

    /** Returns the ledgers whose operations gateways must refuse, because their segments fill the index or the disk. */
    public BitSet getRefusedLedgers() {
        return refusedLedgers;
    }

    /** Returns whether the index has no room even for the chunks of refused ledgers that gateways have already admitted. */
    public boolean isIndexReserveExhausted() {
        return pinnedIndexBytes - maxIndexBytes > maxIndexBytes / 4;
    }

    public void addProblems(List<String> problems, long nowNanos) {
        updateLayout();
        ledgers.forEach(progress ->
                progress.addMoveProgress(problems, runtime.getCluster().layout()));
        List<String> unprotected = IntStream.range(0, ledgers.size())
                .filter(ledger -> ledgers.get(ledger).getSlowestPosition() < ledgers.get(ledger).unprotectedPosition)
                .mapToObj(runtime.getCluster().ledgers()::get)
                .toList();
        if (!unprotected.isEmpty()) {
            problems.add("The log no longer protects the slowest replica of " + String.join(", ", unprotected)
                    + ", which lags by more than log_lagging_bytes or log_index_bytes allows"
                    + " and must copy from a sibling.");
        }
        if (!refusedLedgers.isEmpty()) {
            String cause = pinnedIndexBytes > maxIndexBytes
                    ? "The index of the log exceeds log_index_bytes=" + maxIndexBytes
                    : "The free disk space is near log_minimum_free_bytes";
            List<String> codes = refusedLedgers.stream()
                    .mapToObj(runtime.getCluster().ledgers()::get)
                    .toList();
            problems.add(cause + ", so as the leader it refuses " + String.join(", ", codes)
                    + " until two zones have caught up.");
        }
        if (!neededGaps.isEmpty() && nowNanos - startNanos > FIRST_REPORTS_NANOS) {
            problems.add(
                    "The log lacks entries before index " + neededGaps.getLast().toIndex()
                            + " that a majority of some ledger's replicas has not reported durable; asking the peers.");
        }
    }

    private void updateLayout() {
        ClusterConfig cluster = runtime.getCluster();
        if (cluster.layout().version() != layoutVersion) {
            layoutVersion = cluster.layout().version();
            while (ledgers.size() < cluster.ledgers().size()) {
                ledgers.add(new LedgerProgress(ledgers.size()));
            }
            ledgers.forEach(progress -> progress.setCluster(cluster));
        }
    }

    /** Visits the newest segments first, so that the byte limit drops the oldest. */
    private void dropSegments(List<Segment> segments) {
        long limitIndex = raft.getDropLimitIndex();
        long laggingBytes = 0;
        long laggingIndexBytes = 0;
        long neededIndexBytes = 0;
        var pinnedSegments = new ArrayList<BitSet>();
        for (int slot = segments.size() - 2; slot >= 0; slot--) {
            Segment segment = segments.get(slot);
            if (segment.getFirstIndex() >= limitIndex) {
                continue;
            }
            LogSummary end = LogSummary.readAtStart(segments.get(slot + 1));
            BitSet pinningLedgers = findPinningLedgers(segment.getStartPosition(), end);
            if (!pinningLedgers.isEmpty()) {
                pinnedSegments.add(pinningLedgers);
                if (neededIndexBytes + segment.getIndexBytes() > maxIndexBytes / 2) {
                    segment.compactIndex();
                }
                neededIndexBytes += segment.getIndexBytes();
                continue;
            }
            // A segment that ends a needed gap stays, because the repair of the longer gap would fetch it again
            // forever.
            if (neededGaps.stream().anyMatch(gap -> gap.toIndex() == segment.getFirstIndex())) {
                continue;
            }
            int[] laggingLedgers = findLedgers(segment.getStartPosition(), end)
                    .filter(ledger -> ledgers.get(ledger).getSlowestPosition() < end.getLastPosition(ledger))
                    .toArray();
            boolean isRedundant = laggingLedgers.length == 0 && !awaitsArchive(segment, end);
            laggingBytes += isRedundant ? 0 : Math.max(segment.getByteCount(), log.getSegmentBytes());
            laggingIndexBytes += isRedundant ? 0 : segment.getIndexBytes();
            if (isRedundant
                    || laggingBytes > maxLaggingBytes
                    || laggingIndexBytes > maxIndexBytes / 2
                    || log.isNearReserve()) {
                for (int ledger : laggingLedgers) {
                    LedgerProgress progress = ledgers.get(ledger);
                    progress.unprotectedPosition = Math.max(progress.unprotectedPosition, end.getLastPosition(ledger));
                }
                log.dropSegment(segment);
            }
        }
        pinnedIndexBytes = neededIndexBytes;
        refusedLedgers = neededIndexBytes > maxIndexBytes || log.isNearReserve()
                ? selectRefusedLedgers(pinnedSegments)
                : new BitSet();
    }

    /** Returns whether a ledger that lost every copy would need segment after its archived records. */
    private boolean awaitsArchive(Segment segment, LogSummary end) {
        Manifest manifest = committedState.getCatalog().getManifest();
        return runtime.getArchive() != null
                && findLedgers(segment.getStartPosition(), end)
                        .anyMatch(ledger ->
                                Manifests.getLedgerRoot(manifest, ledger).getCompletePosition()
                                        < end.getLastPosition(ledger));
    }

    /** pinnedSegments has the ledgers that pin each segment. Those that stay admitted share a quarter of their count. */
    private BitSet selectRefusedLedgers(List<BitSet> pinnedSegments) {
        int allowance = Math.max(MIN_PINNED_SEGMENT_ALLOWANCE, pinnedSegments.size() / (4 * ledgers.size()));
        return IntStream.range(0, ledgers.size())
                .filter(ledger -> pinnedSegments.stream()
                                .filter(pinning -> pinning.get(ledger))
                                .count()
                        > allowance)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private List<Raft.IndexRange> findNeededGaps(List<Segment> segments) {
        var gaps = new ArrayList<Raft.IndexRange>();
        long nextIndex = 1;
        long position = 0;
        for (Segment segment : segments) {
            if (segment.getFirstIndex() > nextIndex
                    && !findPinningLedgers(position, LogSummary.readAtStart(segment))
                            .isEmpty()) {
                gaps.add(new Raft.IndexRange(nextIndex, segment.getFirstIndex()));
            }
            nextIndex = segment.getLastIndex() + 1;
            position = segment.getEndPosition();
        }
        return gaps;
    }

    /** A ledger that this node's configuration does not list yet has no reports, so it keeps its segments. */
    private BitSet findPinningLedgers(long startPosition, LogSummary end) {
        return findLedgers(startPosition, end)
                .filter(ledger -> ledger >= ledgers.size()
                        || ledgers.get(ledger).getMajorityPosition() < end.getLastPosition(ledger))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** Returns the ledgers that have records after startPosition in the prefix that end describes. */
    private static IntStream findLedgers(long startPosition, LogSummary end) {
        return IntStream.range(0, end.getLedgerCount()).filter(ledger -> end.getLastPosition(ledger) > startPosition);
    }
}
