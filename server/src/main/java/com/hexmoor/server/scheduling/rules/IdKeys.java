package com.hexmoor.server.scheduling.rules;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.ledger.ids.Version2Hash;

/**
 * The keys that operations claim. Transfers and updates claim (principal, id). An open claims the account number, and
 * the creation of the ledger a key of its own, whoever the principal is.
 *
 * @param hasher has a secret key, which keeps a client from choosing ids that collide in the index
 */
public record IdKeys(SipHash hasher) {
    public long hashKey(long space, long high, long low) {
        return hasher.hashLongs(space, high, low);
    }

    /** Returns principal for an operation with an id, and a negative number for each other type. */
    public static long getSpace(long principal, Operation operation) {
        return switch (operation.type) {
            case TRANSFER, UPDATE_ACCOUNT -> principal;
            case OPEN_ACCOUNT, CREATE_LEDGER -> -operation.type.getTag();
        };
    }

    public static long getLow(Operation operation) {
        return operation.type == Operation.OPEN_ACCOUNT ? operation.account : operation.idLow;
    }

    /** A bijective 64-bit finalizer. Stored hashes depend on it. */
    public static long mix(long value) {
        return Version2Hash.mixBits(value);
    }
}
