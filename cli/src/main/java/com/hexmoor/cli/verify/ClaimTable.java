package com.hexmoor.cli.verify;

import static com.hexmoor.cli.verify.Fingerprints.appendValue;
import static com.hexmoor.cli.verify.Fingerprints.mixBits;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import java.util.stream.Stream;

/**
 * Remembers the first operation that named each (ledger, owner, id), in 24 bytes: a key fingerprint, a content
 * fingerprint above the outcome, and the position. An independent hash picks the shard, so a key has 72 bits in all. Among
 * 500 million claims two keys collide with probability 3e-5, which would be reported as a false mismatch.
 * The low 39 bits of a content fingerprint are compared only when an id is reused, and miss a conflict with probability 2e-12.
 */
final class ClaimTable {
    private static final int SHARD_BITS = 8;
    private static final int CONTENT_AND_OUTCOME = 1;
    private static final int POSITION = 2;

    /** What the earlier uses of an id make of an operation: a duplicate's outcome, a conflict, or UNDECIDED. */
    record Resolution(int outcome, long originalPosition) {
        private static final Resolution FIRST_USE = new Resolution(Outcome.UNDECIDED, 0);

        boolean isFirstUse() {
            return outcome == Outcome.UNDECIDED;
        }
    }

    /** Two independent hashes of an owner and an id. */
    record HashedId(long shardHash, long keyHash) {
        private static HashedId hashId(long owner, long idHigh, long idLow) {
            return new HashedId(
                    appendValue(mixBits(idLow) + owner, idHigh),
                    appendValue(appendValue(mixBits(owner), idHigh), idLow));
        }

        /** An account number or the position of a hold is claimed like an id, under an owner that is no principal. */
        static HashedId hashOperation(Operation operation, long principal) {
            return switch (operation.type) {
                case OPEN_ACCOUNT -> hashId(-1, 0, operation.account);
                case POST_HOLD, VOID_HOLD, EXPIRE_HOLD -> hashId(-2, 0, operation.holdPosition);
                case TRANSFER, HOLD, UPDATE_ACCOUNT, CREATE_LEDGER ->
                    hashId(principal, operation.idHigh, operation.idLow);
            };
        }

        private long hashKey(int ledger) {
            long key = keyHash + ledger * 0x9E3779B97F4A7C15L;
            return key == 0 ? 1 : key;
        }
    }

    private final RecordTable[] shards =
            Stream.generate(() -> new RecordTable(3)).limit(1 << SHARD_BITS).toArray(RecordTable[]::new);

    /** Reads only operation's type and participants. */
    Resolution findResolution(HashedId id, Operation operation, long content) {
        RecordTable shard = getShard(id);
        Resolution resolution = Resolution.FIRST_USE;
        for (int index = 0; index < operation.participantCount; index++) {
            int record = shard.findRecord(id.hashKey(operation.participants[index]));
            if (record == RecordTable.NOT_FOUND) {
                continue;
            }
            long packed = shard.getField(record, CONTENT_AND_OUTCOME);
            if ((packed & ~Outcome.TOTAL_MASK) != content << Outcome.TOTAL_BITS) {
                return new Resolution(Outcome.getConflict(operation.type == Operation.OPEN_ACCOUNT), 0);
            }
            resolution = new Resolution(
                    Outcome.markDuplicate((int) packed & Outcome.TOTAL_MASK), shard.getField(record, POSITION));
        }
        return resolution;
    }

    /**
     * Claims id on each participant where it is free. The outcome in a conflicting operation's claims is never used,
     * because each repeat of that operation conflicts again.
     */
    void addClaims(HashedId id, Operation operation, long content, long position, int outcome) {
        RecordTable shard = getShard(id);
        for (int index = 0; index < operation.participantCount; index++) {
            int record = shard.findOrInsertRecord(id.hashKey(operation.participants[index]));
            if (shard.getField(record, POSITION) == 0) {
                shard.setField(record, CONTENT_AND_OUTCOME, content << Outcome.TOTAL_BITS | outcome);
                shard.setField(record, POSITION, position);
            }
        }
    }

    void prefetchClaim(HashedId id, int ledger, Prefetcher prefetcher) {
        getShard(id).prefetchRecord(id.hashKey(ledger), 3, prefetcher);
    }

    private RecordTable getShard(HashedId id) {
        return shards[(int) (id.shardHash() >>> (Long.SIZE - SHARD_BITS))];
    }
}
