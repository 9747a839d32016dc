package com.hexmoor.server.gateway.admission;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.connection.PrincipalUsage;
import com.hexmoor.server.gateway.connection.WindowCharge;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.runtime.ClientContention;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayDeque;

/**
 * Limits the cost of the operations that this gateway has in the cluster, so that a backlog waits on the gateway, where
 * it is shared fairly and can still be refused. Outcomes free the window, so the admitted rate follows a slow or cold
 * cluster without waiting for a report. See journal/admission-control.md.
 */
public final class AdmissionWindow {

    /** Bounds the latency from queues that no ledger reports, such as the sequencer's, in target delays. */
    private static final int MAX_UNREPORTED_DELAYS = 2;

    /** The extra cost of an old repeated id, for which each replica reads the original from its history's files. */
    private static final int REPEAT_COST = 24;

    /** The share of repeats is a moving average over 2 to the power of this many outcomes. */
    private static final int REPEAT_HISTORY_BITS = 10;

    /** A full window keeps the latency near the target, so only a lower one shows spare capacity. */
    private static final double LOW_CONTENTION_LATENCY_RATIO = 0.9;

    /** The window grows in steps of its initial size, so a smaller one would admit operations one at a time. */
    private static final int MIN_INITIAL_COST = 32;

    /** Resolutions may fill the window to this multiple, so under overload they are admitted while new holds wait. */
    private static final int RESOLUTION_LIMIT_FACTOR = 2;

    private static final long CHARGE_INTERVAL_NANOS = 50_000_000;

    /** An operation that takes this much longer than the backlog explains waits for a stalled ledger, at no cost. */
    private static final int CHARGE_TIMEOUT_MILLIS = 500;

    private final ActivePrincipals activePrincipals;
    private final LatencyTarget latencyTarget;
    private final int targetDelayMillis;
    private final double initialCost;
    private final double burstCost;
    private final double smoothingMillis;
    private final ArrayDeque<WindowCharge> charges = new ArrayDeque<>();

    private double minCost;
    private long costInFlight;
    private int activePrincipalCount;
    private long admittedCost;
    private long completedCost;
    private boolean hadCostInFlight;
    private boolean isShared;
    private double principalLimit = Double.POSITIVE_INFINITY;
    private double millisSinceOutcome = Double.POSITIVE_INFINITY;
    private double meanCostInFlight;
    private double costPerMilli;

    public AdmissionWindow(NodeRuntime runtime, GatewaySettings settings, ActivePrincipals activePrincipals) {
        this.activePrincipals = activePrincipals;
        latencyTarget = new LatencyTarget(settings.targetLatencyMillis());
        targetDelayMillis = settings.targetDelayMillis();
        // A two-leg transfer costs 2.
        burstCost = 2.0 * settings.minOperationsInFlight();
        initialCost = Math.max(burstCost / 8, Math.clamp(burstCost, 1, MIN_INITIAL_COST));
        minCost = initialCost;
        // The smoothing spans two report intervals, because a window that changes faster than the reports arrive
        // oscillates.
        smoothingMillis = 2 * FeedProtocol.getReportIntervalNanos(runtime.getCluster()) / 1e6;
        runtime.registerMetric(
                "hexmoor_gateway_cost_in_flight",
                "The cost of the operations in the admission window",
                () -> costInFlight);
    }

    /** Counts one for each leg, condition, further ledger and 128 bytes. */
    static int computeCost(Operation operation, int encodedBytes) {
        return Math.max(2, operation.legCount + operation.conditionCount)
                + operation.participantCount
                - 1
                + encodedBytes / 128;
    }

    long getCostInFlight() {
        return costInFlight;
    }

    /** Returns the cost of all operations that were ever admitted. */
    long getAdmittedCost() {
        return admittedCost;
    }

    /**
     * Returns the window for operations on a ledger with backlogMillis. It is above the mean cost in flight while the
     * backlog is below the target, and below it otherwise. Traffic that finishes within the target always fits.
     */
    double computeLimit(int backlogMillis) {
        double floorCost = Math.max(minCost, costPerMilli * targetDelayMillis);
        // A step that is the same on every gateway makes their shares converge.
        double stepCost = minCost * Math.max(0.25, 1 - (double) backlogMillis / targetDelayMillis);
        double adjustedCost = meanCostInFlight + stepCost + costPerMilli * (targetDelayMillis - backlogMillis);
        double maxCost = floorCost + burstCost + costPerMilli * MAX_UNREPORTED_DELAYS * targetDelayMillis;
        return Math.clamp(adjustedCost, floorCost, maxCost);
    }

    ClientContention getContention() {
        if (!isShared) {
            return ClientContention.NONE;
        }
        return millisSinceOutcome < CHARGE_TIMEOUT_MILLIS && getLatencyRatio() < LOW_CONTENTION_LATENCY_RATIO
                ? ClientContention.LOW
                : ClientContention.HIGH;
    }

    /** Returns how much the window grows for operations that wait for a ledger that has just stopped. */
    double getStallAllowance() {
        return 3 * burstCost;
    }

