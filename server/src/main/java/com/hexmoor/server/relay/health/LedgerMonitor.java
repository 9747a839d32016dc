package com.hexmoor.server.relay.health;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.HeapAllowance;
import com.hexmoor.server.messages.HoldStatus;
import com.hexmoor.server.messages.IdStatus;
import com.hexmoor.server.messages.RepairTimeouts;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.relay.log.BatchWindow;
import com.hexmoor.server.relay.peers.ReplicaPeer;
import com.hexmoor.server.rpc.Quorum;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Watches the replicas of one ledger through their reports. It chooses which of them publish to this relay and answer
 * its reads, and compares their state hashes. None of this affects an outcome.
 */
public final class LedgerMonitor {
    /** How much further behind than the second-fastest copy another may be, and still keep up. */
    private static final long LAG_TOLERANCE_NANOS = 100_000_000;

    /** A replica that is this much further behind than the second is catching up or has stopped, so its holds do not count. */
    private static final long MAX_HOLD_LAG_NANOS = 1_000_000_000;

    private static final long PUBLISHER_LINGER_NANOS = 1_000_000_000;
    private static final long MAX_READER_LAG_NANOS = 1_000_000_000;

    /** Two equal answers are a majority of this many. */
    private static final int MAX_READER_COUNT = 3;

    public final List<ReplicaPeer> replicas = new ArrayList<>();

    /** The relay has sliced this ledger from the batches after this position. */
    public final long servedSincePosition;

    public final DivergenceDetector divergence;

    private final NodeRuntime runtime;
    private final LastCopyDetector lastCopy;
    private final boolean isLeaf;
    private final long reportSlackNanos;
    private final long silenceTimeoutNanos;
    private final List<ReplicaPeer> live = new ArrayList<>();
    private final List<ReplicaPeer> readers = new ArrayList<>();

    /** When two voters were last live, or else when this monitor was created. */
    private long majorityNanos;

    /** Likewise for two voters that serve. */
    private long servingMajorityNanos;

    private int silentZones;

    public LedgerMonitor(NodeRuntime runtime, long servedSincePosition) {
        this.runtime = runtime;
        this.servedSincePosition = servedSincePosition;
        divergence = new DivergenceDetector(replicas);
        ClusterConfig cluster = runtime.getCluster();
        reportSlackNanos = FeedProtocol.getReportIntervalNanos(cluster) * 3 / 2;
        silenceTimeoutNanos = FeedProtocol.getSilenceTimeoutNanos(cluster);
        lastCopy = new LastCopyDetector(runtime.getNanoTime() + silenceTimeoutNanos);
        isLeaf = new RelayTree(cluster).getRoot(runtime.getSelf().zone()).index()
                != runtime.getSelf().index();
        majorityNanos = runtime.getNanoTime();
        servingMajorityNanos = majorityNanos;
    }

    /** Returns the replicas that each balance read goes to. */
    public List<ReplicaPeer> getReaders() {
        readers.removeIf(reader -> !reader.node.link.isOpen());
        return readers;
    }

    /** silentZones has a bit for each zone that is down, for which a standby may count toward the majority. */
    public void setSilentZones(int silentZones) {
        this.silentZones = silentZones;
    }

    public void removeReplica(ReplicaPeer replica) {
        replicas.remove(replica);
        readers.remove(replica);
    }

    public void onReport(ReplicaPeer replica, ReplicaReport report, BatchWindow window, long nowNanos) {
        replica.report = report;
        replica.reportNanos = nowNanos;
        replica.lagAtReportNanos = window.getLagNanos(report.executedPosition(), nowNanos);
        divergence.onHashes(replica, report.hashes());
    }

