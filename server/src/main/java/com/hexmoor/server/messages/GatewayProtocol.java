package com.hexmoor.server.messages;

/** A gateway keeps a link to every sequencer, and exchanges the messages of gateway.proto on it. */
public final class GatewayProtocol {

    public static final long HEARTBEAT_INTERVAL_NANOS = 100_000_000;

    private GatewayProtocol() {}
}
