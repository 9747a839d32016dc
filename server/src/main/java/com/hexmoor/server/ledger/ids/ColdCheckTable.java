package com.hexmoor.server.ledger.ids;

import org.jspecify.annotations.Nullable;

/** Checks by their keys. They are chained through their own fields, because unordered ids add one for every operation. */
final class ColdCheckTable {
    private static final int MIN_BUCKET_COUNT = 1024;
    private static final int SHRINK_RATIO = 256;

    private @Nullable ColdCheck[] buckets = new ColdCheck[MIN_BUCKET_COUNT];
    private int checkCount;

    @Nullable
    ColdCheck findCheck(long hash, long space, long high, long low) {
        if (checkCount == 0) {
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
            resizeTable(2 * buckets.length);
        }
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
        // Every claim reads a bucket, so the table must return to the cache after a burst.
        if (--checkCount * SHRINK_RATIO < buckets.length && buckets.length > MIN_BUCKET_COUNT) {
            resizeTable(buckets.length / 2);
        }
    }

    private void resizeTable(int bucketCount) {
        @Nullable ColdCheck[] previous = buckets;
        buckets = new ColdCheck[bucketCount];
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