    /** Updates the lag estimates and the choice of publishers, and returns the ledger's health. */
    public ClusterHealth.Ledger update(
            BatchWindow window, boolean isRootIsolated, long nowNanos, BiConsumer<ReplicaPeer, Boolean> setPublishing) {
        divergence.doWork(nowNanos);
        live.clear();
        for (ReplicaPeer replica : replicas) {
            long silenceNanos = nowNanos - replica.reportNanos;
            if (replica.report != null && silenceNanos < silenceTimeoutNanos) {
                // Between reports, a replica is assumed to keep its pace.
                replica.lagNanos = Math.min(
                        window.getLagNanos(replica.report.executedPosition(), nowNanos),
                        replica.lagAtReportNanos + Math.max(0, silenceNanos - reportSlackNanos));
                live.add(replica);
            }
        }
        if (live.stream().filter(this::isVoter).count() >= 2) {
            majorityNanos = nowNanos;
        }
        if (live.stream().filter(this::isServingVoter).count() >= 2) {
            servingMajorityNanos = nowNanos;
        }
        live.sort(Comparator.comparingLong(replica -> replica.lagNanos));
        lastCopy.updateLastCopy(replicas, live, nowNanos);
        List<ReplicaPeer> publishers = choosePublishers(isRootIsolated);
        chooseReaders();
        for (ReplicaPeer replica : replicas) {
            long sinceNanos = isServingVoter(replica) ? servingMajorityNanos : majorityNanos;
            replica.needsRoot = isLeaf && nowNanos - sinceNanos > silenceTimeoutNanos && isVoter(replica);
            replica.neededNanos = publishers.contains(replica) ? nowNanos : replica.neededNanos;
            boolean publishes = publishers.contains(replica)
                    || (replica.publishing
                            && ((isHome(replica) && replica.lagNanos < MAX_READER_LAG_NANOS)
                                    || nowNanos - replica.neededNanos < PUBLISHER_LINGER_NANOS));
            if (publishes != replica.publishing) {
                setPublishing.accept(replica, publishes);
            }
        }
        return describeHealth();
    }

    /**
     * Prefers the replicas that this relay feeds, because any other may be ahead of a read and must then consult its history.
     * Lagging replicas get reads only if the others are too few for a quorum.
     */
    private void chooseReaders() {
        boolean hasCurrentQuorum =
                live.stream().filter(LedgerMonitor::isCurrentReader).count() >= Quorum.REQUIRED_COUNT;
        readers.clear();
        live.stream()
                .filter(replica -> !hasCurrentQuorum || isCurrentReader(replica))
                .sorted(Comparator.comparing((ReplicaPeer replica) -> !isCurrentReader(replica))
                        .thenComparing(replica -> !replica.accepted)
                        .thenComparing(replica -> !isVoter(replica)))
                .limit(MAX_READER_COUNT)
                .forEach(readers::add);
    }

    private static boolean isCurrentReader(ReplicaPeer replica) {
        return replica.lagNanos < MAX_READER_LAG_NANOS
                && (replica.accepted || Objects.requireNonNull(replica.report).serving());
    }

    /** Returns this zone's replica if it keeps up and suffices, or else the two fastest copies and all that keep up with them. */
    private List<ReplicaPeer> choosePublishers(boolean isRootIsolated) {
        for (ReplicaPeer replica : live) {
            // A verdict of other copies needs two of them, so the fastest alone is no reason to turn to them.
            long quorumLagNanos = live.get(Math.min(Quorum.REQUIRED_COUNT, live.size()) - 1).lagNanos;
            if (!isRootIsolated
                    && isHome(replica)
                    && replica.lagNanos <= quorumLagNanos + RepairTimeouts.REROUTE_LAG_NANOS) {
                return List.of(replica);
            }
        }
        if (live.size() <= Quorum.REQUIRED_COUNT) {
            return live;
        }
        long maxLagNanos = live.get(Quorum.REQUIRED_COUNT - 1).lagNanos + LAG_TOLERANCE_NANOS;
        return live.stream().filter(replica -> replica.lagNanos <= maxLagNanos).toList();
    }

    private boolean isVoter(ReplicaPeer replica) {
        return runtime.getCluster().isVoter(replica.node.config.index(), replica.ledger);
    }

    private boolean isServingVoter(ReplicaPeer replica) {
        return isVoter(replica) && replica.report != null && replica.report.serving();
    }

    private boolean isHome(ReplicaPeer replica) {
        return isVoter(replica)
                && replica.node.config.zone() == runtime.getSelf().zone();
    }

