package com.hexmoor.server.gateway.admission;

import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.WindowCharge;

/** Operations of one connection that were admitted together. */
public interface AdmittedOperations {
    ClientConnection connection();

    WindowCharge charge();

    /** Returns whether all of them count in {@link OpeningShares}. */
    boolean hasCountedOpenings();
}
