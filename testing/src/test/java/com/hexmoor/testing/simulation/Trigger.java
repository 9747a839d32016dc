package com.hexmoor.testing.simulation;

/** A moment at which a fault or a read is more likely to expose a bug than at a random time. */
enum Trigger {
    /** A client has sent operations, which are now in flight. */
    SUBMISSION,
    /** A client has got a final result, which must already be durable and visible. */
    ACKNOWLEDGEMENT,
    /** A node has logged a change of state, such as an election or a rebuild. */
    LOG_EVENT,
    /** A node has started, and is recovering. */
    NODE_START
}
