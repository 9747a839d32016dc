package com.hexmoor.server.replica;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.engine.LedgerEngine;
import com.hexmoor.server.replica.recovery.DurabilityTarget;
import com.hexmoor.server.replica.recovery.GenerationCleanup;
import com.hexmoor.server.replica.recovery.HistoryPiece;
import com.hexmoor.server.replica.recovery.OutcomeRepair;
import com.hexmoor.server.replica.recovery.ReplicaDirectory;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.wire.MessageType;
import com.hexmoor.server.wire.ReplicaReport;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps one ledger's replica running on this node, and rebuilds it from its siblings if it fails a check. */
final class ReplicaHost {
    final int ledger;
    final FeedClient feed;

    private final NodeRuntime runtime;
    private final NodeServices services;
    private final GenerationCleanup cleanup;

    private final String code;
    private final ReplicaDirectory directory;
    private Replica replica;
    private DurabilityTarget durabilityTarget;
    private long rebuildCount;

    /** The position that the replica had reached when it was first fed; -1 until then. */
    private long caughtUpPosition = -1;

    ReplicaHost(NodeRuntime runtime, int ledger, NodeServices services) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.services = services;
        durabilityTarget = new DurabilityTarget(runtime);
        code = runtime.getCluster().ledgers().get(ledger);
        feed = new FeedClient(ledger, runtime.getCluster().settings().getLong("max_inbox_bytes", 32 << 20));
        directory = new ReplicaDirectory(runtime.getDisk(), code);
        cleanup = new GenerationCleanup(runtime, ledger, directory, services.peers(), services.fileQueue());
        try {
            replica = new Replica(runtime, ledger, directory, services);
        } catch (CorruptDataException cause) {
            replica = startRebuild(cause);
        }
        registerMetrics();
    }

    Replica getReplica() {
        return replica;
    }

    /** Runs action on the replica, and starts a rebuild if it finds corruption. */
    void run(Consumer<Replica> action) {
        try {
            action.accept(replica);
        } catch (CorruptDataException cause) {
            rebuild(cause);
        }
    }

    long doWork(long nowNanos, @Nullable RelayConnection preferredRelay, boolean diskLow, boolean diskFull) {
        try {
            replica.expediteSync(durabilityTarget.getPosition());
            long deadline = replica.doWork(nowNanos, diskFull);
            feed.publish(replica);
            updateCaughtUpPosition();
            cleanup.doWork(nowNanos, isDurable(), diskLow);
            return Math.min(deadline, feed.maintainSubscription(replica, preferredRelay, nowNanos));
        } catch (CorruptDataException cause) {
            rebuild(cause);
            return nowNanos;
        }
    }

    /** Handles a message of type whose ledger has been read. */
    void onMessage(Link link, int type, ByteReader message, long nowNanos) {
        run(current -> {
            switch (type) {
                case MessageType.FETCH_OUTCOMES -> current.outcomeServer.onFetchOutcomes(link, message);
                case MessageType.OUTCOMES -> current.repair.onOutcomes(message, nowNanos);
                case MessageType.FETCH_HISTORY -> current.onFetchHistory(link, message);
                case MessageType.HISTORY -> current.catchUp.onHistory(link, HistoryPiece.decode(message), nowNanos);
                case MessageType.FETCH_POSITION -> onFetchPosition(link);
                case MessageType.POSITION -> onPosition(link, message);
                case MessageType.SLICE -> current.catchUp.onSlice(link, message, nowNanos);
                case MessageType.QUERY -> current.queries.onQuery(link, message);
                default -> throw new IllegalStateException("unexpected message type=" + type);
            }
        });
    }

    private void onFetchPosition(Link link) {
        link.send(new ByteWriter()
                .writeByte(MessageType.POSITION)
                .writeVarint(ledger)
                .writeVarint(replica.getExecutedPosition())
                .writeBoolean(isReady()));
    }

    private void onPosition(Link link, ByteReader message) {
        replica.catchUp.onPosition(link, message.readVarint());
        if (message.readBoolean()) {
            cleanup.onSiblingReady(link.getPeer());
        }
    }

    void onLogEnd(int sequencer, long requestNanos, long endPosition) {
        durabilityTarget.onLogEnd(sequencer, requestNanos, endPosition);
    }

    /** Returns whether the disk holds everything that an earlier run of this node may have reported durable. */
    boolean isDurable() {
        return replica.getDurablePosition() >= durabilityTarget.getPosition();
    }

    ReplicaReport createReport(boolean hasDiskSpace) {
        return replica.createReport(hasDiskSpace && isDurable());
    }

    boolean isReady() {
        return isDurable()
                && feed.isFed()
                && caughtUpPosition >= 0
                && replica.getExecutedPosition() >= caughtUpPosition;
    }

    NodeStatus.Replica getStatus() {
        LedgerEngine engine = replica.engine;
        return new NodeStatus.Replica(
                code, engine.getDecidedPosition(), engine.getStateHash(), engine.getUndecidedCount());
    }

    void addProblems(List<String> problems, long nowNanos) {
        String catchUpProblem = replica.catchUp.getProblem();
        var oldest = replica.engine.getOldestUndecided();
        if (replica.isRecovering()) {
            problems.add(code + " is replaying its history, at position " + replica.getExecutedPosition());
        } else if (catchUpProblem != null) {
            problems.add(code + " cannot catch up: " + catchUpProblem);
        } else if (durabilityTarget.getPosition() == DurabilityTarget.UNKNOWN) {
            problems.add(code + " waits for two sequencers to report the end of the log");
        } else if (!isReady()) {
            problems.add(code + " is catching up, at position " + replica.getExecutedPosition());
        } else if (oldest != null && nowNanos > oldest.repairNanos + OutcomeRepair.DELAY_NANOS) {
            List<String> ledgers = IntStream.range(0, oldest.getParticipantCount())
                    .map(oldest::getParticipant)
                    .filter(participant -> participant != ledger)
                    .mapToObj(runtime.getCluster().ledgers()::get)
                    .toList();
            problems.add("%s has %d undecided operations; the oldest, at position %d, waits for one of %s"
                    .formatted(code, replica.engine.getUndecidedCount(), oldest.position, ledgers));
        }
    }

    private void updateCaughtUpPosition() {
        if (!feed.isFed()) {
            caughtUpPosition = -1;
        } else if (caughtUpPosition < 0) {
            caughtUpPosition = replica.inbox.getCursor().position();
        }
    }

    private void rebuild(CorruptDataException cause) {
        replica.close();
        feed.reset();
        caughtUpPosition = -1;
        durabilityTarget = new DurabilityTarget(runtime);
        replica = startRebuild(cause);
    }

    private Replica startRebuild(CorruptDataException cause) {
        runtime.log(Level.ERROR, "replica_rebuilding", "ledger", code, "cause", String.valueOf(cause.getMessage()));
        rebuildCount++;
        directory.startGeneration();
        return new Replica(runtime, ledger, directory, services);
    }

    private void registerMetrics() {
        register("executed_position", "The last position executed.", () -> replica.getExecutedPosition());
        register("decided_position", "The position through which all is decided.", () -> replica.getDecidedPosition());
        register(
                "durable_position",
                "The position through which the history is durable.",
                () -> replica.getDurablePosition());
        register("decided_total", "Operations decided.", () -> replica.engine.getDecidedCount());
        register(
                "waiting_transfers",
                "Executed operations that are undecided.",
                () -> replica.engine.getUndecidedCount());
        register(
                "deferred_reads_total",
                "Queue entries published in chains.",
                () -> replica.engine.getPublishedEntryCount());
        register(
                "repair_rounds_total", "Rounds of direct requests for outcomes.", () -> replica.repair.getRoundCount());
        register("checkpoints_total", "Checkpoints completed.", () -> replica.checkpointer.getCompletedCount());
        register(
                "scrubs_total",
                "Complete verifications of the history.",
                () -> replica.scrubber.getCompletedPassCount());
        register("rebuilds_total", "Rebuilds after a failed integrity check.", () -> rebuildCount);
        register(
                "id_filter_bytes",
                "The heap that the id filter uses; it grows up to a budget.",
                () -> replica.idIndex.getStatistics().filterBytes());
        register(
                "id_run_reads_total",
                "Disk reads of the id index, for old duplicates and for the filter's false positives.",
                () -> replica.idIndex.getStatistics().runReadCount());
        register("inbox_bytes", "Received input that is not yet executed.", () -> replica.inbox.getByteCount());
        register(
                "history_bytes",
                "The size of the history.",
                () -> replica.getHistory().getByteCount());
    }

    private void register(String name, String help, DoubleSupplier value) {
        runtime.registerMetric("hexmoor_replica_" + name, help, value, "ledger", code);
    }
}
