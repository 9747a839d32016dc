package com.hexmoor.server.gateway.read;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.HoldPart;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.admission.RelayViews;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.messages.ChunkTokens;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Submits the expiry of due holds as the principal system. Every gateway does so, each with its own delay, and the hold's key makes all but the
 * first harmless. An expiry is submitted only after the log's time has reached the deadline, so no gateway's clock can make one early. Nothing
 * awaits its outcome: a hold that stays open is found again.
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
    private static final int PAGE_HOLD_COUNT = 256;

    /** The expiries that may wait for the sequencer, beside which a gateway still admits its clients' operations. */
    private static final long MAX_UNPLACED_BYTES = 1 << 20;

    private final NodeRuntime runtime;
    private final SequencerClient sequencer;
    private final RelayViews relayViews;
    private final QueryService queries;
    private final CommittedHold hold = new CommittedHold();
    private final Map<Integer, Sweeper> sweepersByLedger = new HashMap<>();
    private long nextPollNanos;
    private long submittedCount;

    public HoldExpirer(NodeRuntime runtime, SequencerClient sequencer, RelayViews relayViews, QueryService queries) {
        this.runtime = runtime;
        this.sequencer = sequencer;
        this.relayViews = relayViews;
        this.queries = queries;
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
        long nowMicros = runtime.getEpochMillis() * 1000;
        for (int ledger = 0; ledger < runtime.getCluster().ledgers().size(); ledger++) {
            ClusterHealth.Ledger health = relayViews.getLedger(ledger);
            long deadlineMicros = health.load().holds().firstDeadlineMicros();
            if (deadlineMicros <= nowMicros
                    && health.available()
                    && !health.liveNodes().isEmpty()) {
                long dueMicros = nowMicros - getDelayMicros(ledger);
                if (deadlineMicros <= dueMicros) {
                    sweepersByLedger
                            .computeIfAbsent(ledger, Sweeper::new)
                            .startIfIdle(health.liveNodes(), dueMicros, nowNanos);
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

    /** Goes through one ledger's due holds a page at a time. Any failure ends the sweep, and the next one asks another replica. */
    private final class Sweeper {
        private final int ledger;
        private final Map<Long, Long> submissionNanosByPosition = new HashMap<>();
        private long nextSweepNanos;
        private int sweepCount;

        // The current sweep.
        private String nodeId = "";
        private long dueMicros;
        private long branchId;

        Sweeper(int ledger) {
            this.ledger = ledger;
        }

        void startIfIdle(List<Integer> liveNodes, long newDueMicros, long nowNanos) {
            if (nowNanos >= nextSweepNanos) {
                nextSweepNanos = Long.MAX_VALUE;
                submissionNanosByPosition.values().removeIf(nanos -> nowNanos - nanos >= RESUBMISSION_INTERVAL_NANOS);
                nodeId = runtime.getCluster()
                        .getPeer(liveNodes.get(Math.floorMod(sweepCount++, liveNodes.size())))
                        .id();
                dueMicros = newDueMicros;
                branchId = sequencer.getHistory().getCurrentBranchId();
                listPage(new HoldPart(0, Long.MIN_VALUE, 0));
            }
        }

        private void listPage(HoldPart previous) {
            queries.sendToNode(
                    ledger,
                    nodeId,
                    new Query.DueHolds(dueMicros, previous.untilMicros(), previous.holdPosition(), PAGE_HOLD_COUNT),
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
                    .sorted()
                    .toList();
            if (positions.isEmpty()) {
                continueAfter(page);
                return;
            }
            queries.sendQuery(ledger, new Query.HoldRecords(positions.getLast(), positions), createCaller(), reply -> {
                if (!(reply instanceof Reply.Records records)) {
                    endSweep();
                    return;
                }
                long deadlineMicros = page.parts().getLast().untilMicros();
                sequencer.advanceTimePast(Math.ceilDiv(deadlineMicros, 1000) - 1, refusal -> {
                    if (refusal == null) {
                        submitExpiries(records.page(), deadlineMicros);
                        continueAfter(page);
                    } else {
                        endSweep();
                    }
                });
            });
        }

        /** The log's time has reached reachedMicros. */
        private void submitExpiries(RecordPage page, long reachedMicros) {
            var records = new ByteWriter();
            var tokens = new ChunkTokens();
            for (RecordPage.Cursor record = page.openCursor(); record.readNext(); ) {
                if (hold.tryLoad(record, sequencer.getTokenTable()) && mayExpire(hold.operation, reachedMicros)) {
                    byte[] expiry = hold.encodeResolution(HoldState.EXPIRED, 0);
                    int prefixOffset = SubmitFrame.startItem(records);
                    records.writeVarint(TokenTable.SYSTEM_PRINCIPAL).writeBytes(expiry, 0, expiry.length);
                    SubmitFrame.finishItem(records, prefixOffset);
                    tokens.addOperation(branchId);
                    submissionNanosByPosition.put(hold.position, runtime.getNanoTime());
                    submittedCount++;
                }
            }
            if (!records.isEmpty()) {
                sequencer.appendChunk(tokens, records.getArray(), 0, records.getLength());
            }
        }

        /** Every ledger of a hold lists it, and the sweep of the first one expires it. */
        private boolean mayExpire(Operation due, long reachedMicros) {
            return due.holdUntilMicros <= reachedMicros
                    && due.legLedgers[0] == ledger
                    && IntStream.range(0, due.legCount)
                            .map(leg -> due.legLedgers[leg])
                            .allMatch(participant ->
                                    participant < runtime.getCluster().ledgers().size()
                                            && relayViews.getLedger(participant).available()
                                            && !sequencer.isLedgerRefused(participant));
        }

        private void continueAfter(Reply.Holds page) {
            if (page.hasMore() && sequencer.getUnplacedBytes() < MAX_UNPLACED_BYTES) {
                listPage(page.parts().getLast());
            } else {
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
