package com.hexmoor.protocol.model;

import com.hexmoor.protocol.codec.HoldState;
import java.util.List;

/**
 * A log entry that posts, voids or expires a hold.
 *
 * @param hold the hold without its conditions, expiry and data, and with its resolver named
 * @param requestedState what the submitter asked for; never HELD
 * @param partialAmount the amount of a partial post, otherwise 0
 * @param isOverdue whether the entry, or the original of a {@link Duplicate}, was sequenced at or after the hold's deadline, and so
 *     executes as the expiry
 */
public record HoldResolution(
        Hold hold, long holdPosition, HoldState requestedState, long partialAmount, boolean isOverdue)
        implements LedgerOperation {
    /** Returns the hold's id. */
    @Override
    public TransferId id() {
        return hold.id();
    }

    /** Returns the hold's state if this entry commits. */
    public HoldState getResultingState() {
        return isOverdue ? HoldState.EXPIRED : requestedState;
    }

    /** Returns what a commit adds to the balances. It is empty unless the hold is posted. */
    public List<Leg> listPostedLegs() {
        if (getResultingState() != HoldState.POSTED) {
            return List.of();
        }
        return hold.transfer().legs().stream()
                .map(leg -> partialAmount == 0
                        ? leg
                        : new Leg(leg.ledger(), leg.account(), Long.signum(leg.amount()) * partialAmount))
                .toList();
    }
}
