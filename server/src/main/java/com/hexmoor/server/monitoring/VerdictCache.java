package com.hexmoor.server.monitoring;

import com.hexmoor.server.monitoring.TokenChecker.TokenVerdict;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Keeps the tokens that are in regular use working while no gateway can check them, without access to state hashes. */
final class VerdictCache {
    /** Twice the longest usual interval between two scrapes. */
    static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(2);

    private record Entry(TokenVerdict fallback, long lastUseNanos) {}

    private final Map<String, Entry> entriesByHash = new HashMap<>();

    /** Records the gateways' verdict on the token with hash, and returns the verdict to apply. */
    synchronized TokenVerdict resolveVerdict(String hash, TokenVerdict verdict, long nowNanos) {
        entriesByHash.values().removeIf(entry -> nowNanos - entry.lastUseNanos > MAX_IDLE_NANOS);
        Entry cached = entriesByHash.remove(hash);
        TokenVerdict resolved = verdict == TokenVerdict.UNKNOWN && cached != null ? cached.fallback : verdict;
        if (resolved != TokenVerdict.INVALID && resolved != TokenVerdict.UNKNOWN) {
            entriesByHash.put(hash, new Entry(resolved.getFallback(), nowNanos));
        }
        return resolved;
    }
}
