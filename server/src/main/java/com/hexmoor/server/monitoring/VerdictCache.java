package com.hexmoor.server.monitoring;

import com.hexmoor.server.monitoring.TokenChecker.TokenVerdict;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Accepts a recently confirmed token, without access to state hashes, while no gateway can check it. */
final class VerdictCache {
    /** An isolated node cannot know of a revocation, so this bounds how long it serves a revoked token. */
    static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(60);

    private record Entry(TokenVerdict fallback, long confirmedNanos) {}

    private final Map<String, Entry> entriesByHash = new HashMap<>();

    /** Records the gateways' verdict on the token with hash, and returns the verdict to apply. */
    synchronized TokenVerdict resolveVerdict(String hash, TokenVerdict verdict, long nowNanos) {
        entriesByHash.values().removeIf(entry -> nowNanos - entry.confirmedNanos > MAX_AGE_NANOS);
        switch (verdict) {
            case READS_LOG -> entriesByHash.put(hash, new Entry(TokenVerdict.RESTRICTED, nowNanos));
            case RESTRICTED, SCOPED -> entriesByHash.put(hash, new Entry(verdict, nowNanos));
            case INVALID -> entriesByHash.remove(hash);
            case UNKNOWN -> {
                Entry cached = entriesByHash.get(hash);
                return cached == null ? verdict : cached.fallback;
            }
        }
        return verdict;
    }
}
