package com.hexmoor.server.monitoring;

import com.hexmoor.server.monitoring.TokenChecker.TokenVerdict;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Keeps the tokens that are in regular use working while no gateway can check them, without access to state hashes. */
final class VerdictCache {
    /** Twice the longest usual interval between two scrapes. */
    static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final Map<String, Long> lastUseNanosByHash = new HashMap<>();

    /** Records the gateways' verdict on the token with hash, and returns the verdict to apply. */
    synchronized TokenVerdict resolveVerdict(String hash, TokenVerdict verdict, long nowNanos) {
        lastUseNanosByHash.values().removeIf(lastUseNanos -> nowNanos - lastUseNanos > MAX_IDLE_NANOS);
        boolean wasAccepted = lastUseNanosByHash.remove(hash) != null;
        if (verdict == TokenVerdict.INVALID || (verdict == TokenVerdict.UNKNOWN && !wasAccepted)) {
            return verdict;
        }
        lastUseNanosByHash.put(hash, nowNanos);
        return verdict == TokenVerdict.UNKNOWN ? TokenVerdict.RESTRICTED : verdict;
    }
}
