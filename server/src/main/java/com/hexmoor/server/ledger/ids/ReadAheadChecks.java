package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Searches for the ids of operations before they are executed, while many would otherwise need cold checks: because the runs are not in the
 * page cache, or during a flood of retries. Execution waits for the searches, and its claims then take their results.
 */
public final class ReadAheadChecks {
    /** Each slow claim adds this to the score, and each claim subtracts 1. */
    private static final int SLOW_CLAIM_SCORE = 64;

    private static final int ENABLING_SCORE = 16 * SLOW_CLAIM_SCORE;
    private static final int MAX_SCORE = 4 * ENABLING_SCORE;

    /** Bounds the searches whose operations are not yet executed. */
    private static final int MAX_SEARCH_COUNT = 2048;

    /** Without a result for this long the disk may hang, so execution continues with cold checks, which siblings can finish. */
    private static final long STALL_NANOS = 100_000_000;

    /** One operation's search. */
    final class Search implements IdLookup {
        final ColdCheck check;
        private final long position;
        private final long runVersion = tiers.getVersion();
        private final long removedCount = tiers.getRemovedCount();
        private boolean isFinished;
        private boolean hasResult;

        private Search(IdKey key, long position, byte[] payload) {
            this.position = position;
            check = new ColdCheck(key, 0, payload, this);
            check.isReadAhead = true;
        }

        @Override
        public void onResult(IdRecords.@Nullable Original original) {
            hasResult = true;
            finishSearch();
            if (original != null || check.hasMissedCache) {
                addSlowClaim();
            }
        }

        @Override
        public void onUnavailable(boolean isBusy) {
            finishSearch();
        }

        /** Returns the id's first use if it is decided. */
        IdRecords.@Nullable Original getOriginal() {
            return check.original == null || check.original.outcome() == Outcome.UNDECIDED ? null : check.original;
        }

        /** Returns true if no file has the id. A claim since the start of the search is in the buffers, or else in a run that the filter covers. */
        boolean provesAbsence(boolean mayBeFiltered) {
            return check.original == null
                    && removedCount == tiers.getRemovedCount()
                    && (!mayBeFiltered || runVersion == tiers.getVersion());
        }

        private void finishSearch() {
            isFinished = true;
            progressNanos = runtime.getNanoTime();
            while (!unfinished.isEmpty() && unfinished.element().isFinished) {
                unfinished.remove();
            }
        }
    }

    private final NodeRuntime runtime;
    private final IdTiers tiers;
    // Both are in the order of positions. The second starts with an unfinished search.
    private final ArrayDeque<Search> unclaimed = new ArrayDeque<>();
    private final ArrayDeque<Search> unfinished = new ArrayDeque<>();
    private long progressNanos;
    private long score;

    ReadAheadChecks(NodeRuntime runtime, IdTiers tiers) {
        this.runtime = runtime;
        this.tiers = tiers;
    }

    /** Returns whether the caller should pass the operations that it receives to {@link IdIndex#startReadAhead}. */
    public boolean isEnabled() {
        return score >= ENABLING_SCORE;
    }

    /** Returns whether more searches may start, once the operations through executedPosition need none. */
    public boolean hasCapacity(long executedPosition) {
        removeSearchesBefore(executedPosition + 1);
        return unclaimed.size() < MAX_SEARCH_COUNT && unfinished.size() < MAX_SEARCH_COUNT;
    }

    /** Returns whether a search for an operation through position is unfinished. */
    public boolean isSearchingThrough(long position) {
        return !unfinished.isEmpty() && unfinished.element().position <= position;
    }

    /** Returns the time from which execution must not wait for searches, or Long.MAX_VALUE if none is unfinished. */
    public long getTimeoutNanos() {
        return unfinished.isEmpty() ? Long.MAX_VALUE : progressNanos + STALL_NANOS;
    }

    void addClaims(long claimCount) {
        score = Math.max(0, score - claimCount);
    }

    /** Counts a claim that needs a cold check or a record from a file, or would without its search. */
    public void addSlowClaim() {
        score = Math.min(MAX_SCORE, score + SLOW_CLAIM_SCORE);
    }

    /** Positions must ascend. The caller starts the returned check. */
    ColdCheck addSearch(IdKey key, long position, byte[] payload) {
        var search = new Search(key, position, payload);
        progressNanos = unfinished.isEmpty() ? runtime.getNanoTime() : progressNanos;
        unclaimed.add(search);
        unfinished.add(search);
        return search.check;
    }

    /** Returns the search for the operation at position if it has a result. Positions must ascend. */
    @Nullable
    Search findResult(IdKey key, long position) {
        removeSearchesBefore(position);
        Search search = unclaimed.peek();
        return search != null && search.position == position && search.hasResult && search.check.key.equals(key)
                ? search
                : null;
    }

    private void removeSearchesBefore(long position) {
        while (!unclaimed.isEmpty() && unclaimed.element().position < position) {
            unclaimed.remove();
        }
    }
}
