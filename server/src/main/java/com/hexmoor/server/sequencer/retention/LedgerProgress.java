package com.hexmoor.server.sequencer.retention;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The durable positions that one ledger's replicas last reported. A rebuilt replica reports a lower position. */
final class LedgerProgress {
    /** The target of a move is current if it reaches its goal in this time; replicas report about once a second. */
    private static final long MAX_TARGET_LAG_NANOS = 3_000_000_000L;

    private static final long NO_GOAL = 0;

    /** The log has dropped records through this position that the slowest replica may not have. */
    long unprotectedPosition;

    private final int ledger;
    private final Map<Integer, Long> positionsByNode = new TreeMap<>();
    private List<NodeConfig> replicas = List.of();
    private long layoutVersion;
    private Layout.@Nullable Move move;
    private long moveVersion;
    private boolean isTargetBackfilling;
    private boolean hasTargetReportedSinceGoal;
    private long goalPosition;
    private long goalNanos;
    private long majorityPosition;
    private long slowestPosition;
    private long fastestPosition;

    LedgerProgress(int ledger) {
        this.ledger = ledger;
    }

    long getMajorityPosition() {
        return majorityPosition;
    }

    long getSlowestPosition() {
        return slowestPosition;
    }

    long getFastestPosition() {
        return fastestPosition;
    }

    void setCluster(ClusterConfig cluster) {
        replicas = cluster.findReplicas(ledger);
        positionsByNode
                .keySet()
                .retainAll(replicas.stream().map(NodeConfig::index).toList());
        Layout.Move current = cluster.layout().findMove(ledger).orElse(null);
        // In skipped versions, the target may have lost and regained its replica.
        if (current != null && (!current.equals(move) || cluster.layout().version() > layoutVersion + 1)) {
            moveVersion = cluster.layout().version();
            goalPosition = NO_GOAL;
            positionsByNode.remove(current.target());
        }
        move = current;
        layoutVersion = cluster.layout().version();
        updatePositions();
    }

    /** nodeLayoutVersion tells a target's report from one about a replica that it hosted earlier. */
    void addReport(int node, long nodeLayoutVersion, long position) {
        boolean isOutdated = move != null && node == move.target() && nodeLayoutVersion < moveVersion;
        if (!isOutdated && replicas.stream().anyMatch(replica -> replica.index() == node)) {
            positionsByNode.put(node, position);
            hasTargetReportedSinceGoal |= move != null && node == move.target();
            isTargetBackfilling &= move != null && node != move.target();
            updatePositions();
        }
    }

    /** Notes that node, as of its last report, is not ready: it lacks archived files, a feed, disk space or heap. */
    void setBackfilling(int node) {
        isTargetBackfilling |= move != null && node == move.target();
    }

    /**
     * Returns whether the move's source may retire. The first goal, lastPosition, covers every record that a sequencer
     * can have dropped without the target's report. Later goals show that the target keeps up with its siblings.
     * Each goal needs a new report, because the target may have stopped since its last one.
     */
    boolean checkMoveCompleted(long lastPosition, long nowNanos) {
        if (move == null
                || !hasTargetReportedSinceGoal
                || isTargetBackfilling
                || getPosition(move.target()) < goalPosition) {
            return false;
        }
        if (goalPosition != NO_GOAL && nowNanos - goalNanos < MAX_TARGET_LAG_NANOS) {
            return true;
        }
        goalPosition = goalPosition == NO_GOAL
                ? Math.max(1, lastPosition)
                : Math.max(goalPosition, Math.min(lastPosition, fastestPosition));
        goalNanos = nowNanos;
        hasTargetReportedSinceGoal = false;
        return false;
    }

    void addMoveProgress(List<String> problems, Layout layout) {
        if (move != null) {
            problems.add("%s is moving from %s to %s, which is durable through position %d of %d."
                    .formatted(
                            layout.ledgers().get(ledger),
                            layout.nodes().get(move.source()).id(),
                            layout.nodes().get(move.target()).id(),
                            getPosition(move.target()),
                            fastestPosition));
        }
    }

    private long getPosition(int node) {
        return positionsByNode.getOrDefault(node, 0L);
    }

    /** A zone whose replica is moving counts with the lower of its two positions, since either replica may remain. */
    private void updatePositions() {
        long[] zonePositions = new long[ClusterConfig.ZONE_COUNT];
        Arrays.setAll(
                zonePositions,
                zone -> replicas.stream()
                        .filter(node -> node.getReplicaSlot() == zone)
                        .mapToLong(node -> getPosition(node.index()))
                        .min()
                        .orElse(0));
        Arrays.sort(zonePositions);
        majorityPosition = zonePositions[1];
        slowestPosition = replicas.stream()
                .mapToLong(node -> getPosition(node.index()))
                .min()
                .orElse(0);
        fastestPosition = replicas.stream()
                .mapToLong(node -> getPosition(node.index()))
                .max()
                .orElse(0);
    }
}
