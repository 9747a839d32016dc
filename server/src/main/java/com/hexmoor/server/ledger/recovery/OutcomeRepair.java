package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.messages.OutcomeRequests;
import com.hexmoor.server.messages.RepairTimeouts;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.scheduling.Decision;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/**
 * The state machine that finishes every operation whose reads a relay did not deliver, after a restart or a lost link,
 * so relays may forget anything. Each round that leaves the oldest operation undecided advances its {@link Stage}, and
 * a new oldest operation starts from the first.
 */
public final class OutcomeRepair {
    /** How long an operation from a relay's feed waits for the relay. */
    public static final long DELAY_NANOS = RepairTimeouts.SIBLING_FETCH_NANOS;

    private enum Stage {
        AWAITING_RELAY,
        /** A sibling that is ahead has every outcome, so the many participants are asked only if that fails. */
        ASKING_SIBLINGS,
        /**
         * Also publishes the reads again. Direct requests settle a contended queue only a few entries a round. A relay
         * settles it in one, but may have dropped those reads.
         */
        ASKING_PARTICIPANTS,
        /**
         * A ledger seems to be down. A round asks only about the oldest operations, the recent ones and a rotating part
         * of the others; see journal/stalled-ledgers.md.
         */
        ROTATING
    }

    private static final long MIN_INTERVAL_NANOS = 10_000_000;
    private static final long MAX_INTERVAL_NANOS = 500_000_000;

    // Slow replies show that this node or its peers are congested, which is also when most operations are overdue. More
    // rounds would then starve the feeds that finish them; see journal/admission-control.md.
    private static final int BACKOFF_LATENCY_FACTOR = 3;
    private static final long MAX_BACKOFF_NANOS = 3_000_000_000L;
    /** A small round adds little load, so one slow peer does not delay it. */
    private static final long MAX_BACKOFF_NANOS_PER_OPERATION = 500_000;

    private static final int OLDEST_COUNT = 128;
    private static final long RECENT_NANOS = 5_000_000_000L;
    /** Coprime to every count of replicas, so that the two rotations reach each replica for each operation. */
    private static final int ROTATION_ROUNDS = 11;

    /** A participant whose reads are known may still learn the outcome first. Coprime to the other rotations. */
    private static final int ALL_PARTICIPANTS_ROUNDS = 13;

    /**
     * For this long after one sibling's reply has decided OLDEST_COUNT operations, which shows that it is far ahead, no participant is asked.
     * A participant reads one block for each position, which made further copies fall behind; see journal/national-scale.md.
     */
    private static final long SIBLING_PREFERENCE_NANOS = 3_000_000_000L;

    private final NodeRuntime runtime;
    private final int ledger;
    private final LedgerEngine engine;
    private final ReplicaClient replicas;
    private final FetchedVerdicts verdicts;
    private final RepairSources sources = new RepairSources();

    private Stage stage = Stage.AWAITING_RELAY;
    private long oldestPosition;
    private long oldestSinceNanos;
    /** When the first round for the oldest operation was sent. */
    private long firstRoundNanos;

    private boolean repairedOldest;
    private long intervalNanos;
    private long nextRoundNanos;
    private long lastRoundNanos;

    /**
     * A reply that decides an operation may settle its dependents' checks, so further requests follow at this doubling interval.
     * The rounds alone are too rare for that while the oldest operation waits for a lost ledger.
     */
    private long followUpIntervalNanos = MAX_INTERVAL_NANOS;

    /** The send time of the last round that asked only siblings. */
    private long siblingRoundNanos;

    private long siblingPreferenceEndNanos;
    private long backoffEndNanos;
    private long roundCount;
    private long loggedDisputePosition;
    private boolean isRepublicationDue;
    /** The executed position at the last restart of the publication. */
    private long republishedPosition;

