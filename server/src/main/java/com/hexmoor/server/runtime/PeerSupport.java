package com.hexmoor.server.runtime;

/** Whether the peer of a link handles an optional message. It is unknown until the peer's greeting has arrived. */
public enum PeerSupport {
    UNKNOWN,
    SUPPORTED,
    UNSUPPORTED
}
