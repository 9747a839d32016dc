package com.hexmoor.cli.verify;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.codec.Outcome;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** The open holds of a {@link SerialExecutor}. Unlike the engine, it compares each resolution with the hold that it names. */
final class SerialHolds {
    /** The result of a resolution that no gateway may create. It equals no published outcome, so it is reported as a mismatch. */
    static final int INVALID_RESOLUTION = Outcome.encodeFailure(Outcome.MAX_CODE);

    private final IntFunction<SerialLedger> ledgers;
    private final Map<Long, Long> fingerprintsByPosition = new HashMap<>();
    private long startPosition;

    SerialHolds(IntFunction<SerialLedger> ledgers) {
        this.ledgers = ledgers;
    }

    void setStartPosition(long position) {
        startPosition = position;
    }

    Set<Long> getOpenPositions() {
        return Collections.unmodifiableSet(fingerprintsByPosition.keySet());
    }

    /** hold has passed its checks. */
    void openHold(Operation hold, long position) {
        fingerprintsByPosition.put(position, Fingerprints.hashReservation(hold));
        addReservedAmounts(hold, 1);
    }

    /** Applies the first resolution of a hold, and returns its outcome. */
    int resolveHold(Operation resolution, long timeMillis) {
        boolean isOverdue = timeMillis * 1000 >= resolution.holdUntilMicros;
        boolean isEarlyExpiry = resolution.type == OperationKind.EXPIRE_HOLD && !isOverdue;
        if (isEarlyExpiry
                || resolution.findInvalidValue() != null
                || (resolution.holdPosition > startPosition
                        && !fingerprintsByPosition.remove(
                                resolution.holdPosition, Fingerprints.hashReservation(resolution)))) {
            return INVALID_RESOLUTION;
        }
        addReservedAmounts(resolution, -1);
        if (resolution.type == OperationKind.POST_HOLD && !isOverdue) {
            long partialAmount = resolution.partialAmount;
            for (int leg = 0; leg < resolution.legCount; leg++) {
                long amount = resolution.legAmounts[leg];
                ledgers.apply(resolution.legLedgers[leg])
                        .addToBalance(
                                resolution.legAccounts[leg],
                                partialAmount == 0 ? amount : amount < 0 ? -partialAmount : partialAmount);
            }
        }
        return Outcome.COMMITTED;
    }

    private void addReservedAmounts(Operation hold, int sign) {
        for (int leg = 0; leg < hold.legCount; leg++) {
            long amount = sign * hold.legAmounts[leg];
            boolean isDebited = SerialExecutor.sumLegs(hold, hold.legLedgers[leg], hold.legAccounts[leg]) < 0;
            ledgers.apply(hold.legLedgers[leg])
                    .addToReserved(hold.legAccounts[leg], isDebited ? -amount : 0, isDebited ? 0 : amount);
        }
    }
}
