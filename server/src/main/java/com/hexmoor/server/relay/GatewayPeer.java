package com.hexmoor.server.relay;

import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.wire.ResultStream;

/** A gateway's subscription to the results of its session. */
record GatewayPeer(Link link, long session, ResultStream results) {}
