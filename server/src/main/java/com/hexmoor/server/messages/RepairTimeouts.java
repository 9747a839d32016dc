package com.hexmoor.server.messages;

/**
 * The timeouts after which nodes react to a late outcome, in the order in which they must expire. Each step puts more load on the
 * healthy copies than the one before, so it starts only when that one has had time to work. See journal/repair-feedback.md.
 */
public final class RepairTimeouts {
    /** 1. A relay turns to other copies once its zone's replica is this far behind two of them. It learns that from the next report. */
    public static final long REROUTE_LAG_NANOS = 150_000_000;

    /** 2. A gateway asks two copies. This is the default of gateway_outcome_fetch_millis. */
    public static final long GATEWAY_FETCH_NANOS = 250_000_000;

    /** 3. A replica asks its siblings about an operation from a relay's feed. */
    public static final long SIBLING_FETCH_NANOS = 300_000_000;

    /** 4. This much later, it may ask every copy and the other participants. An unanswered request times out after as long. */
    public static final long WIDEN_NANOS = 300_000_000;

    private RepairTimeouts() {}
}
