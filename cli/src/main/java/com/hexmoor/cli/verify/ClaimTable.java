package com.hexmoor.cli.verify;

import static com.hexmoor.cli.verify.Fingerprints.appendValue;
import static com.hexmoor.cli.verify.Fingerprints.mixBits;

import com.hexmoor.protocol.codec.Outcome;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the first operation that named each (ledger, owner, id), in 24 bytes: a key fingerprint, a content
 * fingerprint, and the position and outcome. An independent hash picks the shard, so a key has 72 bits in all. Among
 * 500 million claims two keys collide with probability 3e-5, which would be reported as a false mismatch.
 */
final class ClaimTable {
    private static final int SHARD_BITS = 8;
    private static final int CONTENT = 1;
    private static final int POSITION_AND_OUTCOME = 2;
    private static final int OUTCOME_BITS = 16;

    record Claim(long content, long position, int outcome) {}

    /** Two independent hashes of an owner and an id. */
    record HashedId(long shardHash, long keyHash) {
        static HashedId hashId(long owner, long idHigh, long idLow) {
            return new HashedId(
                    appendValue(mixBits(idLow) + owner, idHigh),
                    appendValue(appendValue(mixBits(owner), idHigh), idLow));
        }

        /** An account number is claimed like an id, under an owner that is no principal. */
        static HashedId hashAccount(long number) {
            return hashId(-1, 0, number);
        }

        private long hashKey(int ledger) {
            long key = keyHash + ledger * 0x9E3779B97F4A7C15L;
            return key == 0 ? 1 : key;
        }
    }

    private final RecordTable[] shards =
            Stream.generate(() -> new RecordTable(3)).limit(1 << SHARD_BITS).toArray(RecordTable[]::new);

    /** Returns the existing claim, or else null after adding one whose outcome is COMMITTED. */
    @Nullable
    Claim claimId(HashedId id, int ledger, long content, long position) {
        RecordTable shard = getShard(id);
        int record = shard.findOrInsertRecord(id.hashKey(ledger));
        if (shard.getField(record, POSITION_AND_OUTCOME) != 0) {
            return readClaim(shard, record);
        }
        shard.setField(record, CONTENT, content);
        shard.setField(record, POSITION_AND_OUTCOME, position << OUTCOME_BITS | Outcome.COMMITTED);
        return null;
    }

    @Nullable
    Claim findClaim(HashedId id, int ledger) {
        int record = getShard(id).findRecord(id.hashKey(ledger));
        return record == RecordTable.NOT_FOUND ? null : readClaim(getShard(id), record);
    }

    /** Replaces the outcome of the claim that was added at position. */
    void setOutcome(HashedId id, int ledger, long position, int outcome) {
        RecordTable shard = getShard(id);
        shard.setField(shard.findRecord(id.hashKey(ledger)), POSITION_AND_OUTCOME, position << OUTCOME_BITS | outcome);
    }

    void prefetchClaim(HashedId id, int ledger, Prefetcher prefetcher) {
        getShard(id).prefetchRecord(id.hashKey(ledger), 3, prefetcher);
    }

    private static Claim readClaim(RecordTable shard, int record) {
        long packed = shard.getField(record, POSITION_AND_OUTCOME);
        return new Claim(shard.getField(record, CONTENT), packed >>> OUTCOME_BITS, (char) packed);
    }

    private RecordTable getShard(HashedId id) {
        return shards[(int) (id.shardHash() >>> (Long.SIZE - SHARD_BITS))];
    }
}
