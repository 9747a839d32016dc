package com.hexmoor.server.ledger.ids;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One background search for the operation that claimed an id, for a later operation or for a lookup. The index proposes
 * candidates, and their records or digests decide. One thread at a time uses it.
 */
final class ColdCheck {
    private static final long[] NO_CANDIDATES = {};

    enum State {
        /** The index must be searched. */
        SEARCH,
        /** The search needs a file that is only in the archive. */
        ARCHIVE_SEARCH,
        /** The candidates' records must be compared. */
        MATCH,
        /** The original is known, or there is none. */
        DONE
    }

    final IdKey key;
    /** The operation's position; 0 for a lookup. */
    final long position;

    final byte[] payload;
    final @Nullable IdLookup lookup;

    State state = State.SEARCH;
    /** Whether it is a lookup for which the execution of an operation waits. */
    boolean isReadAhead;

    /** Whether its search has needed the disk. */
    boolean hasMissedCache;

    /** Whether the filter left open that the runs which it covers hold the key. */
    boolean mayBeFiltered;
    /** Whether the search continues after a candidate, because the first was another id's. */
    boolean isExhaustive;
    /** Whether a candidate has no digest, so that its record must be read. */
    boolean lacksDigest;
    /** Whether the last step needed something that is unavailable. */
    boolean hasFailed;

    /** Whether it has waited for the archive or a retry. Only the node thread uses it. */
    boolean isSlow;

    /** Whether its result has been reported, possibly while a task still runs it. Only the node thread uses it. */
    boolean isDelivered;

    /** The sealed partitions through this position are known to lack the key. */
    long skippedPosition;

    /** The end of the first file that the last search has found only in the archive. */
    long archivedFilePosition;

    /** The end of the sealed partitions in the last search. */
    long viewPosition;

    @Nullable
    ColdCheck nextInBucket;

    long[] candidates = NO_CANDIDATES;
    /** Whether the original was sealed, and therefore decided, before its record was last read. */
    boolean isOriginalSealed;

    IdRecords.@Nullable Original original;

    /** Whether it waits for an earlier check of the same key, instead of searching. */
    boolean isFollower;

    List<ColdCheck> followers = List.of();
    long startNanos;
    /** When it began to wait for the local disk. */
    long queuedNanos;

    // The list of unfinished operations' checks.
    @Nullable
    ColdCheck older;

    @Nullable
    ColdCheck newer;

    ColdCheck(IdKey key, long position, byte[] payload, @Nullable IdLookup lookup) {
        this.key = key;
        this.position = position;
        this.payload = payload;
        this.lookup = lookup;
    }

    /** Returns the heap of a lookup or of its cached result. */
    static int estimateBytes(byte[] payload) {
        return payload.length + 200;
    }

    /** Returns whether execution waits for it, so that it precedes other lookups. */
    boolean isUrgent() {
        return lookup == null || isReadAhead;
    }

    /** Returns whether a gateway has sent it with an operation, and may refuse that operation instead. */
    boolean isRetryLookup() {
        return !isUrgent() && payload.length > 0;
    }

    boolean skipsRecord() {
        return lookup != null && lookup.skipsRecord();
    }

    long getOldestCandidate() {
        long oldest = Long.MAX_VALUE;
        for (long candidate : candidates) {
            oldest = Math.min(oldest, candidate);
        }
        return oldest;
    }

    long getNewestCandidate() {
        long newest = 0;
        for (long candidate : candidates) {
            newest = Math.max(newest, candidate);
        }
        return newest;
    }

    boolean isIn(IdIntervals intervals) {
        return intervals.contains(IdKey.getDomain(key.space(), key.high(), key.low()), key.high(), key.low());
    }

    boolean mayBeCold(IdView view) {
        return view.mayBeCold(IdKey.getDomain(key.space(), key.high(), key.low()), key.high(), key.low());
    }

    void addCandidate(long candidate) {
        candidates = Arrays.copyOf(candidates, candidates.length + 1);
        candidates[candidates.length - 1] = candidate;
    }

    boolean hasCandidates() {
        return candidates.length > 0;
    }

    void clearCandidates() {
        candidates = NO_CANDIDATES;
        lacksDigest = false;
    }

    /** Skips the search. */
    void setOriginalPosition(long originalPosition) {
        candidates = new long[] {originalPosition};
        state = State.MATCH;
    }

    void addFollower(ColdCheck follower) {
        if (followers.isEmpty()) {
            followers = new ArrayList<>();
        }
        followers.add(follower);
        follower.isFollower = true;
    }

    void matchCandidates(IdRecords.Matcher matcher) {
        IdRecords.Original found = null;
        for (int index = 0; index < candidates.length && found == null; index++) {
            found = matcher.matchRecord(candidates[index], key, payload);
        }
        finishMatch(found);
    }

    /** found is null if every candidate is another id's. */
    void finishMatch(IdRecords.@Nullable Original found) {
        original = found;
        state = original != null || isExhaustive ? State.DONE : State.SEARCH;
        isExhaustive = true;
    }
}
