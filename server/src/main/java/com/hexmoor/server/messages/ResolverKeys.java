package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.effect.HoldEffect;
import java.util.List;

/**
 * The keys by which holds are matched with the readers that may resolve them. They are negative, so that they share an index with
 * account numbers. Names can share a key, so a match must be confirmed.
 */
public final class ResolverKeys {
    public static final long NO_KEY = 0;

    private ResolverKeys() {}

    /** Returns the keys of the holds that name a principal as their resolver, and of its own that name none. */
    public static List<Long> listKeys(String principal, long principalNumber) {
        return List.of(computeNameKey(principal), computeNumberKey(principalNumber));
    }

    /** Returns the key of operation if it is a hold with a leg on ledger, and otherwise NO_KEY. */
    public static long findKey(Operation operation, long submitter, int ledger) {
        if (operation.getHoldEffect() != HoldEffect.RESERVE || !operation.hasLegOn(ledger)) {
            return NO_KEY;
        }
        return operation.resolver.isEmpty() ? computeNumberKey(submitter) : computeNameKey(operation.resolver);
    }

    private static long computeNameKey(String principal) {
        return Long.MIN_VALUE + Integer.toUnsignedLong(principal.hashCode());
    }

    private static long computeNumberKey(long principalNumber) {
        return -1 - principalNumber;
    }
}
