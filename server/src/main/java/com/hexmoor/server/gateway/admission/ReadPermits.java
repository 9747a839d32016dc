package com.hexmoor.server.gateway.admission;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.PermitKind;
import com.hexmoor.server.gateway.connection.PrincipalUsage;
import com.hexmoor.server.rpc.FairBudget;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Limits unanswered requests apart from operations, so that neither can starve the other. */
public final class ReadPermits {

    /** A request's fixed cost in memory, counted in balance items or resolutions. */
    public static final int REQUEST_OVERHEAD_ITEMS = 3;

    private static final int OVERLOAD_DIVISOR = 64;
    private static final int OPERATIONS_PER_ACCOUNT = 4;

    /** A waiting resolution keeps its encoded operation and its answer, so it counts like this many admitted operations. */
    private static final int OPERATIONS_PER_RESOLUTION = 8;

    private static final int MIN_RESOLUTION_PERMITS = 8 * FrameLimits.MAX_RESOLUTIONS;

    private final long[] limits;
    private final RefusalCause[] causes = new RefusalCause[PermitKind.values().length];
    private final long[] used = new long[PermitKind.values().length];

    public ReadPermits(NodeRuntime runtime, GatewaySettings settings) {
        limits = new long[] {
            settings.maxBalanceItems(),
            settings.maxQueries(),
            Math.max(MIN_RESOLUTION_PERMITS, settings.maxOperationsInFlight() / OPERATIONS_PER_RESOLUTION)
        };
        for (PermitKind kind : PermitKind.values()) {
            String message = "the connection or its principal has its share of the gateway's " + limits[kind.getIndex()]
                    + " unanswered " + getName(kind);
            causes[kind.getIndex()] =
                    new RefusalCause(runtime, getName(kind), ErrorCode.OVERLOADED, message, RefusalCause.NO_FENCE);
            runtime.registerMetric(
                    "hexmoor_gateway_reads_in_flight",
                    "Permits held by unanswered requests",
                    () -> used[kind.getIndex()],
                    "kind",
                    getName(kind));
        }
    }

    /** Takes permitCount permits and returns null, or returns the refusal. */
    public @Nullable RefusalCause acquirePermits(ClientConnection connection, PermitKind kind, int permitCount) {
        int index = kind.getIndex();
        long[] principalPermits = connection.getUsage().readPermits;
        // Of what the others leave, a connection may take half and a principal three quarters.
        long available = limits[index] - used[index];
        if (permitCount > FairBudget.computeAvailableAmount(connection.readPermits[index], available)
                || principalPermits[index] > 3 * (available - permitCount)) {
            return causes[index];
        }
        principalPermits[index] += permitCount;
        connection.getUsage().requestCounts[index]++;
        used[index] += permitCount;
        connection.readPermits[index] += permitCount;
        return null;
    }

    public void releasePermits(ClientConnection connection, PermitKind kind, int permitCount) {
        connection.getUsage().requestCounts[kind.getIndex()]--;
        used[kind.getIndex()] -= permitCount;
        connection.getUsage().readPermits[kind.getIndex()] -= permitCount;
        connection.readPermits[kind.getIndex()] -= permitCount;
    }

    /**
     * Returns whether a principal's balance reads name more accounts than they may on a backlogged ledger. Reads accumulate
     * behind a backlog as operations do, so the share grows with the principal's operations in flight.
     */
    public boolean exceedsOverloadShare(ClientConnection connection) {
        int index = PermitKind.BALANCE_ITEMS.getIndex();
        PrincipalUsage principal = connection.getUsage();
        long accountCount = principal.readPermits[index] - REQUEST_OVERHEAD_ITEMS * principal.requestCounts[index];
        return accountCount > limits[index] / OVERLOAD_DIVISOR + principal.operationsInFlight / OPERATIONS_PER_ACCOUNT;
    }

    /** Returns whether a principal has more unanswered queries than it may when it looks up an id on a backlogged ledger. */
    public boolean exceedsQueryOverloadShare(ClientConnection connection) {
        int index = PermitKind.QUERIES.getIndex();
        return connection.getUsage().readPermits[index] > limits[index] / OVERLOAD_DIVISOR;
    }

    public boolean isIdle() {
        return Arrays.stream(used).allMatch(permitCount -> permitCount == 0);
    }

    private static String getName(PermitKind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }
}