    private ClusterHealth.Ledger describeHealth() {
        int servingCount = 0;
        int saturatedCount = 0;
        long secondLagNanos = 0;
        var liveNodes = new ArrayList<Integer>();
        for (ReplicaPeer replica : live) {
            liveNodes.add(replica.node.config.index());
            saturatedCount += isVoter(replica) && replica.report != null && replica.report.saturated() ? 1 : 0;
            if (isServingVoter(replica) && ++servingCount <= 2) {
                secondLagNanos = replica.lagNanos;
            }
        }
        ReplicaPeer standby = servingCount == 1 ? findStandbyForSilentZone() : null;
        if (standby != null) {
            servingCount++;
            secondLagNanos = Math.max(secondLagNanos, standby.lagNanos);
        }
        ReplicaReport fastest = live.isEmpty() ? null : live.getFirst().report;
        long majorityLagNanos = live.isEmpty() ? 0 : Math.max(live.getFirst().lagNanos, secondLagNanos);
        ReplicaPeer allowanceSource = findAllowanceSource(majorityLagNanos + LAG_TOLERANCE_NANOS);
        boolean isAllowanceSaturated =
                allowanceSource != null && allowanceSource.report != null && allowanceSource.report.saturated();
        return new ClusterHealth.Ledger(
                servingCount >= 2,
                (int) Math.min(secondLagNanos / 1_000_000, Integer.MAX_VALUE),
                isAllowanceSaturated || saturatedCount >= 2 || (fastest != null && fastest.saturated()),
                fastest == null ? List.of() : fastest.saturatedAccounts(),
                liveNodes,
                describeLoad(majorityLagNanos + MAX_HOLD_LAG_NANOS),
                allowanceSource == null ? HeapAllowance.UNKNOWN : allowanceSource.allowance);
    }

    /** Returns the fastest standby that serves on another machine than the only serving voter, if another zone is down. */
    private @Nullable ReplicaPeer findStandbyForSilentZone() {
        NodeConfig voter =
                live.stream().filter(this::isServingVoter).findFirst().orElseThrow().node.config;
        if ((silentZones & ~(1 << voter.zone())) == 0) {
            return null;
        }
        return live.stream()
                .filter(replica -> {
                    NodeConfig node = replica.node.config;
                    return node.role() == Role.STANDBY
                            && !NodeConfig.isShadow(node.index())
                            && Objects.requireNonNull(replica.report).serving()
                            && (node.isLoopback() || !node.host().equals(voter.host()));
                })
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns the replica or standby with the smallest allowance of those with at most maxLagNanos, so that waiting work fits on each.
     * A slower copy limits no admission: it catches up from its siblings, or evicts.
     */
    private @Nullable ReplicaPeer findAllowanceSource(long maxLagNanos) {
        return live.stream()
                .filter(replica -> replica.lagNanos <= maxLagNanos)
                .min(Comparator.comparingLong(replica -> replica.allowance.byteCount()))
                .orElse(null);
    }

    /** A report describes its own position, so the holds of a copy with over maxLagNanos are not the ledger's. */
    private ClusterHealth.Load describeLoad(long maxLagNanos) {
        long backlogMillis = Integer.MAX_VALUE;
        ReplicaReport newest = null;
        IdStatus ids = IdStatus.NONE;
        HoldStatus holds = HoldStatus.NONE;
        // A rebuilt replica has its old history only in the archive, and must not slow the two that have it locally.
        int unstalledCount = 0;
        int withDigestsCount = 0;
        for (ReplicaPeer replica : live) {
            ReplicaReport report = Objects.requireNonNull(replica.report);
            // A standby hosts fewer ledgers, so its short backlog would hide that of the replicas that answer.
            if (isVoter(replica)) {
                backlogMillis = Math.min(
                        backlogMillis, Math.max(replica.lagAtReportNanos / 1_000_000, report.coldCheckDelayMillis()));
                ids = ids.mergeWith(report.ids());
                unstalledCount += report.serving() && !report.ids().isArchiveStalled() ? 1 : 0;
                withDigestsCount += report.serving() && !report.ids().lacksDigests() ? 1 : 0;
            }
            holds = replica.lagNanos <= maxLagNanos ? holds.mergeWith(report.holds()) : holds;
            if (report.accountCount() != ReplicaReport.UNKNOWN_COUNT
                    && (newest == null || report.executedPosition() > newest.executedPosition())) {
                newest = report;
            }
        }
        return live.isEmpty()
                ? ClusterHealth.Load.NONE
                : new ClusterHealth.Load(
                        (int) backlogMillis,
                        newest == null ? ReplicaReport.UNKNOWN_COUNT : newest.accountCount(),
                        newest == null ? Long.MAX_VALUE : newest.executedPosition(),
                        new IdStatus(
                                ids.coverPosition(),
                                ids.isArchiveStalled() && unstalledCount < 2,
                                ids.lacksDigests() && withDigestsCount < 2),
                        live.stream()
                                .allMatch(
                                        replica -> replica.lagNanos - replica.lagAtReportNanos > reportSlackNanos / 2),
                        holds);
    }
}
