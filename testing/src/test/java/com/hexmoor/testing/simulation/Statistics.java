package com.hexmoor.testing.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Named counts of what runs have exercised, which show whether a rare path is reached at all. It is thread-safe. */
final class Statistics {
    private final Map<String, Long> counts = new HashMap<>();

    synchronized void addCount(String name, long count) {
        counts.merge(name, count, Long::sum);
    }

    /** Counts value in the bucket of the next power of two, padded so that the names sort by size. */
    void addSample(String name, long value) {
        String limit = Long.toString(Long.highestOneBit(value | 1) * 2);
        addCount(name + ".below_" + "0".repeat(Math.max(0, 7 - limit.length())) + limit, 1);
    }

    void addAll(Statistics other) {
        other.getCounts().forEach(this::addCount);
    }

    synchronized Map<String, Long> getCounts() {
        return new TreeMap<>(counts);
    }
}
