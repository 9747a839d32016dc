package com.hexmoor.testing.benchmark;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.ids.IdCheckListener;
import com.hexmoor.server.ledger.ids.IdIndex;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.ledger.ids.IdRecords;
import com.hexmoor.server.ledger.ids.ReadAheadChecks;
import com.hexmoor.server.runtime.BackgroundQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * Runs an id index on real threads, and checks every answer. Ids are a function of the position of their first use, so it
 * needs no history. A retry of the id at position p has the position RETRY_OFFSET + p.
 */
final class IdIndexDriver implements IdRecords, IdCheckListener {
    static final String DIRECTORY = "ids";

    private static final long RETRY_OFFSET = 1L << 40;
    private static final long IDS_PER_MILLISECOND = 128;
    private static final int MAX_READ_AHEAD_IDS = 4096;
    private static final byte[] PAYLOAD = new byte[40];

    final IdIndex index;
    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    private final BenchmarkRuntime runtime;
    private final boolean isOrdered;
    private long pendingCount;
    private long searchedPosition;
    private long[] hashes = {};

    IdIndexDriver(BenchmarkRuntime runtime, byte @Nullable [] manifest, long memoryBytes, boolean isOrdered) {
        this.runtime = runtime;
        this.isOrdered = isOrdered;
        index = new IdIndex(runtime, 0, DIRECTORY, manifest, memoryBytes, this);
        // The inverse of the function by which submit derives an id from its hash.
        index.setKeyHasher((_, high, low) -> isOrdered ? low << 2 | (high & 3) : high);
    }

    private static long hashId(long firstPosition) {
        return AccountTable.hashAccount(firstPosition);
    }

    void claimIds(long firstPosition, int count) {
        awaitReadAhead(firstPosition, count);
        if (hashes.length < count) {
            hashes = new long[count];
        }
        for (int item = 0; item < count; item++) {
            hashes[item] = hashId(firstPosition + item);
        }
        prefetchSum += index.prefetchAll(hashes, count);
        for (long position = firstPosition; position < firstPosition + count; position++) {
            submit(position, position);
        }
    }

    void retryId(long firstPosition) {
        submit(RETRY_OFFSET + firstPosition, firstPosition);
    }

    void runUntil(BooleanSupplier condition) {
        runtime.runUntil(
                nowNanos -> {
                    index.deliverChecks(this);
                    return index.doWork(nowNanos);
                },
                condition);
    }

    void awaitChecks() {
        runUntil(() -> pendingCount == 0);
    }

    @Override
    public void onFresh(long position) {
        onRepeat(position, position, 0, Outcome.COMMITTED, true);
    }

    @Override
    public void onRepeat(long position, long originalPosition, long timeMillis, int outcome, boolean hasSameContent) {
        pendingCount--;
        checkFirstPosition(position, originalPosition);
    }

    @Override
    public long getLocalPosition() {
        return 0;
    }

    @Override
    public boolean isInMemory(long position) {
        return false;
    }

    @Override
    public boolean isSealed(long position) {
        return true;
    }

    @Override
    public Matcher getMatcher() {
        return new Matcher() {
            @Override
            public @Nullable Original matchRecord(long position, IdKey key, byte[] payload) {
                return key.hash() == hashId(position) ? new Original(position, 0, Outcome.COMMITTED, true) : null;
            }
        };
    }

    @Override
    public void scan(long maxPosition, BackgroundQueue queue, Consumer<Matcher> task, Runnable onDone) {
        queue.execute(() -> task.accept(getMatcher()), onDone);
    }

    private IdKey createKey(long firstPosition) {
        long hash = hashId(firstPosition);
        long high = isOrdered ? (firstPosition / IDS_PER_MILLISECOND) << 16 | 0x7000 | (hash & 0xFFF) : hash;
        long low = isOrdered ? Long.MIN_VALUE | hash >>> 2 : hash * 0x9E3779B97F4A7C15L;
        return new IdKey(hash, 1, high, low);
    }

    private void submit(long position, long firstPosition) {
        IdKey key = createKey(firstPosition);
        long result = index.claim(key.hash(), key.space(), key.high(), key.low(), position);
        if (result >= 0) {
            checkFirstPosition(position, result == IdIndex.FRESH ? position : result);
        } else {
            resolveClaim(position, firstPosition, result);
        }
    }

    private void resolveClaim(long position, long firstPosition, long claimResult) {
        IdKey key = createKey(firstPosition);
        // A retry's position is out of order, so it must not meet the searches of the fresh ids.
        if (position == firstPosition && index.searchWithoutWaiting(key, position, claimResult) == IdIndex.FRESH) {
            index.claimFresh(key, position);
        } else {
            pendingCount++;
            index.startCheck(key, position, claimResult, PAYLOAD);
        }
    }

    /** Searches for the fresh ids from firstPosition on as far ahead as a replica would, and waits for the first count of them. */
    private void awaitReadAhead(long firstPosition, int count) {
        ReadAheadChecks readAhead = index.getReadAhead();
        searchedPosition = Math.max(searchedPosition, firstPosition - 1);
        while (readAhead.isEnabled()
                && searchedPosition < firstPosition + MAX_READ_AHEAD_IDS
                && readAhead.hasCapacity(firstPosition - 1)) {
            searchedPosition++;
            index.startReadAhead(createKey(searchedPosition), searchedPosition, () -> PAYLOAD);
        }
        if (searchedPosition >= firstPosition) {
            runUntil(() -> !readAhead.isSearchingThrough(firstPosition + count - 1));
        }
    }

    private static void checkFirstPosition(long position, long firstPosition) {
        if (firstPosition != position % RETRY_OFFSET) {
            throw new IllegalStateException(
                    "the index returned firstPosition=" + firstPosition + ", expected=" + position % RETRY_OFFSET);
        }
    }
}
