package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.ledger.accounts.AccountTable;
import java.util.Random;

/** Ways in which members choose ids. */
enum IdPattern {
    COUNTER,
    /** UUIDv7 from four clocks that differ by up to 150 ids. */
    UUID7,
    /** A counter for each of 20 random 64-bit prefixes. */
    PREFIXED,
    /** A counter for each of 2,000 decimal prefixes. */
    MANY_PREFIXES,
    /** A counter, of which one id in 200 is replaced by 128 random bits. */
    OUTLIERS,
    RANDOM,
    /** One principal with UUIDv7 and UUIDv4, and another with a counter. */
    MIXED;

    static IdKey createKey(long space, long high, long low) {
        long hash = AccountTable.hashAccount(AccountTable.hashAccount(AccountTable.hashAccount(space) ^ high) ^ low);
        return new IdKey(hash, space, high, low);
    }

    /** Distinct numbers give distinct keys. */
    IdKey createKey(long number, Random random) {
        return switch (this) {
            case COUNTER -> createKey(1, 0, number);
            case UUID7 -> {
                long millis = 1_800_000_000_000L + (number + 50L * random.nextInt(4)) / 10;
                TransferId id = TransferId.ofTime(millis, random.nextLong(), random.nextLong());
                yield createKey(2, id.high(), id.low());
            }
            case PREFIXED -> createKey(3, AccountTable.hashAccount(1 + number % 20), number / 20);
            case MANY_PREFIXES -> createKey(4, 0, number % 2000 * 1_000_000_000L + number / 2000);
            case OUTLIERS ->
                number % 200 == 0 ? createKey(5, random.nextLong(), random.nextLong()) : createKey(5, 0, number);
            case RANDOM -> createKey(6, random.nextLong(), random.nextLong());
            case MIXED ->
                switch (random.nextInt(3)) {
                    case 0 -> COUNTER.createKey(number, random);
                    case 1 -> UUID7.createKey(number, random);
                    default ->
                        createKey(2, (random.nextLong() & ~0xF000L) | 0x4000, Long.MIN_VALUE | random.nextLong() >>> 2);
                };
        };
    }
}
