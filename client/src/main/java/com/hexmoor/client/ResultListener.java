package com.hexmoor.client;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.ResultCode;

/** Receives exactly one call for each operation of the bulk API, on the client's I/O thread. It must not block. */
public interface ResultListener {
    /** Reports a final {@link Outcome}. For a duplicate, position and timeMillis are the original's. */
    void onOutcome(long tag, int outcome, long position, long timeMillis);

    /** Reports an operation whose status is refused or, if code is TIMEOUT, unknown. */
    void onFailure(long tag, ResultCode code, String message);
}
