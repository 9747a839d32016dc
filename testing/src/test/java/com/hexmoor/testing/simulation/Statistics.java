package com.hexmoor.testing.simulation;

import java.util.Map;
import java.util.TreeMap;

/** Named counts of what runs have exercised, which show whether a rare path is reached at all. It is thread-safe. */
final class Statistics {
    private final Map<String, Long> counts = new TreeMap<>();

    synchronized void addCount(String name, long count) {
        counts.merge(name, count, Long::sum);
    }

    void addAll(Statistics other) {
        other.getCounts().forEach(this::addCount);
    }

    synchronized Map<String, Long> getCounts() {
        return new TreeMap<>(counts);
    }
}
