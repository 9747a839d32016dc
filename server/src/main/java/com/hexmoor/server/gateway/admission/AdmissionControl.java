package com.hexmoor.server.gateway.admission;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.PrincipalUsage;
import com.hexmoor.server.gateway.connection.RefusalFences;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.rpc.FairBudget;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.PendingSums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides whether a valid operation enters the log now, and otherwise names the cause. */
public final class AdmissionControl {
    private static final long UPDATE_INTERVAL_NANOS = 2_000_000;

    /** A longer gap between updates is this gateway's own pause, which says nothing about the other nodes. */
    private static final long MAX_ELAPSED_NANOS = 150_000_000;

    /** Outlasts the charges of the operations that a stalled ledger holds. */
    private static final long STALL_ALLOWANCE_NANOS = 600_000_000;

    private final NodeRuntime runtime;
    private final GatewaySettings settings;
    private final SequencerClient sequencer;
    private final RelayViews relayViews;
    private final AdmissionWindow window;
    private final SecondReplicaLimit secondReplica;
    /** Ledgers share their node's heap, so one count covers the openings of all of them. */
    private final UnreportedUsage openings;

    private final OpeningShares openingShares;

    private final RefusalCause noLeader;
    private final RefusalCause leaderNotAccepting;
    private final RefusalCause noRelay;
    private final RefusalCause shuttingDown;
    private final RefusalCause sequencerBacklogged;
    private final RefusalCause gatewayFull;
    private final RefusalCause principalFull;

    private LedgerAdmission[] gates = {};
    private HeapAllowancePools allowancePools;
    private AccountQuotas quotas = AccountQuotas.NONE;
    /** Null if one of its inputs has changed since it was last needed. */
    private @Nullable OpeningLimits openingLimits;

    private int gatewayCount;
    private long operationsInFlight;
    private boolean isShuttingDown;
    private long lastUpdateNanos;
    private long serviceNanos;
    private long sequencerOutageNanos;
    private long relayOutageNanos;
    private long lastAppliedReportNanos;
    private long stallEndNanos;
    private boolean isSequencerSlow;
    private @Nullable RefusalCause sequencerRefusal;

    public AdmissionControl(
            NodeRuntime runtime,
            GatewaySettings settings,
            SequencerClient sequencer,
            RelayViews relayViews,
            AdmissionWindow window) {
        this.runtime = runtime;
        this.settings = settings;
        this.sequencer = sequencer;
        this.relayViews = relayViews;
        this.window = window;
        secondReplica = new SecondReplicaLimit(settings);
        openings = new UnreportedUsage(sequencer);
        openingShares = new OpeningShares(runtime);
        lastUpdateNanos = runtime.getNanoTime();
        long limit = settings.maxOperationsInFlight();
        noLeader = createCause("no_leader", ErrorCode.SEQUENCER_UNAVAILABLE, "the gateway reaches no sequencer leader");
        leaderNotAccepting = createCause(
                "leader_not_accepting",
                ErrorCode.SEQUENCER_UNAVAILABLE,
                "the sequencer leader takes no work; see its status");
        noRelay = createCause("no_relay", ErrorCode.LEDGER_UNAVAILABLE, "the gateway reaches no relay");
        shuttingDown = createCause("shutdown", ErrorCode.OVERLOADED, Reply.Failure.SHUTTING_DOWN.message());
        sequencerBacklogged = createCause(
                        "sequencer_backlog",
                        ErrorCode.OVERLOADED,
                        "the sequencer receives more operations than it can store")
                .allowWaiting();
        gatewayFull = createCause(
                "gateway_memory",
                ErrorCode.OVERLOADED,
                "the gateway has its limit of " + limit + " unanswered operations");
        principalFull = createCause(
                "principal_memory",
                ErrorCode.OVERLOADED,
                "the principal has its share of the gateway's " + limit + " unanswered operations");
        runtime.registerMetric(
                "hexmoor_gateway_operations_in_flight",
                "Admitted operations without a result",
                () -> operationsInFlight);
        onClusterChanged();
    }

