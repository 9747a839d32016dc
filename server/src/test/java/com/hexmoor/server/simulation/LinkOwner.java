package com.hexmoor.server.simulation;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.runtime.Link;

/** The process or client at one end of a simulated link. */
interface LinkOwner {
    /** Returns the node index, or {@link Link#CLIENT}. */
    int getAddress();

    /** Returns false while the owner is paused or dead, and so sends no keepalives. */
    boolean isActive();

    /** Runs action now, or after a pause ends, or never if the owner is dead. */
    void dispatch(Runnable action);

    void onMessage(Link link, ByteReader message);

    void onClosed(Link link);
}
