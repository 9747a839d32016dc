package com.hexmoor.server.ledger.recovery;

import com.hexmoor.server.runtime.CorruptDataException;
import org.agrona.collections.LongHashSet;

/**
 * Checks that a replica's balances add up to its opening balances, before it publishes or syncs what it has executed.
 *
 * <p>The files then lack the error, so loading them again removes it. An imbalance that recurs is in the files or in the log.
 * It is left to the comparison of hashes, because it may be the same on every replica.
 */
public final class ConservationCheck {
    /** The replica must load its files again. */
    public static final class ImbalanceException extends CorruptDataException {
        private static final long serialVersionUID = 1;

        ImbalanceException(long imbalance, long position) {
            super("the balances differ from the opening balances by amount=%d at position=%d"
                    .formatted(imbalance, position));
        }
    }

    /** The imbalances that have caused a load, until the history is durable through lastFailurePosition. */
    private final LongHashSet reportedImbalances = new LongHashSet();

    private long acceptedImbalance;
    private long lastFailurePosition;

    /** Throws {@link ImbalanceException} for a new imbalance other than 0. */
    public void checkImbalance(long imbalance, long executedPosition, long durablePosition) {
        if (imbalance != 0 && imbalance != acceptedImbalance && reportedImbalances.add(imbalance)) {
            lastFailurePosition = Math.max(lastFailurePosition, executedPosition);
            throw new ImbalanceException(imbalance, executedPosition);
        }
        acceptedImbalance = imbalance;
        if (!reportedImbalances.isEmpty() && durablePosition >= lastFailurePosition) {
            reportedImbalances.clear();
        }
    }
}
