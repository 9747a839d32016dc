package com.hexmoor.server.relay.health;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.relay.peers.ReplicaPeer;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Compares the state hashes of one ledger's replicas, and tells the outvoted ones to rebuild. While a difference has no
 * majority, it sends every replica the checksums of the ledger's input, so that one with altered input can detect that.
 */
public final class DivergenceDetector {
    private static final int MAX_RECENT_HASHES = 16;

    /** A vote reads no history, so a difference gets this long for the hash of a third copy to arrive. */
    private static final long VOTE_TIMEOUT_NANOS = 10_000_000_000L;

    private static final long CHECKSUM_INTERVAL_NANOS = 2_000_000_000;

    public final InputChecksums inputChecksums;

    private final NodeRuntime runtime;
    private final List<ReplicaPeer> replicas;
    private boolean hadDifference;
    private boolean areChecksumsDue;
    private long nextComparisonNanos;
    private long nextChecksumNanos;

    /** replicas is the monitor's list. The relay has the ledger's input after servedSincePosition. */
    DivergenceDetector(NodeRuntime runtime, List<ReplicaPeer> replicas, long servedSincePosition) {
        this.runtime = runtime;
        this.replicas = replicas;
        inputChecksums = new InputChecksums(
                Math.max(servedSincePosition, runtime.getCluster().settings().get(SettingKeys.RESTORED_POSITION)));
    }

    /** A replica that is loading or unconfirmed reports no hashes, and loses the votes of its earlier state. */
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

    public void onChecksumRequest() {
        areChecksumsDue = true;
    }

    /** The relay's health updates call this often enough, so it returns no deadline. */
    void doWork(long headPosition, long nowNanos) {
        if (nowNanos >= nextComparisonNanos) {
            nextComparisonNanos = nowNanos + VOTE_TIMEOUT_NANOS;
            boolean hasDifference = ReplicaReport.hasContradiction(replicas.stream()
                    .flatMap(replica -> replica.recentHashes.stream())
                    .toList());
            areChecksumsDue |= hadDifference && hasDifference;
            hadDifference = hasDifference;
        }
        if (areChecksumsDue && nowNanos >= nextChecksumNanos) {
            areChecksumsDue = false;
            nextChecksumNanos = nowNanos + CHECKSUM_INTERVAL_NANOS;
            replicas.forEach(replica -> sendChecksums(replica, headPosition));
        }
    }

    private void sendChecksums(ReplicaPeer replica, long headPosition) {
        ByteWriter ranges = inputChecksums.encodeRanges(headPosition, replica.node.output.getMaxPayloadBytes());
        if (!ranges.isEmpty()) {
            replica.node
                    .output
                    .addSection(FeedProtocol.INPUT_CHECKSUMS, replica.ledger, ranges.getLength())
                    .writeBytes(ranges);
        }
    }

    /** If more replicas share one value at hash's position than any other value, the others rebuild. */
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
        groups.sort(Comparator.comparingInt(List::size));
        List<ReplicaPeer> largest = groups.removeLast();
        if (!groups.isEmpty() && groups.getLast().size() < largest.size()) {
            groups.stream().flatMap(List::stream).forEach(outvoted -> {
                outvoted.recentHashes.clear();
                outvoted.addSection(FeedProtocol.DIVERGED).writeVarint(hash.position());
            });
        }
    }
}
