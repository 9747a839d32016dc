package com.hexmoor.server.ledger.input;

/** Whether the outcomes in a piece of history may be used. The piece is not executed while that is pending. */
public final class OutcomeVerdict {
    private boolean isPending = true;
    private boolean isAccepted;

    public static OutcomeVerdict createAccepted() {
        var verdict = new OutcomeVerdict();
        verdict.resolve(true);
        return verdict;
    }

    public void resolve(boolean acceptsOutcomes) {
        isPending = false;
        isAccepted = acceptsOutcomes;
    }

    public boolean isPending() {
        return isPending;
    }

    public boolean isAccepted() {
        return isAccepted;
    }
}
