package com.hexmoor.server.relay.evaluation;

/** Passes confirmed outcomes to the replicas of their operations' participants. */
public interface OutcomeForwarder {
    void forwardOutcome(PendingOperations operations, int operation, int outcome);

    /** Forwards a commit as the smallest read of all participants. */
    void forwardMergedRead(PendingOperations operations, int operation, long tightestRead);
}
