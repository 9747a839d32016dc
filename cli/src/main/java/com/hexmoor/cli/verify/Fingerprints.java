package com.hexmoor.cli.verify;

import com.hexmoor.protocol.codec.Operation;

/** 64-bit fingerprints. They detect accidental differences and are not collision resistant against an adversary. */
public final class Fingerprints {
    private Fingerprints() {}

    /** The SplitMix64 step: a bijection in which every input bit affects every output bit. */
    public static long mixBits(long value) {
        long bits = value + 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    /** Returns the fingerprint of a sequence, given that of its prefix and its next value. */
    public static long appendValue(long fingerprint, long value) {
        return mixBits(fingerprint ^ value);
    }

    /** Returns the fingerprint of every value that makes two operations the same or different. */
    public static long hashContent(Operation operation) {
        long kindHash = mixBits(operation.type.getTag());
        long idHash = appendValue(appendValue(kindHash, operation.idHigh), operation.idLow);
        return switch (operation.type) {
            case TRANSFER -> hashTransfer(idHash, operation);
            case HOLD -> hashHold(idHash, operation);
            case POST_HOLD, VOID_HOLD, EXPIRE_HOLD ->
                appendValue(appendValue(hashHold(idHash, operation), operation.holdPosition), operation.partialAmount);
            // An open has no id, so whatever the id fields hold is ignored.
            case OPEN_ACCOUNT -> hashAccountValues(appendValue(kindHash, operation.openingBalance), operation);
            case UPDATE_ACCOUNT -> hashAccountValues(idHash, operation);
            case CREATE_LEDGER -> appendValue(kindHash, operation.ledger);
        };
    }

    /** Returns the fingerprint of the id, the deadline and the legs, which a resolution must repeat from its hold. */
    static long hashReservation(Operation hold) {
        return hashLegs(appendValue(appendValue(mixBits(hold.idHigh), hold.idLow), hold.holdUntilMicros), hold);
    }

    private static long hashHold(long idHash, Operation hold) {
        long hash = appendValue(hashTransfer(idHash, hold), hold.holdUntilMicros);
        return hold.resolver.chars().asLongStream().reduce(hash, Fingerprints::appendValue);
    }

    private static long hashLegs(long prefixHash, Operation transfer) {
        long hash = prefixHash;
        for (int leg = 0; leg < transfer.legCount; leg++) {
            hash = appendValue(hash, transfer.legLedgers[leg]);
            hash = appendValue(appendValue(hash, transfer.legAccounts[leg]), transfer.legAmounts[leg]);
        }
        return hash;
    }

    private static long hashAccountValues(long prefixHash, Operation operation) {
        long hash = appendValue(appendValue(prefixHash, operation.ledger), operation.account);
        return appendValue(appendValue(hash, operation.overdraftLimit), operation.state);
    }

    private static long hashTransfer(long idHash, Operation transfer) {
        long hash = appendValue(
                idHash, (long) transfer.textLength << 16 | transfer.conditionCount << 8 | transfer.legCount);
        hash = hashLegs(transfer.overridesState ? mixBits(hash) : hash, transfer);
        for (int index = 0; index < transfer.conditionCount; index++) {
            hash = appendValue(appendValue(hash, transfer.conditionLedgers[index]), transfer.conditionAccounts[index]);
            hash = appendValue(appendValue(hash, transfer.conditionMinimums[index]), transfer.conditionMaximums[index]);
        }
        for (int index = 0; index < transfer.textLength; index++) {
            hash = appendValue(hash, transfer.text[index]);
        }
        if (transfer.hasData) {
            hash = appendValue(hash, transfer.data.length);
            for (byte value : transfer.data) {
                hash = appendValue(hash, value);
            }
        }
        return appendValue(hash, transfer.expiresAtMicros);
    }
}
