package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.sequencer.SequencerClient;
import com.hexmoor.server.wire.ClusterHealth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which valid operations enter the log. An operation that waits holds no permit beyond its own memory. */
final class AdmissionControl {
    private static final long UPDATE_INTERVAL_NANOS = 5_000_000;

    /** A longer gap between updates is this gateway's own pause, which says nothing about the other nodes. */
    private static final long MAX_ELAPSED_NANOS = 150_000_000;

    private static final int MAX_EXEMPT_DELAY_MILLIS = 2000;

    /** The lag of a ledger above which its results are delayed. */
    private static final int RESULT_DELAY_LAG_MILLIS = 400;

    /** Adding the golden ratio modulo 1 spreads refusals more evenly than random numbers do. */
    private static final double TICKET_STEP = 0.6180339887498949;

    /** What admission knows about one ledger. */
    private static final class LedgerGate {
        final LoadShedder shedder;
        final Reply.Failure unavailable;
        final Reply.Failure lagging;
        final Reply.Failure saturated;
        boolean isAvailable = true;
        boolean isSaturated;
        long minLatencyNanos;
        long[] saturatedAccounts = {};

        LedgerGate(String code, LoadShedder shedder) {
            this.shedder = shedder;
            unavailable = new Reply.Failure(
                    ErrorCode.LEDGER_UNAVAILABLE, "ledger " + code + " lacks a majority of working replicas");
            lagging = createOverloaded("ledger " + code + " receives more operations than it can execute");
            saturated = createOverloaded("ledger " + code + " has too many checks that wait for undecided transfers");
        }

        boolean refusesCheck(long account) {
            return isSaturated || Arrays.binarySearch(saturatedAccounts, account) >= 0;
        }
    }

    private static final Reply.Failure NO_LEADER =
            new Reply.Failure(ErrorCode.SEQUENCER_UNAVAILABLE, "the gateway reaches no sequencer leader");
    private static final Reply.Failure LEADER_NOT_ACCEPTING =
            new Reply.Failure(ErrorCode.SEQUENCER_UNAVAILABLE, "the sequencer leader takes no work; see its status");
    private static final Reply.Failure NO_RELAY =
            new Reply.Failure(ErrorCode.LEDGER_UNAVAILABLE, "the gateway reaches no relay");
    private static final Reply.Failure SHUTTING_DOWN = createOverloaded("the gateway is shutting down");
    private static final Reply.Failure SEQUENCER_LAGGING =
            createOverloaded("the sequencer receives more operations than it can store");

    private final GatewaySettings settings;
    private final SequencerClient sequencer;
    private final RelayViews relayViews;
    private final LedgerGate[] gates;
    private final LoadShedder sequencerShedder;
    private final Reply.Failure gatewayFull;
    private final Reply.Failure connectionFull;

    private long operationsInFlight;
    private int busyConnectionCount;
    private double ticket;
    private boolean isShuttingDown;
    private boolean hasMinLatency;

    private long lastUpdateNanos;
    private long sequencerOutageNanos;
    private long relayOutageNanos;
    private long lastAppliedReportNanos;
    private Reply.@Nullable Failure sequencerRefusal;

    AdmissionControl(NodeRuntime runtime, GatewaySettings settings, SequencerClient sequencer, RelayViews relayViews) {
        this.settings = settings;
        this.sequencer = sequencer;
        this.relayViews = relayViews;
        lastUpdateNanos = runtime.getNanoTime();
        sequencerShedder = createShedder(runtime, "sequencer");
        gates = runtime.getCluster().ledgers().stream()
                .map(code -> new LedgerGate(code, createShedder(runtime, code)))
                .toArray(LedgerGate[]::new);
        long limit = settings.maxOperationsInFlight();
        gatewayFull = createOverloaded("the gateway has its limit of " + limit + " unanswered operations");
        connectionFull = createOverloaded("the connection has its limit of " + limit / 2 + " unanswered operations");
        runtime.registerMetric(
                "hexmoor_gateway_operations_in_flight",
                "Admitted operations without a result",
                () -> operationsInFlight);
    }

    /** Counts operation as in flight and returns null, or returns why it is refused. */
    Reply.@Nullable Failure admitOperation(Submission submission, Operation operation) {
        ClientConnection connection = submission.connection();
        Reply.Failure refusal = checkGateway(connection);
        if (refusal == null) {
            refusal = checkLedgers(operation);
        }
        if (refusal == null) {
            refusal = shedLoad(submission, operation);
        }
        if (refusal == null) {
            operationsInFlight++;
            busyConnectionCount += connection.operationsInFlight++ == 0 ? 1 : 0;
        }
        return refusal;
    }

