package com.hexmoor.server.messages;

/** The messages between a gateway and a sequencer. A gateway keeps a link to every sequencer. */
public final class GatewayProtocol {

    /** The version in TOKEN_VERSION while the sequencer may lack a revocation. It confirms no gateway's table. */
    public static final long UNKNOWN_TOKEN_VERSION = Long.MAX_VALUE;

    public static final long HEARTBEAT_INTERVAL_NANOS = 100_000_000;

    private GatewayProtocol() {}
}
