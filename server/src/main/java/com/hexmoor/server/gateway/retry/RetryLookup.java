package com.hexmoor.server.gateway.retry;

/** One operation's lookup on each ledger where its id may be old. */
public final class RetryLookup {
    public enum State {
        /** A replica searches its local files. */
        SEARCHING,
        /** The search, or the original's record, needs the archive. */
        ARCHIVED,
        /** Final: the operation is to be sequenced. */
        ADMIT,
        /** Final: the getters describe the original. */
        DUPLICATE,
        /** Final: the check may need the archive or has found the id in use, and no two replicas have finished it alike. */
        UNREADABLE
    }

    /** What a replica reports of the id's first use. */
    record Original(int outcome, long position, long timeMillis) {}

    private static final Original NO_ORIGINAL = new Original(0, 0, 0);

    /** The principal and the canonical encoding. */
    final byte[] payload;

    final RetryUsage usage;
    private final int[] ledgers;

    // Bits by index in ledgers: those that have not answered, and those among them that need the archive.
    long pendingBits;
    long archiveBits;

    /** Likewise, the ledgers whose intervals of archived ids contain the id, or are unknown. */
    long coveredBits;

    State state = State.SEARCHING;

    /** When a replica first needed the archive. */
    long archiveStartNanos;

    /** Whether it has started while retries were shed, so that it is refused if its id is in use. */
    boolean skipsRecord;

    boolean isIdInUse;
    private Original agreedOriginal = NO_ORIGINAL;

    RetryLookup(byte[] payload, RetryUsage usage, int[] ledgers) {
        this.payload = payload;
        this.usage = usage;
        this.ledgers = ledgers;
        pendingBits = (1L << ledgers.length) - 1;
    }

    public State getState() {
        return state;
    }

    public boolean isFinished() {
        return state != State.SEARCHING && !needsArchive();
    }

    /** Returns whether a replica has found the id, so that the operation has no effect and others may pass it. */
    public boolean isIdInUse() {
        return isIdInUse;
    }

    /** Returns a ledger that needs the archive, or else one that has not answered, or else the first. */
    public int getLedger() {
        long ledgerBits = archiveBits == 0 ? pendingBits : archiveBits;
        return ledgers[ledgerBits == 0 ? 0 : Long.numberOfTrailingZeros(ledgerBits)];
    }

    public int getOutcome() {
        return agreedOriginal.outcome;
    }

    public long getPosition() {
        return agreedOriginal.position;
    }

    public long getTimeMillis() {
        return agreedOriginal.timeMillis;
    }

    void setAgreedOriginal(Original original) {
        agreedOriginal = original;
    }

    long getLedgerBit(int ledger) {
        int index = 0;
        while (ledgers[index] != ledger) {
            index++;
        }
        return 1L << index;
    }

    boolean awaitsLedger(int ledger) {
        return !isFinished() && (pendingBits & getLedgerBit(ledger)) != 0;
    }

    boolean needsArchive() {
        return state == State.ARCHIVED;
    }

    /** Returns whether it waits for the archive or for the record of an original. */
    boolean isDeferred() {
        return needsArchive() || (state == State.SEARCHING && isIdInUse);
    }

    int estimateBytes() {
        return payload.length + 128;
    }
}
