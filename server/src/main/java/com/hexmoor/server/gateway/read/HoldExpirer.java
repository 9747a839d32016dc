package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.HoldPart;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.admission.AdmissionControl;
import com.hexmoor.server.gateway.admission.RelayViews;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.messages.ChunkTokens;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.rpc.Quorum;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Submits the expiry of due holds as the principal system. Every gateway does so, each with its own delay, and the hold's key makes all but the
 * first harmless. It follows the sequencers' clock, and submits an expiry only after the log's time has reached the deadline, so no gateway's clock
 * can make one early or late. Nothing awaits its outcome: a hold that stays open is found again.
 */
public final class HoldExpirer {
    private static final long POLL_INTERVAL_NANOS = 20_000_000;
    private static final long SWEEP_INTERVAL_NANOS = 100_000_000;
    private static final long QUERY_TIMEOUT_NANOS = 2_000_000_000;
    private static final long ARCHIVE_QUERY_TIMEOUT_NANOS = 30_000_000_000L;
    private static final long RESUBMISSION_INTERVAL_NANOS = 2_000_000_000;

    /** A ledger's gateways have the delays 0 to MAX_DELAY_STEPS times this. */
    private static final long DELAY_STEP_MICROS = 200_000;

    private static final int MAX_DELAY_STEPS = 3;

    /** The holds of one query for records. That many of the largest expiries fit in one chunk. */
    private static final int BATCH_HOLD_COUNT = 256;

    /** The batches of a page are read in parallel. */
    private static final int LOCAL_PAGE_PART_COUNT = 2048;

    private static final int FIRST_SWEEPER_COUNT = 3;

    /** The expiries that may wait for the sequencer, beside which a gateway still admits its clients' operations. */
    private static final long MAX_UNPLACED_BYTES = 1 << 20;

    private record Expiry(long holdPosition, byte[] encoded) {}

    /**
     * One ledger's sweeps, which keep one due hold from delaying another. The first sweepers take each deadline once, in ranges that run in parallel,
     * so many holds with one deadline delay no later one. The retry sweeper repeats the deadlines that they have passed, for holds that stay open, for
     * example because another of their ledgers is down. Only the archive sweeper waits for records that are not local.
     */
    private final class LedgerSweeps {
        final int ledger;
        final Map<Long, Long> submissionNanosByPosition = new HashMap<>();

        /** Whether a sweep has skipped a hold since the start of the archive sweeper's last one. */
        boolean hasUnreadHolds;

        private final List<Sweeper> firstSweepers = Stream.generate(() -> new Sweeper(this, false))
                .limit(FIRST_SWEEPER_COUNT)
                .toList();
        private final Sweeper retrySweeper = new Sweeper(this, false);
        private final Sweeper archiveSweeper = new Sweeper(this, true);

        /** The end of the first sweepers' latest range. */
        private long assignedMicros;

        private long nextRangeNanos;

        LedgerSweeps(int ledger) {
            this.ledger = ledger;
        }

        void startIdleSweeps(ClusterHealth.Ledger health, long dueMicros, long nowNanos) {
            List<Integer> nodes = health.liveNodes();
            assignedMicros = Math.min(assignedMicros, dueMicros);
            long sweptMicros = assignedMicros;
            boolean hasCompleteSweeper = firstSweepers.stream().anyMatch(sweeper -> sweeper.isComplete);
            for (Sweeper sweeper : firstSweepers) {
                if (!sweeper.isComplete) {
                    sweptMicros = Math.min(sweptMicros, sweeper.afterMicros);
                    // If no sweeper can take a new range, the one with the latest range extends it.
                    boolean isExtended = !hasCompleteSweeper && sweeper.dueMicros >= assignedMicros;
                    long endMicros = isExtended ? dueMicros : Math.min(sweeper.dueMicros, dueMicros);
                    if (sweeper.startIfIdle(nodes, sweeper.afterMicros, endMicros, nowNanos) && isExtended) {
                        assignedMicros = dueMicros;
                    }
                } else if (nowNanos >= nextRangeNanos
                        && sweeper.startIfIdle(nodes, assignedMicros, dueMicros, nowNanos)) {
                    assignedMicros = dueMicros;
                    nextRangeNanos = nowNanos + SWEEP_INTERVAL_NANOS;
                }
            }
            if (health.load().holds().firstDeadlineMicros() <= sweptMicros) {
                retrySweeper.startIfIdle(nodes, 0, sweptMicros, nowNanos);
            }
            if (hasUnreadHolds && archiveSweeper.startIfIdle(nodes, 0, dueMicros, nowNanos)) {
                hasUnreadHolds = false;
            }
        }
    }