    public OutcomeRepair(NodeRuntime runtime, int ledger, LedgerEngine engine, PeerLinks peers) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.engine = engine;
        replicas = new ReplicaClient(runtime, peers, OutcomeServer.getMaxQueuedBytes(runtime));
        verdicts = new FetchedVerdicts(
                engine,
                runtime.getMemoryBytes()
                        / 64
                        / Math.max(1, runtime.getSelf().ledgers().size()),
                this::logDispute);
    }

    public long getRoundCount() {
        return roundCount;
    }

    /**
     * Returns whether a relay whose window starts after windowStart needs the reads of all undecided operations again.
     * It also does once a round was needed for an operation that it no longer has and that was published only in the
     * short form: siblings may repair each such operation in one round, but every one of them would stall its chain.
     */
    public boolean needsRepublication(long windowStart) {
        return isRepublicationDue
                || (stage != Stage.AWAITING_RELAY
                        && oldestPosition > republishedPosition
                        && oldestPosition <= windowStart);
    }

    public void onRepublished() {
        isRepublicationDue = false;
        republishedPosition = engine.getCursor().position();
    }

    public long doWork(long nowNanos) {
        if (engine.getResidentCount() == 0) {
            stage = Stage.AWAITING_RELAY;
            verdicts.clearVotes();
            return Long.MAX_VALUE;
        }
        long repairNanos = engine.getOldestRepairNanos();
        if (engine.getOldestResidentPosition() != oldestPosition) {
            awaitRelay(repairNanos, nowNanos);
        }
        repairedOldest = false;
        if (nowNanos >= getDueNanos(repairNanos)) {
            startRound(nowNanos);
        } else if (nowNanos >= getFollowUpNanos()) {
            sendRound(nowNanos);
        }
        return Math.min(getDueNanos(repairNanos), getFollowUpNanos());
    }

    public void onOutcomes(int node, ByteReader message, long nowNanos) {
        long sendNanos = message.readVarint();
        long latencyNanos = nowNanos - sendNanos;
        sources.onReply(node, sendNanos);
        long decidedBefore = engine.getDecidedPosition();
        long undecidedBefore = engine.getUndecidedCount();
        verdicts.applyReply(node, message);
        if (engine.getUndecidedCount() < undecidedBefore) {
            followUpIntervalNanos = getMinInterval();
            if ((sendNanos == siblingRoundNanos || stage == Stage.ASKING_SIBLINGS)
                    && undecidedBefore - engine.getUndecidedCount() >= OLDEST_COUNT) {
                siblingPreferenceEndNanos = nowNanos + SIBLING_PREFERENCE_NANOS;
            }
        }
        repairedOldest |= engine.getDecidedPosition() > decidedBefore;
        long maxBackoffNanos = Math.min(MAX_BACKOFF_NANOS, engine.getResidentCount() * MAX_BACKOFF_NANOS_PER_OPERATION);
        backoffEndNanos =
                Math.max(backoffEndNanos, nowNanos + Math.min(BACKOFF_LATENCY_FACTOR * latencyNanos, maxBackoffNanos));
    }

    private void logDispute(long position) {
        if (position > loggedDisputePosition) {
            loggedDisputePosition = position;
            runtime.log(
                    Level.ERROR,
                    "fetched_reads_differ",
                    "ledger",
                    runtime.getCluster().ledgers().get(ledger),
                    "position",
                    position);
        }
    }

    private void awaitRelay(long repairNanos, long nowNanos) {
        stage = Stage.AWAITING_RELAY;
        oldestPosition = engine.getOldestResidentPosition();
        oldestSinceNanos = nowNanos;
        intervalNanos = 0;
        followUpIntervalNanos = MAX_INTERVAL_NANOS;
        // While the relay makes progress, however late, a second exchange would only add to the load.
        boolean followsRelay = repairNanos > 0 && !repairedOldest;
        nextRoundNanos =
                Math.max(followsRelay ? nowNanos + DELAY_NANOS / 2 : repairNanos, lastRoundNanos + getMinInterval());
    }

    private void startRound(long nowNanos) {
        boolean isOutage = oldestSinceNanos + RECENT_NANOS < nowNanos && engine.getResidentCount() > OLDEST_COUNT;
        firstRoundNanos = stage == Stage.AWAITING_RELAY ? nowNanos : firstRoundNanos;
        boolean awaitsSiblings = nowNanos < siblingPreferenceEndNanos;
        stage = switch (stage) {
            case AWAITING_RELAY -> Stage.ASKING_SIBLINGS;
            case ASKING_SIBLINGS -> awaitsSiblings ? stage : isOutage ? Stage.ROTATING : Stage.ASKING_PARTICIPANTS;
            case ASKING_PARTICIPANTS, ROTATING -> isOutage ? Stage.ROTATING : Stage.ASKING_PARTICIPANTS;
        };
        intervalNanos = Math.max(getMinInterval(), Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS));
        nextRoundNanos = nowNanos + intervalNanos;
        sendRound(nowNanos);
        isRepublicationDue |=
                stage == Stage.ASKING_PARTICIPANTS || (stage == Stage.ROTATING && roundCount % ROTATION_ROUNDS == 0);
    }

    private void sendRound(long nowNanos) {
        followUpIntervalNanos = Math.min(2 * followUpIntervalNanos, MAX_INTERVAL_NANOS);
        lastRoundNanos = nowNanos;
        siblingRoundNanos = stage == Stage.ASKING_SIBLINGS ? nowNanos : siblingRoundNanos;
        verdicts.startRound();
        requestOutcomes(nowNanos);
    }

    private long getFollowUpNanos() {
        return followUpIntervalNanos >= MAX_INTERVAL_NANOS
                ? Long.MAX_VALUE
                : Math.max(lastRoundNanos + followUpIntervalNanos, backoffEndNanos);
    }

    private long getDueNanos(long repairNanos) {
        return Math.max(Math.max(nextRoundNanos, backoffEndNanos), repairNanos);
    }

    /** A round costs time in proportion to its size, here and on every replica asked; this keeps that share small. */
    private long getMinInterval() {
        return Math.max(MIN_INTERVAL_NANOS, engine.getResidentCount() * 20_000L);
    }

    private void requestOutcomes(long nowNanos) {
        var positionsByLedger = new TreeMap<Integer, LongArrayList>();
        int rank = 0;
        for (Decision decision = engine.getOldestUndecided();
                decision != null && decision.repairNanos <= nowNanos;
                decision = engine.getNextUndecided(decision)) {
            if (stage == Stage.ROTATING
                    && !isAllParticipantsRound()
                    && rank++ >= OLDEST_COUNT
                    && decision.repairNanos + RECENT_NANOS < nowNanos
                    && (decision.position + roundCount) % ROTATION_ROUNDS != 0) {
                continue;
            }
            boolean asksParticipants =
                    stage != Stage.ASKING_SIBLINGS && decision.repairNanos + RepairTimeouts.WIDEN_NANOS <= nowNanos;
            int askedParticipants = asksParticipants ? selectParticipants(decision) : 0;
            for (int index = 0; index < decision.getParticipantCount(); index++) {
                int participant = decision.getParticipant(index);
                if (participant == ledger || (askedParticipants >>> index & 1) != 0) {
                    positionsByLedger
                            .computeIfAbsent(participant, _ -> new LongArrayList())
                            .addLong(decision.position);
                }
            }
        }
        roundCount += positionsByLedger.isEmpty() ? 0 : 1;
        positionsByLedger.forEach((target, positions) -> sendRequests(target, positions, nowNanos));
    }

    /** Returns a bit for the index of each participant to ask: those that have sent no read, or else all. */
    private int selectParticipants(Decision decision) {
        int silentParticipants = 0;
        for (int index = 0; index < decision.getParticipantCount(); index++) {
            // The rank of a participant's id check is its index.
            silentParticipants |= decision.lacksRead(index) ? 1 << index : 0;
        }
        return silentParticipants == 0 || isAllParticipantsRound() ? -1 : silentParticipants;
    }

    /** Such a round omits no overdue operation, because the periods of the two rotations would multiply. */
    private boolean isAllParticipantsRound() {
        return (roundCount + ledger) % ALL_PARTICIPANTS_ROUNDS == 0;
    }

    /** Sends FETCH_OUTCOMES for the ascending positions to copies of targetLedger. A small backlog is cheap, so it asks them all. */
    private void sendRequests(int targetLedger, LongArrayList positions, long nowNanos) {
        var copies = new ArrayList<>(
                stage == Stage.ASKING_SIBLINGS
                        ? replicas.listReplicas(targetLedger)
                        : replicas.listComputations(targetLedger));
        if (targetLedger != ledger && runtime.getSelf().ledgers().contains(targetLedger)) {
            copies.add(runtime.getSelf().index());
        }
        List<ByteWriter> requests =
                OutcomeRequests.encodeMessages(targetLedger, ledger, nowNanos, positions, runtime.getMaxMessageBytes());
        if (engine.getResidentCount() <= OLDEST_COUNT) {
            requests.forEach(request -> replicas.sendToAll(copies, request));
            return;
        }
        boolean asksAll = stage != Stage.AWAITING_RELAY && nowNanos - firstRoundNanos >= RepairTimeouts.WIDEN_NANOS;
        sources.sendRound(
                asksAll
                        ? copies
                        : copies.stream()
                                .filter(peer -> !NodeConfig.isShadow(peer))
                                .toList(),
                asksAll,
                nowNanos,
                peer -> requests.stream().allMatch(request -> replicas.trySend(peer, request)));
    }
}
