package com.hexmoor.server.sequencer;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.raft.DiskSpace;
import com.hexmoor.server.raft.Raft;
import com.hexmoor.server.raft.Segment;
import com.hexmoor.server.raft.SegmentLog;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides which segments stay. One stays while any ledger in it is not durable past it on a majority of its replicas.
 * Up to a byte limit, it also stays for the remaining replica and the standby. Each sequencer decides by itself.
 */
final class LogRetention {
    private static final long CHECK_INTERVAL_NANOS = 200_000_000;

    /** Replicas report about once a second; before that, every gap looks needed. */
    private static final long FIRST_REPORTS_NANOS = 3_000_000_000L;

    /** The replicas of one ledger and their latest reports. A rebuilt replica reports a lower position. */
    private static final class LedgerProgress {
        final List<NodeConfig> replicas;
        final long[] durablePositions;
        long majorityPosition;
        long slowestPosition;
        long fastestPosition;

        /** The log has dropped records through this position that the slowest replica may not have. */
        long unprotectedPosition;

        LedgerProgress(List<NodeConfig> replicas) {
            this.replicas = replicas;
            durablePositions = new long[replicas.size()];
        }

        void report(int peer, long position) {
            for (int slot = 0; slot < durablePositions.length; slot++) {
                durablePositions[slot] = replicas.get(slot).index() == peer ? position : durablePositions[slot];
            }
            long[] members = IntStream.range(0, durablePositions.length)
                    .filter(slot -> replicas.get(slot).role() == Role.LEDGER)
                    .mapToLong(slot -> durablePositions[slot])
                    .sorted()
                    .toArray();
            majorityPosition = members.length == 0 ? 0 : members[(members.length - 1) / 2];
            slowestPosition = Arrays.stream(durablePositions).min().orElse(0);
            fastestPosition = Arrays.stream(durablePositions).max().orElse(0);
        }
    }

    private final Raft raft;
    private final SegmentLog log;
    private final List<String> ledgerCodes;
    private final List<LedgerProgress> ledgers;
    private final long maxLaggingBytes;
    private final long startNanos;
    private long nextCheckNanos;
    private boolean hasRecovered;
    private long highestReportedPosition;
    private boolean hasInformativeReport;
    private List<Raft.IndexRange> neededGaps = List.of();

    LogRetention(NodeRuntime runtime, Raft raft, SegmentLog log) {
        this.raft = raft;
        this.log = log;
        ledgerCodes = runtime.getCluster().ledgers();
        ledgers = IntStream.range(0, ledgerCodes.size())
                .mapToObj(ledger -> new LedgerProgress(runtime.getCluster().findReplicas(ledger)))
                .toList();
        maxLaggingBytes = runtime.getCluster().settings().getLong("log_lagging_bytes", 64L * log.getSegmentBytes());
        startNanos = runtime.getNanoTime();
    }

    void onDurablePositions(int peer, ByteReader message) {
        boolean isInformative = true;
        for (int remaining = message.readCount(); remaining > 0; remaining--) {
            int ledger = message.readVarintAsInt();
            long position = message.readVarint();
            // A restarted replica reports 0 until it has replayed its history.
            isInformative &= position > 0;
            if (ledger < ledgers.size()) {
                ledgers.get(ledger).report(peer, position);
            }
        }
        hasInformativeReport |= isInformative;
        highestReportedPosition = ledgers.stream()
                .mapToLong(progress -> progress.fastestPosition)
                .max()
                .orElse(0);
    }

    /** Returns whether some ledger node has reported how far all of its replicas have executed. */
    boolean hasInformativeReport() {
        return hasInformativeReport;
    }

    /** Returns the highest of the replicas' latest reports. */
    long getHighestReportedPosition() {
        return highestReportedPosition;
    }

    /** Drops the segments that nobody needs, and requests the missing ones that a ledger does. */
    void checkSegments(long nowNanos) {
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
    boolean hasRecovered() {
        return hasRecovered;
    }

    void addProblems(List<String> problems, long nowNanos) {
        List<String> unprotected = IntStream.range(0, ledgers.size())
                .filter(ledger -> ledgers.get(ledger).slowestPosition < ledgers.get(ledger).unprotectedPosition)
                .mapToObj(ledgerCodes::get)
                .toList();
        if (!unprotected.isEmpty()) {
            problems.add("The log no longer protects the slowest replica of " + String.join(", ", unprotected)
                    + ", which lags by more than log_lagging_bytes and must copy from a sibling.");
        }
        if (!neededGaps.isEmpty() && nowNanos - startNanos > FIRST_REPORTS_NANOS) {
            problems.add(
                    "The log lacks entries before index " + neededGaps.getLast().toIndex()
                            + " that a majority of some ledger's replicas has not reported durable; asking the peers.");
        }
    }

    /** Visits the newest segments first, so that the byte limit drops the oldest. */
    private void dropSegments(List<Segment> segments) {
        long limitIndex = raft.getDropLimitIndex();
        long laggingBytes = 0;
        for (int slot = segments.size() - 2; slot >= 0; slot--) {
            Segment segment = segments.get(slot);
            if (segment.getFirstIndex() >= limitIndex) {
                continue;
            }
            LogSummary end = LogSummary.readAtStart(segments.get(slot + 1));
            if (isNeededByMajority(segment.getStartPosition(), end)) {
                continue;
            }
            int[] laggingLedgers = findLedgers(segment.getStartPosition(), end)
                    .filter(ledger -> ledgers.get(ledger).slowestPosition < end.getLastPosition(ledger))
                    .toArray();
            laggingBytes += laggingLedgers.length == 0 ? 0 : Math.max(segment.getByteCount(), log.getSegmentBytes());
            if (laggingLedgers.length == 0 || laggingBytes > maxLaggingBytes || isDiskLow()) {
                for (int ledger : laggingLedgers) {
                    LedgerProgress progress = ledgers.get(ledger);
                    progress.unprotectedPosition = Math.max(progress.unprotectedPosition, end.getLastPosition(ledger));
                }
                log.dropSegment(segment);
            }
        }
    }

    private boolean isDiskLow() {
        return log.getDiskSpace() != DiskSpace.SUFFICIENT;
    }

    private List<Raft.IndexRange> findNeededGaps(List<Segment> segments) {
        var gaps = new ArrayList<Raft.IndexRange>();
        long nextIndex = 1;
        long position = 0;
        for (Segment segment : segments) {
            if (segment.getFirstIndex() > nextIndex && isNeededByMajority(position, LogSummary.readAtStart(segment))) {
                gaps.add(new Raft.IndexRange(nextIndex, segment.getFirstIndex()));
            }
            nextIndex = segment.getLastIndex() + 1;
            position = segment.getEndPosition();
        }
        return gaps;
    }

    /** A ledger that this node's configuration does not list yet has no reports, so it keeps its segments. */
    private boolean isNeededByMajority(long startPosition, LogSummary end) {
        return findLedgers(startPosition, end)
                .anyMatch(ledger ->
                        ledger >= ledgers.size() || ledgers.get(ledger).majorityPosition < end.getLastPosition(ledger));
    }

    /** Returns the ledgers that have records after startPosition in the prefix that end describes. */
    private static IntStream findLedgers(long startPosition, LogSummary end) {
        return IntStream.range(0, end.getLedgerCount()).filter(ledger -> end.getLastPosition(ledger) > startPosition);
    }
}
