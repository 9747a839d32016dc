package com.hexmoor.server.ledger.checkpoint;

import java.util.function.Consumer;

/** Decides when a checkpoint may be committed. */
public interface Certifier {
    /** For a migration. Its checkpoint is in no snapshot, and the running replica replaces it with a certified one. */
    Certifier IMMEDIATE = (_, onFinished) -> onFinished.accept(true);

    /** Passes onFinished true once a second computation has confirmed the engine's present state, and engineState, which encodes it, or false once none can. It replaces an unfinished call. */
    void certifyState(byte[] engineState, Consumer<Boolean> onFinished);
}
