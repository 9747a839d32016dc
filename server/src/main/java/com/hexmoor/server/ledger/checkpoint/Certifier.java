package com.hexmoor.server.ledger.checkpoint;

/** Decides when a checkpoint may be committed. */
public interface Certifier {
    /** For a migration, which verifies the state itself. */
    Certifier IMMEDIATE = Runnable::run;

    /** Runs onCertified once a second computation has confirmed the engine's present state. It replaces an unfinished call. */
    void certifyState(Runnable onCertified);
}
