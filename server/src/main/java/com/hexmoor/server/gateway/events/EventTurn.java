package com.hexmoor.server.gateway.events;

/** Work that waits in the queue of a principal for the node thread. */
interface EventTurn {
    /** Runs the turn that the queue has started, removes its entry, and returns the number of records that it decoded. */
    int runTurn(EventPageWriter.Scratch scratch, long nowNanos);
}
