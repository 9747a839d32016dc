package com.hexmoor.server.gateway.retry;

/** Detects a connection that resends old operations, whose ids cannot be told from fresh ones if they are unordered. */
public final class RetryScore {
    /** Replicas have the records of younger originals in memory. */
    public static final long MIN_AGE_MILLIS = 1000;

    /** The score rises while more than one in this many operations is an old retry. */
    private static final int RETRY_WEIGHT = 8;

    /** The results of sequenced operations come much later than their admissions. */
    private static final int MAX_SCORE = 65_536;

    /** Ends the lookups soon after the resends that follow a failover. */
    private static final int MAX_MISS_COUNT = 512;

    private int score;
    private int missCount;

    public void addOldRetry() {
        missCount = 0;
        score = Math.min(MAX_SCORE, score + RETRY_WEIGHT);
    }

    /** Counts a lookup that found no duplicate. */
    public void addMiss() {
        missCount = Math.min(MAX_MISS_COUNT, missCount + 1);
        score = missCount == MAX_MISS_COUNT ? 0 : score;
    }

    public void addAdmissions(int operationCount) {
        score = Math.max(0, score - operationCount);
    }

    public boolean isResending(int minRetryCount) {
        return score >= minRetryCount * RETRY_WEIGHT;
    }
}