    private final NodeRuntime runtime;
    private final SequencerClient sequencer;
    private final RelayViews relayViews;
    private final AdmissionControl admission;
    private final QueryService queries;
    private final Predicate<Operation> mayNeedArchive;
    private final CommittedHold hold = new CommittedHold();
    private final Operation decodedExpiry = new Operation();
    private final Map<Integer, LedgerSweeps> sweepsByLedger = new HashMap<>();
    private long nextPollNanos;
    private long submittedCount;

    public HoldExpirer(HoldRequests.Services services, RelayViews relayViews, AdmissionControl admission) {
        runtime = services.runtime();
        sequencer = services.sequencer();
        queries = services.queries();
        mayNeedArchive = services.mayNeedArchive();
        this.relayViews = relayViews;
        this.admission = admission;
        runtime.registerMetric(
                "hexmoor_gateway_hold_expiries_total",
                "Expiries of holds that the gateway has submitted",
                () -> submittedCount);
    }

    /** The relays' reports make the gateway call this at least every 100 ms, so it returns no deadline. */
    public void doWork(long nowNanos) {
        if (nowNanos < nextPollNanos || !sequencer.isAcceptingChunks()) {
            return;
        }
        nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
        long nowMicros = sequencer.estimateEpochMillis() * 1000;
        for (int ledger = 0; ledger < runtime.getCluster().ledgers().size(); ledger++) {
            ClusterHealth.Ledger health = relayViews.getLedger(ledger);
            long deadlineMicros = health.load().holds().firstDeadlineMicros();
            if (deadlineMicros <= nowMicros
                    && health.available()
                    && !health.liveNodes().isEmpty()) {
                long dueMicros = nowMicros - getDelayMicros(ledger);
                if (deadlineMicros <= dueMicros) {
                    sweepsByLedger
                            .computeIfAbsent(ledger, LedgerSweeps::new)
                            .startIdleSweeps(health, dueMicros, nowNanos);
                }
            }
        }
    }

    private long getDelayMicros(int ledger) {
        List<Integer> gateways = runtime.getCluster().findNodes(Role.GATEWAY).stream()
                .map(NodeConfig::index)
                .toList();
        int rank = Math.floorMod(gateways.indexOf(runtime.getSelf().index()) + ledger, Math.max(1, gateways.size()));
        return Math.min(rank, MAX_DELAY_STEPS) * DELAY_STEP_MICROS;
    }

    /** Goes through one ledger's holds in a range of deadlines, a page at a time. Each sweep lists them on another replica. */
    private final class Sweeper {
        private final LedgerSweeps sweeps;
        private final boolean readsArchive;

        /** Whether the last sweep has ended, and neither a failure nor admission has made it omit a hold. */
        boolean isComplete = true;

        private long nextSweepNanos;
        private int sweepCount;

        // The current sweep.
        long afterMicros;
        long dueMicros;
        private String nodeId = "";
        private long branchId;
        private boolean hasOmittedHold;
        /** The log's time has reached this deadline. */
        private long passedMicros;
        /** The cursor of the next page, or 0 after the last. */
        private int nextCursor;
        /** The listing, reads and time commands of the current page that have not ended. */
        private int pendingTaskCount;

