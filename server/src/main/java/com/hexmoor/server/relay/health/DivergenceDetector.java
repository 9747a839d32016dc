package com.hexmoor.server.relay.health;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.relay.peers.ReplicaPeer;
import com.hexmoor.server.schema.Diverged;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Compares the state hashes of one ledger's replicas, and tells the outvoted ones to rebuild. If a difference has no majority,
 * all of them execute again from their certified checkpoints, which corrects the diverged one.
 */
public final class DivergenceDetector {
    private static final int MAX_RECENT_HASHES = 16;
    /** A vote stops only the diverged replica, so a difference gets at least this long for a third hash to arrive. */
    private static final long MIN_VOTE_TIMEOUT_NANOS = 5_000_000_000L;
    /** The timeout doubles while a difference recurs, so that the replicas still serve most of the time. */
    private static final long MAX_VOTE_TIMEOUT_NANOS = 300_000_000_000L;

    private final List<ReplicaPeer> replicas;
    private boolean hasTiedAnswers;
    private boolean hadDifference;
    private long voteTimeoutNanos = MIN_VOTE_TIMEOUT_NANOS;
    private long nextComparisonNanos;

    /** replicas is the monitor's list. */
    DivergenceDetector(List<ReplicaPeer> replicas) {
        this.replicas = replicas;
    }

    /** A replica that is loading reports no hashes, and loses the votes of its earlier state. */
    void onHashes(ReplicaPeer replica, List<ReplicaReport.Hash> hashes) {
        if (hashes.isEmpty()) {
            replica.recentHashes.clear();
        }
        for (ReplicaReport.Hash hash : hashes) {
            if (!replica.recentHashes.contains(hash)) {
                replica.recentHashes.removeIf(hash::contradicts);
                replica.recentHashes.add(hash);
                if (replica.recentHashes.size() > MAX_RECENT_HASHES) {
                    replica.recentHashes.remove();
                }
                countVotes(hash);
            }
        }
    }

    /** Reports a read whose answers differ and have no majority. */
    public void onTiedAnswers() {
        hasTiedAnswers = true;
    }

    /** The relay's health updates call this often enough, so it returns no deadline. */
    void doWork(long nowNanos) {
        if (hasTiedAnswers && voteTimeoutNanos == MIN_VOTE_TIMEOUT_NANOS) {
            // Every replica that could decide the read has answered it.
            requestRecomputation(nowNanos);
        } else if (nowNanos >= nextComparisonNanos) {
            boolean hasDifference = hasTiedAnswers
                    || ReplicaReport.hasContradiction(replicas.stream()
                            .flatMap(replica -> replica.recentHashes.stream())
                            .toList());
            if (hasDifference && (hadDifference || hasTiedAnswers)) {
                requestRecomputation(nowNanos);
                return;
            }
            hadDifference = hasDifference;
            voteTimeoutNanos = hasDifference ? voteTimeoutNanos : MIN_VOTE_TIMEOUT_NANOS;
            nextComparisonNanos = nowNanos + voteTimeoutNanos;
        }
    }

    private void requestRecomputation(long nowNanos) {
        for (ReplicaPeer replica : replicas) {
            replica.recentHashes.clear();
            replica.addSection(FeedProtocol.RECOMPUTE);
        }
        hadDifference = false;
        hasTiedAnswers = false;
        voteTimeoutNanos = Math.min(2 * voteTimeoutNanos, MAX_VOTE_TIMEOUT_NANOS);
        nextComparisonNanos = nowNanos + voteTimeoutNanos;
    }

    /** If more nodes share one value at hash's position than any other value, the others rebuild. */
    private void countVotes(ReplicaReport.Hash hash) {
        var holdersByValue = new LinkedHashMap<Long, List<ReplicaPeer>>();
        for (ReplicaPeer replica : replicas) {
            for (ReplicaReport.Hash other : replica.recentHashes) {
                if (other.position() == hash.position() && other.scope() == hash.scope()) {
                    holdersByValue
                            .computeIfAbsent(other.value(), _ -> new ArrayList<>())
                            .add(replica);
                }
            }
        }
        var groups = new ArrayList<>(holdersByValue.values());
        groups.sort(Comparator.comparingLong(DivergenceDetector::countNodes));
        List<ReplicaPeer> largest = groups.removeLast();
        if (!groups.isEmpty() && countNodes(groups.getLast()) < countNodes(largest)) {
            groups.stream().flatMap(List::stream).forEach(outvoted -> {
                outvoted.recentHashes.clear();
                outvoted.addSection(
                        FeedProtocol.DIVERGED,
                        Diverged.newBuilder().setPosition(hash.position()).build());
            });
        }
    }

    /** A replica and its shadow count once, because one faulty machine must not make the other copies delete their files. */
    private static long countNodes(List<ReplicaPeer> group) {
        return group.stream()
                .mapToInt(replica -> NodeConfig.toNodeIndex(replica.node.config.index()))
                .distinct()
                .count();
    }
}
