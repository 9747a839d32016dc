package com.hexmoor.server.messages;

/** A gateway keeps a link to every sequencer, and exchanges the messages of gateway.proto on it. */
public final class GatewayProtocol {

    public static final long HEARTBEAT_INTERVAL_NANOS = 100_000_000;

    /** For this long after its check was sent, a sequencer's answer shows a gateway that no position is in a newer branch. */
    public static final long BRANCH_LEASE_NANOS = 500_000_000;

    /** A leader waits this long before the first operation of a branch. A follower may still answer shortly after an election. */
    public static final long BRANCH_DELAY_NANOS = BRANCH_LEASE_NANOS + 200_000_000;

    private GatewayProtocol() {}
}