        Sweeper(LedgerSweeps sweeps, boolean readsArchive) {
            this.sweeps = sweeps;
            this.readsArchive = readsArchive;
        }

        /** Returns whether it has started a sweep. */
        boolean startIfIdle(List<Integer> liveNodes, long newAfterMicros, long newDueMicros, long nowNanos) {
            if (nowNanos < nextSweepNanos) {
                return false;
            }
            nextSweepNanos = Long.MAX_VALUE;
            sweeps.submissionNanosByPosition
                    .values()
                    .removeIf(nanos -> nowNanos - nanos >= RESUBMISSION_INTERVAL_NANOS);
            // liveNodes starts with the least lag. A copy that has stopped still lists holds that are long
            // resolved.
            int currentCount = Math.min(liveNodes.size(), Quorum.REQUIRED_COUNT);
            nodeId = runtime.getCluster()
                    .getPeer(liveNodes.get(Math.floorMod(sweepCount++, currentCount)))
                    .id();
            afterMicros = newAfterMicros;
            dueMicros = newDueMicros;
            isComplete = false;
            hasOmittedHold = false;
            passedMicros = Long.MIN_VALUE;
            branchId = sequencer.getHistory().getCurrentBranchId();
            listPage(0);
            return true;
        }

        private void listPage(int cursor) {
            nextCursor = 0;
            pendingTaskCount++;
            queries.sendToNode(
                    sweeps.ledger,
                    nodeId,
                    new Query.DueHolds(
                            afterMicros, dueMicros, cursor, readsArchive ? BATCH_HOLD_COUNT : LOCAL_PAGE_PART_COUNT),
                    createCaller(QUERY_TIMEOUT_NANOS),
                    reply -> {
                        if (reply instanceof Reply.Holds page) {
                            nextCursor = Math.toIntExact(page.position());
                            page.parts().stream()
                                    .map(HoldPart::holdPosition)
                                    .filter(position -> !sweeps.submissionNanosByPosition.containsKey(position))
                                    .distinct()
                                    .sorted()
                                    .gather(Gatherers.windowFixed(BATCH_HOLD_COUNT))
                                    .toList()
                                    .forEach(this::readHolds);
                        } else {
                            hasOmittedHold = true;
                        }
                        finishTask();
                    });
        }

        private void readHolds(List<Long> positions) {
            pendingTaskCount++;
            var reader = new HoldRecordReader(
                    queries,
                    sweeps.ledger,
                    this::createReadCaller,
                    (_, page) -> expireHolds(page),
                    (_, _) -> hasOmittedHold = true);
            if (readsArchive) {
                reader.readAllRecords(positions, this::finishTask);
            } else {
                reader.readLocalRecords(positions, unreadPositions -> {
                    sweeps.hasUnreadHolds |= !unreadPositions.isEmpty();
                    finishTask();
                });
            }
        }

        private void expireHolds(RecordPage page) {
            var recent = new ArrayList<Expiry>();
            var archived = new ArrayList<Expiry>();
            long deadlineMicros = Long.MIN_VALUE;
            for (RecordPage.Cursor record = page.openCursor(); record.readNext(); ) {
                if (hold.tryLoad(record, sequencer.getTokenTable()) && mayExpire(hold.operation)) {
                    deadlineMicros = Math.max(deadlineMicros, hold.operation.holdUntilMicros);
                    var expiry = new Expiry(hold.position, hold.encodeResolution(HoldState.EXPIRED, 0));
                    (mayNeedArchive.test(hold.operation) ? archived : recent).add(expiry);
                }
            }
            long pageBranchId = branchId;
            runAfterDeadline(deadlineMicros, () -> {
                archived.forEach(
                        expiry -> sweeps.submissionNanosByPosition.put(expiry.holdPosition, runtime.getNanoTime()));
                submitExpiries(recent, pageBranchId);
                if (!archived.isEmpty()) {
                    submitIfArchiveAnswers(archived, pageBranchId);
                }
            });
        }

