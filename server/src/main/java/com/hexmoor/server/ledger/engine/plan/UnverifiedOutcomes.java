package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CorruptDataException;
import org.agrona.collections.Long2LongHashMap;

/** The outcomes in a replica's history that it has replayed without using them, until it has computed them itself. */
public final class UnverifiedOutcomes {
    private final Long2LongHashMap outcomesByPosition = new Long2LongHashMap(Outcome.UNDECIDED);

    public void addOutcome(long position, int storedOutcome) {
        if (storedOutcome != Outcome.UNDECIDED) {
            outcomesByPosition.put(position, storedOutcome);
        }
    }

    public boolean isEmpty() {
        return outcomesByPosition.isEmpty();
    }

    /** Returns whether the history already has outcome at position, and throws {@link CorruptDataException} if it has another. */
    boolean verifyOutcome(long position, int outcome) {
        long storedOutcome = isEmpty() ? Outcome.UNDECIDED : outcomesByPosition.remove(position);
        if (storedOutcome == Outcome.UNDECIDED) {
            return false;
        }
        if (storedOutcome != outcome) {
            throw new CorruptDataException("its history has outcome=%d at position=%d, but execution gives outcome=%d"
                    .formatted(storedOutcome, position, outcome));
        }
        return true;
    }
}