    /** Returns the refusal of a ledger of accounts whose operations are being shed, or null. */
    Reply.@Nullable Failure findLaggingLedger(List<Request.AccountKey> accounts) {
        for (Request.AccountKey key : accounts) {
            LoadShedder shedder = gates[key.ledger()].shedder;
            if (shedder.getAdmittedFraction() < 1
                    && (operationsInFlight >= settings.minOperationsInFlight()
                            || shedder.getDelayMillis() >= MAX_EXEMPT_DELAY_MILLIS)) {
                return gates[key.ledger()].lagging;
            }
        }
        return null;
    }

    /** Returns whether refusal says that ledger is unavailable or overloaded. */
    boolean isLedgerRefusal(int ledger, Reply.Failure refusal) {
        return refusal.equals(gates[ledger].unavailable) || refusal.equals(gates[ledger].lagging);
    }

    boolean isSaturationRefusal(int ledger, Reply.Failure refusal) {
        return refusal.equals(gates[ledger].saturated);
    }

    /** Returns whether {@link #getMinLatencyNanos} applies, and is positive for some ledger. */
    boolean isDelayingResults() {
        return hasMinLatency && !isShuttingDown;
    }

    /**
     * Returns the least time from an operation's arrival to its result. The fastest replica answers, so a closed loop
     * would otherwise outrun the second one, whose lag is the ledger's, until its exemption from shedding ends.
     */
    long getMinLatencyNanos(int ledger) {
        return gates[ledger].minLatencyNanos;
    }

    /** Counts an admitted operation of connection as answered. */
    void releaseOperation(ClientConnection connection) {
        operationsInFlight--;
        busyConnectionCount -= --connection.operationsInFlight == 0 ? 1 : 0;
    }

    long getOperationsInFlight() {
        return operationsInFlight;
    }

    /** Returns the refusal for held operations once the sequencer's outage has outlasted an election, or null. */
    Reply.@Nullable Failure getSequencerRefusal() {
        return sequencerRefusal;
    }

    Reply.@Nullable Failure getShutdownRefusal() {
        return isShuttingDown ? SHUTTING_DOWN : null;
    }

    void refuseAllOperations() {
        isShuttingDown = true;
    }

    /** Returns one sentence for each cause for which operations are now refused. */
    List<String> describeProblems() {
        var problems = new ArrayList<String>();
        if (LEADER_NOT_ACCEPTING.equals(sequencerRefusal)) {
            problems.add(LEADER_NOT_ACCEPTING.message());
        }
        if (sequencerShedder.getAdmittedFraction() < 1 && sequencer.isAcceptingChunks()) {
            problems.add(SEQUENCER_LAGGING.message());
        }
        for (LedgerGate gate : gates) {
            if (!gate.isAvailable) {
                problems.add(gate.unavailable.message());
            } else if (gate.isSaturated || gate.saturatedAccounts.length > 0) {
                problems.add(gate.saturated.message());
            } else if (gate.shedder.getAdmittedFraction() < 1) {
                problems.add(gate.lagging.message());
            }
        }
        return problems;
    }

    boolean isRelayOutage() {
        return relayOutageNanos > settings.outageHoldNanos();
    }

    void doWork(long nowNanos) {
        long elapsedNanos = Math.min(nowNanos - lastUpdateNanos, MAX_ELAPSED_NANOS);
        if (sequencer.isAcceptingChunks()) {
            sequencerOutageNanos = 0;
            sequencerRefusal = null;
        }
        if (relayViews.getLastReportNanos() != lastAppliedReportNanos) {
            lastAppliedReportNanos = relayViews.getLastReportNanos();
            relayOutageNanos = 0;
            applyLedgerViews();
        }
        if (elapsedNanos < UPDATE_INTERVAL_NANOS) {
            return;
        }
        lastUpdateNanos = nowNanos;
        relayOutageNanos += elapsedNanos;
        if (!sequencer.isAcceptingChunks()) {
            sequencerOutageNanos += elapsedNanos;
            if (sequencerOutageNanos > settings.outageHoldNanos()) {
                sequencerRefusal = sequencer.isLeaderKnown() ? LEADER_NOT_ACCEPTING : NO_LEADER;
            }
        }
        sequencerShedder.updateDelay(sequencer.getUnplacedAgeNanos(nowNanos) / 1e6, elapsedNanos);
        for (int ledger = 0; ledger < gates.length; ledger++) {
            gates[ledger].shedder.updateDelay(relayViews.getLedger(ledger).lagMillis(), elapsedNanos);
            // A replica that falls far behind leaves its relay's feed, and then executes much more slowly.
            if (operationsInFlight > settings.graceOperations()) {
                gates[ledger].shedder.endGrace();
            }
        }
    }

