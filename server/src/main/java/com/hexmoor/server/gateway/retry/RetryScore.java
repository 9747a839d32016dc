package com.hexmoor.server.gateway.retry;

/** Detects a connection that resends old operations, whose ids cannot be told from fresh ones if they are unordered. */
public final class RetryScore {
    /** Replicas have the records of younger originals in memory. */
    public static final long MIN_AGE_MILLIS = 1000;

    /** The score rises while more than one in this many operations is an old retry. */
    private static final int RETRY_WEIGHT = 8;

    /** The results of sequenced operations come much later than their admissions. */
    private static final int MAX_SCORE = 65_536;

    private int score;

    public void addOldRetry() {
        score = Math.min(MAX_SCORE, score + RETRY_WEIGHT);
    }

    public void addAdmissions(int operationCount) {
        score = Math.max(0, score - operationCount);
    }

    public boolean isResending(int minRetryCount) {
        return score >= minRetryCount * RETRY_WEIGHT;
    }
}
