package com.hexmoor.server.gateway;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Limits unanswered requests apart from operations, so that neither can starve the other. */
final class ReadPermits {
    /** Cheap balance reads and expensive queries have separate limits too. */
    enum Kind {
        BALANCE_ITEMS,
        QUERIES;

        @SuppressWarnings("EnumOrdinal") // It only indexes arrays in memory.
        int getIndex() {
            return ordinal();
        }
    }

    private static final int OVERLOAD_DIVISOR = 64;

    private final long[] limits;
    private final long[] used = new long[Kind.values().length];

    ReadPermits(NodeRuntime runtime, GatewaySettings settings) {
        limits = new long[] {settings.maxBalanceItems(), settings.maxQueries()};
        for (Kind kind : Kind.values()) {
            runtime.registerMetric(
                    "hexmoor_gateway_reads_in_flight",
                    "Permits held by unanswered requests",
                    () -> used[kind.getIndex()],
                    "kind",
                    getName(kind));
        }
    }

    /** Takes permitCount permits and returns null, or returns the refusal. */
    Reply.@Nullable Failure acquirePermits(ClientConnection connection, Kind kind, int permitCount) {
        int index = kind.getIndex();
        // A connection may take half of what the others leave, so some permits stay free for a new one.
        long available = limits[index] - used[index];
        if (connection.readPermits[index] + permitCount > available) {
            String message = "too many unanswered " + getName(kind) + ": " + connection.readPermits[index]
                    + " on the connection, and " + used[index] + " of " + limits[index] + " on the gateway";
            return new Reply.Failure(ErrorCode.OVERLOADED, message);
        }
        used[index] += permitCount;
        connection.readPermits[index] += permitCount;
        return null;
    }

    void releasePermits(ClientConnection connection, Kind kind, int permitCount) {
        used[kind.getIndex()] -= permitCount;
        connection.readPermits[kind.getIndex()] -= permitCount;
    }

    /** Returns whether balance reads hold more permits than they may while their ledger sheds operations. */
    boolean exceedsOverloadShare(ClientConnection connection) {
        int index = Kind.BALANCE_ITEMS.getIndex();
        return connection.readPermits[index] > 0 && used[index] > limits[index] / OVERLOAD_DIVISOR;
    }

    boolean isIdle() {
        return Arrays.stream(used).allMatch(permitCount -> permitCount == 0);
    }

    private static String getName(Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }
}