    private void applyLedgerViews() {
        hasMinLatency = false;
        for (int ledger = 0; ledger < gates.length; ledger++) {
            ClusterHealth.Ledger view = relayViews.getLedger(ledger);
            LedgerGate gate = gates[ledger];
            gate.isAvailable = view.available();
            gate.isSaturated = view.saturated();
            int excessMillis = Math.min(view.lagMillis(), MAX_EXEMPT_DELAY_MILLIS) - RESULT_DELAY_LAG_MILLIS;
            gate.minLatencyNanos =
                    view.available() ? Math.max(0, excessMillis) * GatewaySettings.NANOS_PER_MILLI / 2 : 0;
            hasMinLatency |= gate.minLatencyNanos > 0;
            if (gate.saturatedAccounts.length > 0 || !view.saturatedAccounts().isEmpty()) {
                gate.saturatedAccounts = view.saturatedAccounts().stream()
                        .mapToLong(Long::longValue)
                        .sorted()
                        .toArray();
            }
        }
    }

    private Reply.@Nullable Failure checkGateway(ClientConnection connection) {
        if (isShuttingDown) {
            return SHUTTING_DOWN;
        }
        if (sequencerRefusal != null) {
            return sequencerRefusal;
        }
        if (isRelayOutage()) {
            return NO_RELAY;
        }
        if (sequencer.getUnplacedBytes() >= settings.maxUnplacedBytes()) {
            return getSequencerBacklogRefusal();
        }
        if (operationsInFlight >= settings.maxOperationsInFlight()) {
            return gatewayFull;
        }
        return connection.operationsInFlight >= settings.maxOperationsInFlight() / 2 ? connectionFull : null;
    }

    private Reply.@Nullable Failure checkLedgers(Operation operation) {
        boolean hasSaturation = false;
        for (int index = 0; index < operation.participantCount; index++) {
            LedgerGate gate = gates[operation.participants[index]];
            if (!gate.isAvailable) {
                return gate.unavailable;
            }
            hasSaturation |= gate.isSaturated || gate.saturatedAccounts.length > 0;
        }
        return hasSaturation ? checkSaturation(operation) : null;
    }

    /** Refuses only debits and conditions, the checks that wait; a credit may be what settles them. */
    private Reply.@Nullable Failure checkSaturation(Operation operation) {
        for (int leg = 0; leg < operation.legCount; leg++) {
            LedgerGate gate = gates[operation.legLedgers[leg]];
            if (operation.legAmounts[leg] < 0 && gate.refusesCheck(operation.legAccounts[leg])) {
                return gate.saturated;
            }
        }
        for (int index = 0; index < operation.conditionCount; index++) {
            LedgerGate gate = gates[operation.conditionLedgers[index]];
            if (gate.refusesCheck(operation.conditionAccounts[index])) {
                return gate.saturated;
            }
        }
        return null;
    }

    private Reply.@Nullable Failure shedLoad(Submission submission, Operation operation) {
        ticket += TICKET_STEP;
        ticket -= ticket >= 1 ? 1 : 0;
        if (isShed(sequencerShedder, submission)) {
            return getSequencerBacklogRefusal();
        }
        for (int index = 0; index < operation.participantCount; index++) {
            LedgerGate gate = gates[operation.participants[index]];
            if (isShed(gate.shedder, submission)) {
                return gate.lagging;
            }
        }
        return null;
    }

    private boolean isShed(LoadShedder shedder, Submission submission) {
        if (ticket < shedder.getAdmittedFraction()) {
            return false;
        }
        // Operations that timed out are still queued but no longer in flight, so a long delay allows no exemption.
        if (shedder.getDelayMillis() >= Math.min(submission.timeoutMillis() / 2.0, MAX_EXEMPT_DELAY_MILLIS)) {
            return true;
        }
        // A small backlog limits itself, and a connection with under half the mean share of a large one is not its
        // cause.
        return operationsInFlight >= settings.minOperationsInFlight()
                && 2L * submission.connection().operationsInFlight * busyConnectionCount >= operationsInFlight;
    }

    private Reply.Failure getSequencerBacklogRefusal() {
        return sequencerOutageNanos > 0 ? NO_LEADER : SEQUENCER_LAGGING;
    }

    private LoadShedder createShedder(NodeRuntime runtime, String stage) {
        var shedder = new LoadShedder(settings.targetDelayMillis(), settings.overloadGraceNanos());
        runtime.registerMetric(
                "hexmoor_gateway_admitted_fraction",
                "The fraction of operations that load shedding admits, by sequencer or ledger",
                shedder::getAdmittedFraction,
                "stage",
                stage);
        return shedder;
    }

    private static Reply.Failure createOverloaded(String message) {
        return new Reply.Failure(ErrorCode.OVERLOADED, message);
    }
}