        /** Runs action once the log's time has reached deadlineMicros, unless the sequencer refuses. */
        private void runAfterDeadline(long deadlineMicros, Runnable action) {
            if (deadlineMicros <= passedMicros) {
                action.run();
                return;
            }
            pendingTaskCount++;
            sequencer.advanceTimePast(Math.ceilDiv(deadlineMicros, 1000) - 1, false, refusal -> {
                if (refusal == null) {
                    passedMicros = Math.max(passedMicros, deadlineMicros);
                    action.run();
                } else {
                    hasOmittedHold = true;
                }
                finishTask();
            });
        }

        /** A sequenced expiry would stay undecided, and so block reads of its accounts, until the archive can check its key. */
        private void submitIfArchiveAnswers(List<Expiry> expiries, long pageBranchId) {
            long position = expiries.getFirst().holdPosition;
            queries.sendQuery(
                    sweeps.ledger,
                    CommittedHold.createResolutionLookup(position, position),
                    createReadCaller(),
                    reply -> {
                        if (!(reply instanceof Reply.Failure failure) || failure.code() == ErrorCode.NOT_FOUND) {
                            submitExpiries(expiries, pageBranchId);
                        }
                    });
        }

        /** The log's time must have reached their deadlines. pageBranchId is the log's from before their holds were read. */
        private void submitExpiries(List<Expiry> expiries, long pageBranchId) {
            var records = new ByteWriter();
            var tokens = new ChunkTokens();
            for (Expiry expiry : expiries) {
                OperationCodec.decode(new ByteReader(expiry.encoded), decodedExpiry);
                if (!admission.tryAdmitExpiry(decodedExpiry)) {
                    sweeps.submissionNanosByPosition.remove(expiry.holdPosition);
                    hasOmittedHold = true;
                    continue;
                }
                sweeps.submissionNanosByPosition.put(expiry.holdPosition, runtime.getNanoTime());
                int prefixOffset = SubmitFrame.startItem(records);
                records.writeVarint(TokenTable.SYSTEM_PRINCIPAL).writeBytes(expiry.encoded, 0, expiry.encoded.length);
                if (runtime.getCluster().layout().clusterVersion() >= ClusterVersion.HOLD_CHECK) {
                    RecordPayload.appendHoldCheck(records);
                }
                SubmitFrame.finishItem(records, prefixOffset);
                tokens.addOperation(pageBranchId);
                submittedCount++;
            }
            if (!records.isEmpty()) {
                sequencer.appendChunk(tokens, records.getArray(), 0, records.getLength());
                admission.onExpiriesAppended();
            }
        }

        /** Every ledger of a hold lists it, and the sweep of the first one expires it. */
        private boolean mayExpire(Operation due) {
            return due.holdUntilMicros <= dueMicros
                    && due.legLedgers[0] == sweeps.ledger
                    && admission.hasAvailableLedgers(due);
        }

        private void finishTask() {
            if (--pendingTaskCount > 0) {
                return;
            }
            if (nextCursor != 0 && sequencer.getUnplacedBytes() < MAX_UNPLACED_BYTES) {
                listPage(nextCursor);
            } else {
                isComplete = nextCursor == 0 && !hasOmittedHold;
                nextSweepNanos = runtime.getNanoTime() + SWEEP_INTERVAL_NANOS;
            }
        }

        private QueryCaller createReadCaller() {
            return createCaller(readsArchive ? ARCHIVE_QUERY_TIMEOUT_NANOS : QUERY_TIMEOUT_NANOS);
        }

        private QueryCaller createCaller(long timeoutNanos) {
            return new QueryCaller(TokenTable.SYSTEM_PRINCIPAL, runtime.getNanoTime() + timeoutNanos, () -> false);
        }
    }
}
