package com.hexmoor.cli.verify;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.codec.Outcome;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** The open holds of a {@link SerialExecutor}. Like the engine, it rejects a resolution of a part that is not open. It also compares the rest of the resolution with its hold. */
final class SerialHolds {
    /** The result of a resolution that no gateway may create. It equals no published outcome, so it is reported as a mismatch. */
    static final int INVALID_RESOLUTION = Outcome.encodeFailure(Outcome.MAX_CODE);

    /** partFingerprints has one for each leg. */
    @SuppressWarnings("ArrayRecordComponent") // No two are compared.
    private record OpenHold(long fingerprint, long[] partFingerprints) {}

    private final IntFunction<SerialLedger> ledgers;
    private final Map<Long, OpenHold> holdsByPosition = new HashMap<>();
    private long startPosition;

    SerialHolds(IntFunction<SerialLedger> ledgers) {
        this.ledgers = ledgers;
    }

    void setStartPosition(long position) {
        startPosition = position;
    }

    Set<Long> getOpenPositions() {
        return Collections.unmodifiableSet(holdsByPosition.keySet());
    }

    /** hold has passed its checks. */
    void openHold(Operation hold, long position) {
        var partFingerprints = new long[hold.legCount];
        Arrays.setAll(partFingerprints, leg -> hashPart(hold, leg));
        holdsByPosition.put(position, new OpenHold(Fingerprints.hashReservation(hold), partFingerprints));
        addReservedAmounts(hold, 1);
    }

    /** Applies the first resolution of a hold, and returns its outcome. */
    int resolveHold(Operation resolution, long timeMillis) {
        OpenHold hold = holdsByPosition.get(resolution.holdPosition);
        boolean precedesStart = resolution.holdPosition > 0 && resolution.holdPosition <= startPosition;
        for (int leg = 0; leg < resolution.legCount; leg++) {
            if (ledgers.apply(resolution.legLedgers[leg]).findAccount(resolution.legAccounts[leg]) == null) {
                return Outcome.encodeLegFailure(Outcome.ACCOUNT_NOT_FOUND, leg);
            }
            if (!precedesStart && (hold == null || !hasPart(hold, hashPart(resolution, leg)))) {
                return Outcome.encodeLegFailure(Outcome.HOLD_NOT_OPEN, leg);
            }
        }
        boolean isOverdue = timeMillis * 1000 >= resolution.holdUntilMicros;
        boolean isEarlyExpiry = resolution.type == OperationKind.EXPIRE_HOLD && !isOverdue;
        if (isEarlyExpiry
                || resolution.findInvalidValue() != null
                || (hold != null && hold.fingerprint != Fingerprints.hashReservation(resolution))) {
            return INVALID_RESOLUTION;
        }
        holdsByPosition.remove(resolution.holdPosition);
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

    private static boolean hasPart(OpenHold hold, long partFingerprint) {
        return Arrays.stream(hold.partFingerprints).anyMatch(fingerprint -> fingerprint == partFingerprint);
    }

    /** Returns the fingerprint of the deadline, and of the account of leg with its net amount. */
    private static long hashPart(Operation hold, int leg) {
        long hash = Fingerprints.appendValue(Fingerprints.mixBits(hold.holdUntilMicros), hold.legLedgers[leg]);
        return Fingerprints.appendValue(
                Fingerprints.appendValue(hash, hold.legAccounts[leg]),
                SerialExecutor.sumLegs(hold, hold.legLedgers[leg], hold.legAccounts[leg]));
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
