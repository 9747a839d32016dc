package com.hexmoor.server.gateway.connection;

import com.hexmoor.protocol.effect.ClaimedKey;
import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.server.gateway.common.RefusalCause;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The refusals that one connection's later operations get too, so that none overtakes an operation that is retried. A
 * refusal fences only its cause, so an operation that avoids an unavailable or overloaded ledger is not refused for it.
 */
public final class RefusalFences {
    private static final int KEY_HASH_MASK = (1 << 17) - 1;

    private final Int2ObjectHashMap<RefusalCause> causesByLedger = new Int2ObjectHashMap<>();

    /** The hashes of the fenced accounts and ids. A collision only causes one more retry. */
    private @Nullable BitSet keyHashes;

    /** The cause of the latest refusal in keyHashes. */
    private @Nullable RefusalCause keyCause;

    void addFence(RefusalCause cause) {
        if (cause.fencedLedger != RefusalCause.NO_FENCE) {
            causesByLedger.put(cause.fencedLedger, cause);
        }
    }

    /** Returns the cause of a fence that covers operation, or null. */
    public @Nullable RefusalCause findCause(Effects operation) {
        if (causesByLedger.isEmpty()) {
            return null;
        }
        RefusalCause cause = causesByLedger.get(RefusalCause.ALL_LEDGERS);
        for (int index = 0; cause == null && index < operation.participantCount; index++) {
            cause = causesByLedger.get(operation.participants[index]);
        }
        return cause;
    }

    /** Fences the accounts and the id of operation, through which alone it can change another one's result. */
    public void addKeys(Effects operation, RefusalCause cause) {
        keyCause = cause;
        if (keyHashes == null) {
            keyHashes = new BitSet(KEY_HASH_MASK + 1);
        }
        for (int hash : hashKeys(operation)) {
            keyHashes.set(hash);
        }
    }

    /** Returns the cause of a fence on an account or the id of operation, or null. */
    public @Nullable RefusalCause findKeyCause(Effects operation) {
        return keyHashes != null && Arrays.stream(hashKeys(operation)).anyMatch(keyHashes::get) ? keyCause : null;
    }

    public void clearFences() {
        causesByLedger.clear();
        keyHashes = null;
    }

    private static int[] hashKeys(Effects operation) {
        var hashes = new int[2 + operation.legCount + operation.conditionCount];
        int count = 0;
        if (operation.getClaimedKey() == ClaimedKey.ID) {
            hashes[count++] = hashKey(~operation.idHigh, operation.idLow);
        }
        if (operation.administersAccount()) {
            hashes[count++] = hashKey(operation.ledger, operation.account);
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            hashes[count++] = hashKey(operation.legLedgers[leg], operation.legAccounts[leg]);
        }
        for (int index = 0; index < operation.conditionCount; index++) {
            hashes[count++] = hashKey(operation.conditionLedgers[index], operation.conditionAccounts[index]);
        }
        return Arrays.copyOf(hashes, count);
    }

    private static int hashKey(long high, long low) {
        return Hashing.hash(high * 0x9E3779B97F4A7C15L + low) & KEY_HASH_MASK;
    }
}
