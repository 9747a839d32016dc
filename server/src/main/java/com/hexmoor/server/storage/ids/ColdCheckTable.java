package com.hexmoor.server.storage.ids;

import org.jspecify.annotations.Nullable;

/** Checks by their keys. They are chained through their own fields, because unordered ids add one for every operation. */
final class ColdCheckTable {
    private static final int MIN_BUCKET_COUNT = 16;

    private @Nullable ColdCheck[] buckets = new ColdCheck[MIN_BUCKET_COUNT];
    private int checkCount;

    /** One bit for each check added since the table was empty, which spares most claims the buckets' cache miss. */
    private long hashBits;

    @Nullable
    ColdCheck findCheck(long hash, long space, long high, long low) {
        if ((hashBits >>> hash & 1) == 0) {
            return null;
        }
        ColdCheck check = buckets[getBucket(hash)];
        while (check != null && (check.key.low() != low || check.key.high() != high || check.key.space() != space)) {
            check = check.nextInBucket;
        }
        return check;
    }

    @Nullable
    ColdCheck findCheck(IdKey key) {
        return findCheck(key.hash(), key.space(), key.high(), key.low());
    }

    /** The table must lack check's key. */
    void addCheck(ColdCheck check) {
        if (2 * ++checkCount > buckets.length) {
            growTable();
        }
        hashBits |= 1L << check.key.hash();
        linkCheck(check);
    }

    /** Does nothing if the table lacks check. */
    void removeCheck(ColdCheck check) {
        int bucket = getBucket(check.key.hash());
        ColdCheck previous = null;
        for (ColdCheck current = buckets[bucket]; !check.equals(current); current = current.nextInBucket) {
            if (current == null) {
                return;
            }
            previous = current;
        }
        if (previous == null) {
            buckets[bucket] = check.nextInBucket;
        } else {
            previous.nextInBucket = check.nextInBucket;
        }
        check.nextInBucket = null;
        hashBits = --checkCount == 0 ? 0 : hashBits;
    }

    private void growTable() {
        @Nullable ColdCheck[] previous = buckets;
        buckets = new ColdCheck[2 * previous.length];
        for (ColdCheck first : previous) {
            for (ColdCheck check = first, next; check != null; check = next) {
                next = check.nextInBucket;
                linkCheck(check);
            }
        }
    }

    private void linkCheck(ColdCheck check) {
        int bucket = getBucket(check.key.hash());
        check.nextInBucket = buckets[bucket];
        buckets[bucket] = check;
    }

    private int getBucket(long hash) {
        return (int) hash & (buckets.length - 1);
    }
}
