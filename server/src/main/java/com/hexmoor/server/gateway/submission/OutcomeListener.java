package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.frame.Reply;

/** Receives the one result of an operation that the gateway has created for a request. It must not submit from its methods. */
public interface OutcomeListener {
    /** For a duplicate, position and timeMillis are the original's. */
    void onOutcome(int outcome, long position, long timeMillis);

    void onFailure(Reply.Failure failure);
}
