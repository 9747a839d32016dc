package com.hexmoor.server.gateway.retry;

import com.hexmoor.server.rpc.Quorum;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
        /** Final: the check may need the archive, and no replica could finish it, or no two agree on the original. */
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

    /** Likewise, the ledgers on which one replica has answered, and its siblings are asked. */
    long confirmingBits;

    State state = State.SEARCHING;

    /** When a replica first needed the archive. */
    long archiveStartNanos;

    boolean isIdInUse;
    private Original agreedOriginal = NO_ORIGINAL;

    /** Null until a replica finds an original, so that a fresh id allocates no map. */
    private @Nullable Map<Integer, Quorum<Original>> originalsByLedger;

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

    /** Returns whether the state has ever been ARCHIVED_RECORD. */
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

    /** Returns the votes of ledger's computations. Replicas of different ledgers may have stored one computation's outcome. */
    Quorum<Original> getOrCreateQuorum(int ledger) {
        if (originalsByLedger == null) {
            originalsByLedger = new HashMap<>(2);
        }
        return originalsByLedger.computeIfAbsent(ledger, _ -> new Quorum<>());
    }

    /** Returns whether any replica has found an original. */
    boolean hasOriginal() {
        return originalsByLedger != null
                && originalsByLedger.values().stream().anyMatch(quorum -> quorum.getVoteCount() > 0);
    }

    void setAgreedOriginal(Original original) {
        agreedOriginal = original;
    }

    boolean isConfirming(int ledger) {
        return confirmingBits != 0 && (confirmingBits & getLedgerBit(ledger)) != 0;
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
        return state == State.ARCHIVED_ID || state == State.ARCHIVED_RECORD;
    }

    int estimateBytes() {
        return payload.length + 128;
    }
}
