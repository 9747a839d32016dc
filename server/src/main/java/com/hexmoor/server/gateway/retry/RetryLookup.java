package com.hexmoor.server.gateway.retry;

/** One operation's lookup on each ledger where its id may be old. */
public final class RetryLookup {
    public enum State {
        /** A replica searches its local files. */
        SEARCHING,
        /** The search needs the archive. */
        ARCHIVED_ID,
        /** The id is in use, so the operation has no effect and others may pass it. Its result needs the archive. */
        ARCHIVED_RECORD,
        /** Final: the operation is to be sequenced. */
        ADMIT,
        /** Final: the getters describe the original. */
        DUPLICATE,
        /** Final: the check needs the archive, and no replica could read it. */
        UNREADABLE
    }

    /** The principal and the canonical encoding. */
    final byte[] payload;

    final RetryUsage usage;
    final int[] ledgers;
    int ledgerIndex;
    State state = State.SEARCHING;

    /** When a replica first needed the archive. */
    long archiveStartNanos;

    /** Whether a replica was too busy for it since it was last queued. */
    boolean wasRejected;

    boolean isIdInUse;
    int outcome;
    long position;
    long timeMillis;
    boolean isArchived;

    RetryLookup(byte[] payload, RetryUsage usage, int[] ledgers) {
        this.payload = payload;
        this.usage = usage;
        this.ledgers = ledgers;
    }

    public State getState() {
        return state;
    }

    public boolean isFinished() {
        return state != State.SEARCHING && !needsArchive();
    }

    /** Returns whether the state has ever been ARCHIVED_RECORD. */
    public boolean isIdInUse() {
        return isIdInUse;
    }

    /** Returns the ledger that was asked last. */
    public int getLedger() {
        return ledgers[ledgerIndex];
    }

    public int getOutcome() {
        return outcome;
    }

    public long getPosition() {
        return position;
    }

    public long getTimeMillis() {
        return timeMillis;
    }

    public boolean isArchived() {
        return isArchived;
    }

    boolean needsArchive() {
        return state == State.ARCHIVED_ID || state == State.ARCHIVED_RECORD;
    }

    int estimateBytes() {
        return payload.length + 128;
    }
}
