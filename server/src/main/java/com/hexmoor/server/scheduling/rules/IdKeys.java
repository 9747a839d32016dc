package com.hexmoor.server.scheduling.rules;

import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.server.files.SipHash;

/**
 * The keys that operations claim. Transfers and updates claim (principal, id). An open claims the account number, and
 * the creation of the ledger a key of its own, whoever the principal is.
 *
 * @param hasher has a secret key, which keeps a client from choosing ids that collide in the index
 */
public record IdKeys(SipHash hasher) {
    // Stored id files depend on these values.
    private static final long ACCOUNT_SPACE = -2;
    private static final long LEDGER_SPACE = -4;

    public long hashKey(long space, long high, long low) {
        return hasher.hashLongs(space, high, low);
    }

    /** Returns principal for an operation with an id, and a negative number for each other kind of key. */
    public static long getSpace(long principal, Effects operation) {
        return switch (operation.getClaimedKey()) {
            case ID -> principal;
            case ACCOUNT -> ACCOUNT_SPACE;
            case LEDGER -> LEDGER_SPACE;
        };
    }

    public static long getLow(Effects operation) {
        return operation.opensAccount() ? operation.account : operation.idLow;
    }
}
