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

/**
 * Submits the expiry of due holds as the principal system. Every gateway does so, each with its own delay, and the hold's key makes all but the
 * first harmless. It follows the sequencers' clock, and submits an expiry only after the log's time has reached the deadline, so no gateway's clock
 * can make one early or late. Nothing awaits its outcome: a hold that stays open is found again.
 */
public final class HoldExpirer {
    private static final long POLL_INTERVAL_NANOS = 20_000_000;
    private static final long SWEEP_INTERVAL_NANOS = 100_000_000;
    private static final long QUERY_TIMEOUT_NANOS = 2_000_000_000;
    private static final long RESUBMISSION_INTERVAL_NANOS = 2_000_000_000;

    /** A ledger's gateways have the delays 0 to MAX_DELAY_STEPS times this. */
    private static final long DELAY_STEP_MICROS = 200_000;

    private static final int MAX_DELAY_STEPS = 3;

    /** A page of the largest expiries fits in one chunk. */
    private static final int PAGE_PART_COUNT = 256;

    /** The expiries that may wait for the sequencer, beside which a gateway still admits its clients' operations. */
    private static final long MAX_UNPLACED_BYTES = 1 << 20;

    private record Expiry(long holdPosition, byte[] encoded) {}

    /**
     * One ledger's sweeps. The first takes each deadline once, and the second repeats those that the first has passed. Holds that stay open, for
     * example because another of their ledgers is down, therefore delay no later one.
     */
    private final class LedgerSweeps {
        private final Sweeper firstSweeper;
        private final Sweeper retrySweeper;

        LedgerSweeps(int ledger) {
            var submissionNanosByPosition = new HashMap<Long, Long>();
            firstSweeper = new Sweeper(ledger, submissionNanosByPosition);
            retrySweeper = new Sweeper(ledger, submissionNanosByPosition);
        }

        void startIdleSweeps(ClusterHealth.Ledger health, long dueMicros, long nowNanos) {
            long sweptMicros = Math.min(firstSweeper.sweptMicros, dueMicros);
            firstSweeper.startIfIdle(health.liveNodes(), sweptMicros, dueMicros, nowNanos);
            if (health.load().holds().firstDeadlineMicros() <= sweptMicros) {
                retrySweeper.startIfIdle(health.liveNodes(), 0, sweptMicros, nowNanos);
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

    /** Goes through one ledger's holds in a range of deadlines, a page at a time. Any failure ends the sweep, and the next one asks another replica. */
    private final class Sweeper {
        private final int ledger;
        private final Map<Long, Long> submissionNanosByPosition;
        /** The end of the range of the last complete sweep. */
        long sweptMicros;

        private long nextSweepNanos;
        private int sweepCount;

        // The current sweep.
        private String nodeId = "";
        private long afterMicros;
        private long dueMicros;
        private long branchId;
        /** Whether admission has deferred an expiry, so that the sweep is incomplete. */
        private boolean hasDeferredExpiry;

        Sweeper(int ledger, Map<Long, Long> submissionNanosByPosition) {
            this.ledger = ledger;
            this.submissionNanosByPosition = submissionNanosByPosition;
        }

        void startIfIdle(List<Integer> liveNodes, long newAfterMicros, long newDueMicros, long nowNanos) {
            if (nowNanos >= nextSweepNanos) {
                nextSweepNanos = Long.MAX_VALUE;
                submissionNanosByPosition.values().removeIf(nanos -> nowNanos - nanos >= RESUBMISSION_INTERVAL_NANOS);
                // liveNodes starts with the least lag. A copy that has stopped still lists holds that are long
                // resolved.
                int currentCount = Math.min(liveNodes.size(), Quorum.REQUIRED_COUNT);
                nodeId = runtime.getCluster()
                        .getPeer(liveNodes.get(Math.floorMod(sweepCount++, currentCount)))
                        .id();
                afterMicros = newAfterMicros;
                dueMicros = newDueMicros;
                hasDeferredExpiry = false;
                branchId = sequencer.getHistory().getCurrentBranchId();
                listPage(0);
            }
        }

        private void listPage(int cursor) {
            queries.sendToNode(
                    ledger,
                    nodeId,
                    new Query.DueHolds(afterMicros, dueMicros, cursor, PAGE_PART_COUNT),
                    createCaller(),
                    reply -> {
                        if (reply instanceof Reply.Holds page) {
                            readHolds(page);
                        } else {
                            endSweep();
                        }
                    });
        }

        private void readHolds(Reply.Holds page) {
            List<Long> positions = page.parts().stream()
                    .map(HoldPart::holdPosition)
                    .filter(position -> !submissionNanosByPosition.containsKey(position))
                    .distinct()
                    .sorted()
                    .toList();
            if (positions.isEmpty()) {
                continueAfter(page);
                return;
            }
            queries.sendQuery(ledger, new Query.HoldRecords(positions.getLast(), positions), createCaller(), reply -> {
                if (reply instanceof Reply.Records records) {
                    expireHolds(records.page(), () -> continueAfter(page));
                } else {
                    endSweep();
                }
            });
        }

        private void expireHolds(RecordPage page, Runnable onDone) {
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
            if (recent.isEmpty() && archived.isEmpty()) {
                onDone.run();
                return;
            }
            long pageBranchId = branchId;
            sequencer.advanceTimePast(Math.ceilDiv(deadlineMicros, 1000) - 1, false, refusal -> {
                if (refusal != null) {
                    endSweep();
                    return;
                }
                archived.forEach(expiry -> submissionNanosByPosition.put(expiry.holdPosition, runtime.getNanoTime()));
                submitExpiries(recent, pageBranchId);
                if (!archived.isEmpty()) {
                    submitIfArchiveAnswers(archived, pageBranchId);
                }
                onDone.run();
            });
        }

        /** A sequenced expiry would stay undecided, and so block reads of its accounts, until the archive can check its key. */
        private void submitIfArchiveAnswers(List<Expiry> expiries, long pageBranchId) {
            long position = expiries.getFirst().holdPosition;
            queries.sendQuery(
                    ledger, CommittedHold.createResolutionLookup(position, position), createCaller(), reply -> {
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
                    submissionNanosByPosition.remove(expiry.holdPosition);
                    hasDeferredExpiry = true;
                    continue;
                }
                submissionNanosByPosition.put(expiry.holdPosition, runtime.getNanoTime());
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
                    && due.legLedgers[0] == ledger
                    && admission.hasAvailableLedgers(due);
        }

        private void continueAfter(Reply.Holds page) {
            if (page.hasMore() && sequencer.getUnplacedBytes() < MAX_UNPLACED_BYTES) {
                listPage(Math.toIntExact(page.position()));
            } else {
                sweptMicros = page.hasMore() || hasDeferredExpiry ? sweptMicros : dueMicros;
                endSweep();
            }
        }

        private void endSweep() {
            nextSweepNanos = runtime.getNanoTime() + SWEEP_INTERVAL_NANOS;
        }

        private QueryCaller createCaller() {
            return new QueryCaller(
                    TokenTable.SYSTEM_PRINCIPAL, runtime.getNanoTime() + QUERY_TIMEOUT_NANOS, () -> false);
        }
    }
}
