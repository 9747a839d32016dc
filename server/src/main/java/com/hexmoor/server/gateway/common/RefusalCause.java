package com.hexmoor.server.gateway.common;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.stream.Stream;

/** One reason for which admission refuses valid operations or requests, with its counter. */
public final class RefusalCause {
    /** The value of {@link #fencedLedger} that fences every operation. */
    public static final int ALL_LEDGERS = -1;

    public static final int NO_FENCE = -2;

    public final Reply.Failure failure;

    /** The ledger whose later operations are refused too, on a connection with {@link RefusalFences}. */
    public final int fencedLedger;

    private final Runnable registerMetric;
    private boolean allowsWaiting;
    private long refusalCount;

    /** labels, which follow the label "cause", alternate names and values. */
    public RefusalCause(
            NodeRuntime runtime, String name, ErrorCode code, String message, int fencedLedger, String... labels) {
        this.fencedLedger = fencedLedger;
        failure = new Reply.Failure(code, message);
        registerMetric = () -> runtime.registerMetric(
                "hexmoor_gateway_refusals_total",
                "Operations and requests that admission refused, by the resource or ledger that caused it",
                () -> refusalCount,
                Stream.concat(Stream.of("cause", name), Stream.of(labels)).toArray(String[]::new));
    }

    /** Marks a cause that outcomes remove, so that an operation may wait for that in its queue. */
    public RefusalCause allowWaiting() {
        allowsWaiting = true;
        return this;
    }

    public boolean allowsWaiting() {
        return allowsWaiting;
    }

    /** Counts one refusal, and returns its failure. Most causes never occur, so the first one creates the series. */
    public Reply.Failure countRefusal() {
        if (refusalCount++ == 0) {
            registerMetric.run();
        }
        return failure;
    }
}
