package com.hexmoor.server.runtime;

/** Thrown when a replica's checks exclude an outcome that it has received. Either it or the sender has diverged. */
public final class OutcomeConflictException extends CorruptDataException {
    private static final long serialVersionUID = 1;

    public final long position;
    public final int receivedOutcome;

    /** detail says where the outcome is from, and what the replica has found instead. */
    public OutcomeConflictException(long position, int receivedOutcome, String detail) {
        super("position=%d has outcome=%d %s".formatted(position, receivedOutcome, detail));
        this.position = position;
        this.receivedOutcome = receivedOutcome;
    }
}
