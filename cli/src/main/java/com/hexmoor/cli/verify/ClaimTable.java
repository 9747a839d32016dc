package com.hexmoor.cli.verify;

import static com.hexmoor.cli.verify.Fingerprints.appendValue;
import static com.hexmoor.cli.verify.Fingerprints.mixBits;

import org.jspecify.annotations.Nullable;

/**
 * Remembers the first operation that named each (ledger, owner, id), in 24 bytes: a key fingerprint, a content
 * fingerprint, and the position and outcome. An independent hash picks the shard, so a key has 72 bits in all. Among
 * 500 million claims two keys collide with probability 3e-5, and a collision reports a false mismatch; it hides none.
 */
final class ClaimTable {
    /** The owner of the claims on account numbers. No principal has this number. */
    static final long ACCOUNT_OWNER = -1;

    private static final int SHARD_BITS = 8;
    private static final int CONTENT = 1;
    private static final int POSITION_AND_OUTCOME = 2;
    private static final int OUTCOME_BITS = 16;

    record Claim(long content, long position, int outcome) {}

    private final @Nullable RecordTable[] shards = new RecordTable[1 << SHARD_BITS];

    @Nullable
    Claim findClaim(int ledger, long owner, long idHigh, long idLow) {
        RecordTable shard = getShard(ledger, owner, idHigh, idLow);
        int record = shard.findRecord(hashKey(ledger, owner, idHigh, idLow));
        if (record == RecordTable.NOT_FOUND) {
            return null;
        }
        long packed = shard.getField(record, POSITION_AND_OUTCOME);
        return new Claim(shard.getField(record, CONTENT), packed >>> OUTCOME_BITS, (char) packed);
    }

    void addClaimIfAbsent(int ledger, long owner, long idHigh, long idLow, long content, long position, int outcome) {
        RecordTable shard = getShard(ledger, owner, idHigh, idLow);
        long key = hashKey(ledger, owner, idHigh, idLow);
        if (shard.findRecord(key) == RecordTable.NOT_FOUND) {
            int record = shard.insertRecord(key);
            shard.setField(record, CONTENT, content);
            shard.setField(record, POSITION_AND_OUTCOME, position << OUTCOME_BITS | outcome);
        }
    }

    void prefetchClaim(int ledger, long owner, long idHigh, long idLow, Prefetcher prefetcher) {
        getShard(ledger, owner, idHigh, idLow).prefetchRecord(hashKey(ledger, owner, idHigh, idLow), 3, prefetcher);
    }

    private RecordTable getShard(int ledger, long owner, long idHigh, long idLow) {
        long hash = appendValue(appendValue(mixBits(idLow), idHigh), owner << 20 | ledger);
        int index = (int) (hash >>> (Long.SIZE - SHARD_BITS));
        RecordTable shard = shards[index];
        if (shard == null) {
            shard = new RecordTable(3);
            shards[index] = shard;
        }
        return shard;
    }

    private static long hashKey(int ledger, long owner, long idHigh, long idLow) {
        long hash = appendValue(appendValue(mixBits(owner << 20 | ledger), idHigh), idLow);
        return hash == 0 ? 1 : hash;
    }
}