    public void onClusterChanged() {
        gatewayCount = runtime.getCluster().findNodes(Role.GATEWAY).size();
        openingLimits = null;
        int previousCount = gates.length;
        gates = Arrays.copyOf(gates, runtime.getCluster().ledgers().size());
        for (int ledger = previousCount; ledger < gates.length; ledger++) {
            var gate = new LedgerAdmission(runtime, ledger, sequencer);
            gate.costLimit = window.computeLimit(0);
            gates[ledger] = gate;
            runtime.registerMetric(
                    "hexmoor_gateway_backlog_seconds",
                    "The queueing delay of a ledger's fastest replica and its relay",
                    () -> gate.load.backlogMillis() / 1e3,
                    "ledger",
                    runtime.getCluster().ledgers().get(ledger));
            runtime.registerMetric(
                    "hexmoor_gateway_lag_seconds",
                    "The lag of a ledger's second replica and its relay",
                    () -> gate.lagMillis / 1e3,
                    "ledger",
                    runtime.getCluster().ledgers().get(ledger));
        }
        allowancePools = new HeapAllowancePools(runtime.getCluster(), gates);
    }

    /** Returns why operation cannot be admitted now, or null. isCleared says that a probe found that it would not wait. */
    public @Nullable RefusalCause checkOperation(ClientConnection connection, Operation operation, boolean isCleared) {
        RefusalCause cause = isShuttingDown ? shuttingDown : checkAvailability(operation);
        // A resolution has no order among the connection's operations, so a refused hold does not fence it.
        if (cause == null && connection.fences != null && !operation.resolvesHold()) {
            cause = checkFences(connection.fences, operation);
        }
        if (cause == null) {
            cause = checkMemory(connection.getUsage());
        }
        if (cause == null && operation.getHoldEffect() == HoldEffect.RESERVE) {
            cause = checkHoldCapacity(connection, operation);
        }
        if (cause == null && exceedsOpeningShare(connection.getToken(), operation)) {
            cause = gates[operation.ledger].openingShareFull;
        }
        return cause != null ? cause : checkLoad(connection.getUsage(), operation, isCleared);
    }

    /** Returns the cause for which operation is refused unless a probe clears it, or null if no probe is needed or possible. */
    public @Nullable RefusalCause findProbeCause(Operation operation) {
        return canProbe(operation) ? checkSaturation(operation) : null;
    }

    /** Returns whether operation lacks heap allowance although the sequencer and its ledgers keep up, which is no overload. */
    public boolean lacksOnlyAllowance(Operation operation) {
        for (int index = 0; index < operation.participantCount; index++) {
            if (gates[operation.participants[index]].backlogMillis > settings.targetDelayMillis()) {
                return false;
            }
        }
        return !isSequencerSlow && checkHeapAllowances(operation) != null;
    }

    /** Returns the cause to report for an operation that cannot wait any longer for cause to end. */
    public RefusalCause explainWait(RefusalCause cause) {
        return sequencerOutageNanos > 0 ? getSequencerOutageCause() : cause;
    }

    /** Counts an operation that has passed {@link #checkOperation} as in flight. */
    public void admitOperation(AdmittedOperations submission, Operation operation, int encodedBytes) {
        changeOperationsInFlight(submission.connection(), 1);
        window.addOperation(submission.charge(), AdmissionWindow.computeCost(operation, encodedBytes));
        if (operation.getHoldEffect() == HoldEffect.RESERVE) {
            for (int leg = 0; leg < operation.legCount; leg++) {
                gates[operation.legLedgers[leg]].unreportedHoldParts.addUnits(1);
            }
        }
        if (operation.opensAccount()) {
            openings.addUnits(1);
            if (submission.hasCountedOpenings()) {
                openingShares.addOpenings(submission.connection().getToken(), 1);
            }
        } else if (operation.participantCount > 1 || gates[operation.participants[0]].mayHaveUndecided()) {
            chargeHeap(operation);
        }
    }

    /** Notes that every operation admitted so far has been passed to the sequencer client, and returns that chunk's heap charges. */
    public List<UnreportedUsage.ChunkUnits> onChunkAppended() {
        long nowNanos = runtime.getNanoTime();
        openings.onChunkAppended(nowNanos);
        var heapCharges = new ArrayList<UnreportedUsage.ChunkUnits>();
        for (LedgerAdmission gate : gates) {
            gate.unreportedHoldParts.onChunkAppended(nowNanos);
            UnreportedUsage.ChunkUnits charge = gate.unreportedBytes.onChunkAppended(nowNanos);
            if (charge != null) {
                heapCharges.add(charge);
            }
        }
        return heapCharges;
    }

