package com.hexmoor.server.gateway.common;

import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.runtime.NodeRuntime;

/** Bounds how long reads that need no sequencer rely on a token table that may lack a revocation. */
public final class TokenLease {
    /** The lease of a gateway that sees the log grow: the sequencers then have a quorum, and can revoke tokens. */
    private static final long PARTITIONED_LEASE_NANOS = 5_000_000_000L;

    private final NodeRuntime runtime;
    private final SequencerClient sequencer;
    private final long leaseNanos;
    private long position;
    private long positionNanos;

    public TokenLease(NodeRuntime runtime, GatewaySettings settings, SequencerClient sequencer) {
        this.runtime = runtime;
        this.sequencer = sequencer;
        leaseNanos = settings.tokenLeaseNanos();
    }

    /** Notes when the highest position known to be committed last increased. */
    public void recordPosition(long knownPosition, long nowNanos) {
        if (knownPosition > position) {
            position = knownPosition;
            positionNanos = nowNanos;
        }
    }

    public boolean isValid() {
        long confirmedNanos = sequencer.getTokensConfirmedNanos();
        return runtime.getNanoTime() - confirmedNanos < leaseNanos
                && positionNanos - confirmedNanos < PARTITIONED_LEASE_NANOS;
    }
}
