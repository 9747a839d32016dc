package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CorruptDataException;
import org.agrona.collections.Long2LongHashMap;

/**
 * The outcomes in a replica's history that it has replayed without using them, until it has computed them itself. They may be
 * another computation's, so every reader of the history sees their records as undecided. Thread-safe.
 */
public final class UnverifiedOutcomes {
    private final Long2LongHashMap outcomesByPosition = new Long2LongHashMap(Outcome.UNDECIDED);

    /** Spares the readers of a verified history the lock. */
    private volatile boolean isEmpty = true;

    UnverifiedOutcomes() {}

    public synchronized void addOutcome(long position, int storedOutcome) {
        if (storedOutcome != Outcome.UNDECIDED) {
            outcomesByPosition.put(position, storedOutcome);
            isEmpty = false;
        }
    }

    public boolean isEmpty() {
        return isEmpty;
    }

    /** Returns whether the history already has outcome at position, and throws {@link CorruptDataException} if it has another. */
    public boolean verifyOutcome(long position, int outcome) {
        return !isEmpty && removeOutcome(position, outcome);
    }

    /** Returns UNDECIDED if storedOutcome, that of the record at position, is unverified, and otherwise storedOutcome. */
    int maskOutcome(long position, int storedOutcome) {
        return containsPosition(position) ? Outcome.UNDECIDED : storedOutcome;
    }

    public boolean containsPosition(long position) {
        if (isEmpty) {
            return false;
        }
        synchronized (this) {
            return outcomesByPosition.containsKey(position);
        }
    }

    private synchronized boolean removeOutcome(long position, int outcome) {
        long storedOutcome = outcomesByPosition.get(position);
        if (storedOutcome == Outcome.UNDECIDED) {
            return false;
        }
        if (storedOutcome != outcome) {
            throw new CorruptDataException("its history has outcome=%d at position=%d, but execution gives outcome=%d"
                    .formatted(storedOutcome, position, outcome));
        }
        outcomesByPosition.remove(position);
        isEmpty = outcomesByPosition.isEmpty();
        return true;
    }
}