    /** Returns whether each ledger of operation executes its input. */
    public boolean hasAvailableLedgers(Operation operation) {
        for (int index = 0; index < operation.participantCount; index++) {
            int ledger = operation.participants[index];
            if (ledger >= gates.length || !gates[ledger].isAvailable || sequencer.isLedgerRefused(ledger)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Charges the heap allowances for a hold's expiry, or returns false if it must wait for the next report. Whatever enters the log and can wait
     * for another ledger is charged, by this method or by {@link #admitOperation}.
     */
    public boolean tryAdmitExpiry(Operation expiry) {
        if (!hasAvailableLedgers(expiry) || checkHeapAllowances(expiry) != null || hasSilentLedger(expiry)) {
            return false;
        }
        for (int index = 0; index < expiry.participantCount; index++) {
            gates[expiry.participants[index]].unreportedExpiryBytes.addUnits(DependencyGraph.OPERATION_BYTES);
        }
        for (int leg = 0; leg < expiry.legCount; leg++) {
            gates[expiry.legLedgers[leg]].unreportedExpiryBytes.addUnits(LedgerAdmission.MAX_CHECK_BYTES);
        }
        return true;
    }

    /** Notes that every expiry admitted so far has been passed to the sequencer client. */
    public void onExpiriesAppended() {
        for (LedgerAdmission gate : gates) {
            gate.unreportedExpiryBytes.onChunkAppended(runtime.getNanoTime());
        }
    }

    private boolean hasSilentLedger(Operation operation) {
        return IntStream.range(0, operation.participantCount)
                .anyMatch(index -> gates[operation.participants[index]].load.silent());
    }

    /** Counts an operation of submission as answered with outcome. isOldRetry says that it repeats one that replicas no longer have in memory. */
    public void completeOperation(AdmittedOperations submission, int outcome, boolean isOldRetry) {
        changeOperationsInFlight(submission.connection(), -1);
        if (outcome != Outcome.COMMITTED) {
            refundOpening(submission);
        }
        window.completeOperation(submission.charge(), isOldRetry || Outcome.getCode(outcome) == Outcome.ID_CONFLICT);
    }

    /** Counts an operation of submission as answered without an outcome. mayBeSequenced is false for a refusal. */
    public void abandonOperation(AdmittedOperations submission, boolean mayBeSequenced) {
        changeOperationsInFlight(submission.connection(), -1);
        if (!mayBeSequenced) {
            refundOpening(submission);
        }
    }

    private void refundOpening(AdmittedOperations submission) {
        if (submission.hasCountedOpenings()) {
            openingShares.addOpenings(submission.connection().getToken(), -1);
        }
    }

    /** Returns the cause for a ledger of accounts whose backlog is near or above the target, or null. */
    public @Nullable RefusalCause findBackloggedLedger(List<Request.AccountKey> accounts) {
        for (Request.AccountKey key : accounts) {
            RefusalCause cause = findBacklog(key.ledger());
            if (cause != null) {
                return cause;
            }
        }
        return null;
    }

    /** Returns the cause if the backlog of ledger is near or above the target, and otherwise null. */
    public @Nullable RefusalCause findBacklog(int ledger) {
        return gates[ledger].backlogMillis > settings.targetDelayMillis() / 2 ? gates[ledger].backlogged : null;
    }

    public long getOperationsInFlight() {
        return operationsInFlight;
    }

    /** Returns whether a stop would lose no result and no count of openings. */
    public boolean isDrained() {
        return operationsInFlight == 0 && !openingShares.hasUnsavedCounts();
    }

    /** Returns a clock that stops while there is no leader or this gateway is paused, since that is no overload. */
    public long getServiceNanos() {
        return serviceNanos;
    }

    /** Returns the refusal for deferred operations once the sequencer's outage has outlasted an election, or null. */
    public @Nullable RefusalCause getSequencerRefusal() {
        return sequencerRefusal;
    }

    public @Nullable RefusalCause getShutdownRefusal() {
        return isShuttingDown ? shuttingDown : null;
    }

    public void refuseAllOperations() {
        isShuttingDown = true;
    }

    /** Returns one sentence for each fault for which operations are now refused. */
    public List<String> describeProblems() {
        var causes = new ArrayList<RefusalCause>();
        if (leaderNotAccepting.equals(sequencerRefusal)) {
            causes.add(leaderNotAccepting);
        }
        for (LedgerAdmission gate : gates) {
            if (!gate.isAvailable) {
                causes.add(gate.unavailable);
            } else if (gate.hasSaturation()) {
                causes.add(gate.saturated);
            } else if (gate.isLagExcessive()) {
                causes.add(gate.lagging);
            } else if (getOpeningLimits().getFreeCount(gate.ledger) <= 0) {
                causes.add(gate.full);
            }
        }
        return causes.stream().map(cause -> cause.failure.message()).toList();
    }

    public boolean isRelayOutage() {
        return relayOutageNanos > settings.outageGraceNanos();
    }

    /** Applies what the leader and the relays have reported since the last call. */
    public void applyReports() {
        if (sequencer.isAcceptingChunks()) {
            sequencerOutageNanos = 0;
            sequencerRefusal = null;
        }
        if (relayViews.getLastReportNanos() != lastAppliedReportNanos) {
            lastAppliedReportNanos = relayViews.getLastReportNanos();
            relayOutageNanos = 0;
            quotas = sequencer.getAccountQuotas();
            openingLimits = null;
            relayViews.drainChangedLedgers(ledger -> gates[ledger].applyView(relayViews.getLedger(ledger)));
        }
    }

    /** Advances the outage timers and the window. It must follow the admissions, so that it samples a refilled window. */
    public void doWork(long nowNanos) {
        long elapsedNanos = Math.min(nowNanos - lastUpdateNanos, MAX_ELAPSED_NANOS);
        if (elapsedNanos < UPDATE_INTERVAL_NANOS) {
            return;
        }
        lastUpdateNanos = nowNanos;
        openingShares.saveIfDue(nowNanos);
        relayOutageNanos += elapsedNanos;
        if (sequencer.isAcceptingChunks()) {
            serviceNanos += elapsedNanos;
        } else {
            sequencerOutageNanos += elapsedNanos;
            if (sequencerOutageNanos > settings.outageGraceNanos()) {
                sequencerRefusal = getSequencerOutageCause();
            }
        }
        int maxBacklogMillis = 0;
        int maxLagMillis = 0;
        boolean hasStalledLedger = false;
        long accountPosition = Long.MAX_VALUE;
        for (LedgerAdmission gate : gates) {
            maxBacklogMillis = Math.max(maxBacklogMillis, gate.backlogMillis);
            maxLagMillis = Math.max(maxLagMillis, gate.isLagExcessive() ? 0 : gate.lagMillis);
            // Until a stalled ledger is unavailable, its operations would fill the window and block all others behind
            // them.
            if (gate.load.silent() && gate.backlogMillis <= settings.targetDelayMillis()) {
                stallEndNanos = nowNanos + STALL_ALLOWANCE_NANOS;
            }
            hasStalledLedger |= gate.load.silent() || !gate.isAvailable;
            accountPosition = Math.min(accountPosition, gate.load.accountPosition());
        }
        isSequencerSlow = sequencer.getUnplacedAgeNanos(nowNanos) / GatewaySettings.NANOS_PER_MILLI
                > settings.targetDelayMillis() + (long) maxBacklogMillis;
        long expiredCost = window.advanceTime(nowNanos, elapsedNanos, maxBacklogMillis);
        runtime.reportContention(window.getContention());
        double laggingLimit = secondReplica.updateRate(window.getAdmittedCost(), maxLagMillis, nowNanos, elapsedNanos)
                * window.getMeanLatencyNanos()
                / 1e6;
        double allowance = hasStalledLedger && nowNanos < stallEndNanos ? window.getStallAllowance() : 0;
        for (LedgerAdmission gate : gates) {
            long reportedPosition = gate.allowance.isKnown() ? gate.allowance.position() : Long.MAX_VALUE;
            gate.unreportedBytes.removeReported(reportedPosition, nowNanos);
            gate.unreportedHoldParts.removeReported(reportedPosition, nowNanos);
            gate.unreportedExpiryBytes.removeReported(reportedPosition, nowNanos);
            gate.updateExpiredBytes(expiredCost);
            double limit = window.computeLimit(gate.backlogMillis);
            gate.costLimit = allowance
                    + (gate.lagMillis > SecondReplicaLimit.MIN_LAG_MILLIS ? Math.min(limit, laggingLimit) : limit);
        }
        openings.removeReported(accountPosition, nowNanos);
    }

    private @Nullable RefusalCause checkAvailability(Operation operation) {
        if (sequencerRefusal != null) {
            return sequencerRefusal;
        }
        if (isRelayOutage()) {
            return noRelay;
        }
        RefusalCause cause = null;
        for (int index = 0; index < operation.participantCount; index++) {
            LedgerAdmission gate = gates[operation.participants[index]];
            if (!gate.isAvailable || sequencer.isLedgerRefused(operation.participants[index])) {
                return gate.unavailable;
            }
            cause = gate.isLagExcessive() ? gate.lagging : cause;
        }
        return cause;
    }

    /** A fence on the whole ledger would let the archive stop fresh transfers, so only dependent ones are fenced. */
    public RefusalCause fenceUncheckedId(@Nullable RefusalFences fences, int ledger, Operation operation) {
        return fenceKeys(fences, ledger, operation, getIdRefusal(ledger));
    }

    public RefusalCause getIdRefusal(int ledger) {
        return gates[ledger].stalledIds;
    }

    private @Nullable RefusalCause checkFences(RefusalFences fences, Operation operation) {
        RefusalCause cause = fences.findCause(operation);
        RefusalCause keyCause = cause == null ? fences.findKeyCause(operation) : null;
        return keyCause == null ? cause : fenceKeys(fences, operation.participants[0], operation, keyCause);
    }

    /** Fences the operations whose results can depend on operation, which is refused for cause, and returns the cause to report. */
    private RefusalCause fenceKeys(
            @Nullable RefusalFences fences, int ledger, Operation operation, RefusalCause cause) {
        if (fences != null) {
            fences.addKeys(operation, cause);
        }
        return operation.updatesAccount() ? gates[ledger].saturatedForUpdates : cause;
    }

    /** Between reports, all gateways together use a quarter of the free parts, so no burst exceeds the heap for open holds. */
    private @Nullable RefusalCause checkHoldCapacity(ClientConnection connection, Operation hold) {
        RefusalCause cause = findFullHoldShare(connection.getToken().principalNumber(), hold);
        if (cause != null) {
            return fenceKeys(connection.fences, hold.participants[0], hold, cause);
        }
        for (int leg = 0; cause == null && leg < hold.legCount; leg++) {
            LedgerAdmission gate = gates[hold.legLedgers[leg]];
            if (4 * gate.unreportedHoldParts.getCount() * gatewayCount
                    >= gate.load.holds().freePartCount()) {
                cause = gate.backlogged;
            }
        }
        return cause;
    }

    private @Nullable RefusalCause findFullHoldShare(long principal, Operation hold) {
        for (int leg = 0; leg < hold.legCount; leg++) {
            LedgerAdmission gate = gates[hold.legLedgers[leg]];
            if (gate.load.holds().refusesPrincipal(principal)) {
                return gate.holdsFull;
            }
        }
        return null;
    }

    private @Nullable RefusalCause checkMemory(PrincipalUsage principal) {
        long freeCount = settings.maxOperationsInFlight() - operationsInFlight;
        if (freeCount <= 0) {
            return gatewayFull;
        }
        return FairBudget.computeAvailableAmount(principal.operationsInFlight, freeCount) <= 0 ? principalFull : null;
    }

    private @Nullable RefusalCause checkLoad(PrincipalUsage principal, Operation operation, boolean isCleared) {
        LedgerAdmission tightest = gates[operation.participants[0]];
        boolean hasSaturation = tightest.hasSaturation();
        for (int index = 1; index < operation.participantCount; index++) {
            LedgerAdmission gate = gates[operation.participants[index]];
            tightest = gate.costLimit < tightest.costLimit ? gate : tightest;
            hasSaturation |= gate.hasSaturation();
        }
        RefusalCause cause = hasSaturation && !isCleared ? checkSaturation(operation) : null;
        if (cause == null) {
            cause = operation.opensAccount() ? checkAccountCapacity(tightest) : checkHeapAllowances(operation);
        }
        if (cause != null) {
            return cause;
        }

        if (!window.hasRoom(principal, tightest.costLimit, operation.resolvesHold())) {
            return isSequencerSlow ? sequencerBacklogged : tightest.backlogged;
        }
        return sequencer.getUnplacedBytes() >= settings.maxUnplacedBytes() ? sequencerBacklogged : null;
    }

    /** Replicas that report an allowance also answer probes. */
    private boolean canProbe(Operation operation) {
        for (int index = 0; index < operation.participantCount; index++) {
            LedgerAdmission gate = gates[operation.participants[index]];
            if (!gate.isAvailable || !gate.allowance.isKnown()) {
                return false;
            }
        }
        return true;
    }

    /** Counts the heap that operation takes on each of its ledgers if all of its checks wait. */
    private void chargeHeap(Operation operation) {
        for (int index = 0; index < operation.participantCount; index++) {
            gates[operation.participants[index]].chargeOperation();
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            long amount = operation.legAmounts[leg];
            gates[operation.legLedgers[leg]].chargeCheck(
                    operation.legAccounts[leg],
                    amount < 0
                            || operation.getHoldEffect() != HoldEffect.NONE
                            || !PendingSums.isSummableWhenNetted(amount, operation.legCount));
        }
        for (int index = 0; index < operation.conditionCount; index++) {
            gates[operation.conditionLedgers[index]].chargeCheck(operation.conditionAccounts[index], true);
        }
        if (operation.updatesAccount()) {
            gates[operation.ledger].chargeCheck(operation.account, true);
        }
    }

    /** An operation that has its outcome needs no allowance, reported or not. */
    private @Nullable RefusalCause checkHeapAllowances(Operation operation) {
        long maxUnansweredBytes = window.getCostInFlight() * LedgerAdmission.MAX_HEAP_BYTES_PER_COST;
        for (int index = 0; index < operation.participantCount; index++) {
            LedgerAdmission gate = gates[operation.participants[index]];
            // An operation also lacks an allowance until a report arrives, because before the first report, an unknown
            // allowance may be an exhausted one.
            if (lastAppliedReportNanos == 0
                    || !allowancePools.hasAllowance(operation.participants[index], maxUnansweredBytes)) {
                return isSequencerSlow ? sequencerBacklogged : gate.backlogged;
            }
        }
        return null;
    }

    /** Refuses only what could wait; an allowance may be what settles the waiting checks. */
    private @Nullable RefusalCause checkSaturation(Operation operation) {
        if (operation.updatesAccount() && gates[operation.ledger].refusesUpdate(operation.account)) {
            return gates[operation.ledger].saturatedForUpdates;
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            LedgerAdmission gate = gates[operation.legLedgers[leg]];
            long account = operation.legAccounts[leg];
            if (operation.legAmounts[leg] < 0 ? gate.refusesCheck(account) : gate.refusesAllowance(account)) {
                return gate.saturated;
            }
        }
        for (int index = 0; index < operation.conditionCount; index++) {
            LedgerAdmission gate = gates[operation.conditionLedgers[index]];
            if (gate.refusesCheck(operation.conditionAccounts[index])) {
                return gate.saturated;
            }
        }
        return null;
    }

    /** Returns whether operation is an account opening or a hold of token for which a ledger or a share has no memory. */
    public boolean exceedsCapacity(Token token, Operation operation) {
        return operation.opensAccount()
                ? getOpeningLimits().getFreeCount(operation.ledger) <= 0 || exceedsOpeningShare(token, operation)
                : operation.getHoldEffect() == HoldEffect.RESERVE
                        && findFullHoldShare(token.principalNumber(), operation) != null;
    }

    private boolean exceedsOpeningShare(Token token, Operation operation) {
        return OpeningShares.isCounted(token, operation)
                && openingShares.isExhausted(token, getOpeningLimits().getFreeCount(operation.ledger), gatewayCount);
    }

    /** Between reports each gateway uses an equal part of the openings that may be unreported. */
    private @Nullable RefusalCause checkAccountCapacity(LedgerAdmission gate) {
        OpeningLimits limits = getOpeningLimits();
        if (limits.getFreeCount(gate.ledger) <= 0) {
            return gate.full;
        }
        return lastAppliedReportNanos == 0
                        || openings.getCount() * gatewayCount >= limits.getMaxUnreportedCount(gate.ledger)
                ? gate.backlogged
                : null;
    }

    private OpeningLimits getOpeningLimits() {
        if (openingLimits == null) {
            openingLimits =
                    new OpeningLimits(runtime.getCluster(), quotas, ledger -> gates[ledger].getAccountCount(quotas));
        }
        return openingLimits;
    }

    public void changeOperationsInFlight(ClientConnection connection, int change) {
        operationsInFlight += change;
        connection.operationsInFlight += change;
        connection.getUsage().operationsInFlight += change;
    }

    public RefusalCause getSequencerOutageCause() {
        return sequencer.isLeaderKnown() ? leaderNotAccepting : noLeader;
    }

    private RefusalCause createCause(String name, ErrorCode code, String message) {
        return new RefusalCause(runtime, name, code, message, RefusalCause.ALL_LEDGERS);
    }
}