    /** Returns whether the window has room, or principal holds less than an equal share of it or of a small reserve. */
    boolean hasRoom(PrincipalUsage principal, double ledgerLimit, boolean isResolution) {
        double factor = isResolution ? RESOLUTION_LIMIT_FACTOR : 1;
        double limit = factor * ledgerLimit;
        return principal.costInFlight < factor * principalLimit
                && (costInFlight < limit
                        || (double) principal.costInFlight * activePrincipalCount < Math.max(limit, initialCost / 8));
    }

    /** Returns the recent mean time from admission to outcome, by Little's law; 0 before any outcome. */
    long getMeanLatencyNanos() {
        return costPerMilli > 0 ? (long) (1e6 * meanCostInFlight / costPerMilli) : 0;
    }

    /** Returns the charge for the operations of principal that are admitted at nowNanos. */
    public WindowCharge openCharge(PrincipalUsage principal, long nowNanos) {
        WindowCharge charge = principal.newestCharge;
        if (charge == null || nowNanos - charge.startNanos >= CHARGE_INTERVAL_NANOS) {
            charge = new WindowCharge(principal, nowNanos);
            principal.newestCharge = charge;
            charges.add(charge);
        }
        return charge;
    }

    /** Only its outcome shows that an operation is a repeat, so the principal's recent share of repeats is charged. */
    void addOperation(WindowCharge charge, int baseCost) {
        int cost = baseCost + ((REPEAT_COST * charge.principal.repeatScore) >> (2 * REPEAT_HISTORY_BITS));
        charge.operationCount++;
        admittedCost += cost;
        changeCost(charge, cost);
    }

    /** Only an outcome frees the window: an operation that timed out or lost its connection is still executed. */
    void completeOperation(WindowCharge charge, boolean isRepeat) {
        PrincipalUsage principal = charge.principal;
        principal.repeatScore +=
                (isRepeat ? 1 << REPEAT_HISTORY_BITS : 0) - (principal.repeatScore >> REPEAT_HISTORY_BITS);
        if (charge.operationCount > 0) {
            int cost = charge.cost / charge.operationCount--;
            completedCost += cost;
            changeCost(charge, -cost);
        }
    }

    /** Updates the means, expires charges and returns their cost. maxBacklogMillis is the longest backlog of any ledger. */
    long advanceTime(long nowNanos, long elapsedNanos, int maxBacklogMillis) {
        double elapsedMillis = elapsedNanos / 1e6;
        // An idle interval gets no weight, because idle time says nothing about the cluster, and would restart the
        // window's growth at each burst.
        double weight = hadCostInFlight || completedCost > 0 ? elapsedMillis / (smoothingMillis + elapsedMillis) : 0;
        hadCostInFlight = costInFlight > 0;
        meanCostInFlight += weight * (costInFlight - meanCostInFlight);
        costPerMilli += weight * (completedCost / elapsedMillis - costPerMilli);
        isShared = activePrincipals.hasSeveralPrincipals(nowNanos);
        millisSinceOutcome = completedCost > 0 ? 0 : millisSinceOutcome + elapsedMillis;
        if (weight > 0) {
            boolean fitsSmallestWindow = Math.min(meanCostInFlight, principalLimit) <= 1.25 * initialCost;
            latencyTarget.addSample(getMeanLatencyNanos() / 1e6, elapsedMillis, fitsSmallestWindow);
        }
        principalLimit = isShared ? computePrincipalLimit() : Double.POSITIVE_INFINITY;
        completedCost = 0;
        // On a very slow cluster even the initial window is a long backlog. It changes by up to a factor of e a second.
        double growthPerSecond = Math.max(-1, 1 - maxBacklogMillis / (2.0 * targetDelayMillis));
        minCost = Math.clamp(minCost * (1 + growthPerSecond * elapsedMillis / 1000), initialCost / 8, initialCost);
        long timeoutNanos = (CHARGE_TIMEOUT_MILLIS + 2L * maxBacklogMillis) * GatewaySettings.NANOS_PER_MILLI;
        long expiredCost = 0;
        while (!charges.isEmpty() && nowNanos - charges.getFirst().startNanos >= timeoutNanos) {
            WindowCharge charge = charges.removeFirst();
            charge.operationCount = 0;
            // Nothing was completed, so the expiry must not open the window by as much.
            meanCostInFlight = Math.max(0, meanCostInFlight - charge.cost);
            expiredCost += charge.cost;
            changeCost(charge, -charge.cost);
        }
        return expiredCost;
    }

    /**
     * A full window gives the highest throughput but delays everyone. One of several principals therefore gets only the cost
     * that by itself causes the target latency, by Little's law, and more room for bursts while the latency is lower.
     */
    private double computePrincipalLimit() {
        return Math.max(
                minCost, costPerMilli * latencyTarget.getMillis() + minCost * Math.max(0, 1 - getLatencyRatio()));
    }

    private double getLatencyRatio() {
        return getMeanLatencyNanos() / 1e6 / latencyTarget.getMillis();
    }

    private void changeCost(WindowCharge charge, int change) {
        PrincipalUsage principal = charge.principal;
        activePrincipalCount += Long.signum(principal.costInFlight + change) - Long.signum(principal.costInFlight);
        charge.cost += change;
        principal.costInFlight += change;
        costInFlight += change;
    }
}
