package com.hexmoor.server.ledger.checkpoint;

/** Decides when a checkpoint may be committed. */
public interface Certifier {
    /** For a migration. Its checkpoint is in no snapshot, and the running replica replaces it with a certified one. */
    Certifier IMMEDIATE = (_, onCertified) -> onCertified.run();

    /** Runs onCertified once a second computation has confirmed the engine's present state, and engineState, which encodes it. It replaces an unfinished call. */
    void certifyState(byte[] engineState, Runnable onCertified);
}
