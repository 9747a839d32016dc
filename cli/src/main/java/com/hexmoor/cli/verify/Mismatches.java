package com.hexmoor.cli.verify;

import java.util.ArrayList;
import java.util.List;

/** Counts the disagreements that a verification finds, and keeps the first few. Thread-safe. */
public final class Mismatches {
    private static final int MAX_DESCRIPTIONS = 20;

    private final List<String> descriptions = new ArrayList<>();
    private long count;

    public synchronized void addMismatch(String description) {
        if (count++ < MAX_DESCRIPTIONS) {
            descriptions.add(description);
        }
    }

    public synchronized long getCount() {
        return count;
    }

    /** Throws IllegalStateException that names the first mismatch, if there is one. */
    public synchronized void requireNone() {
        if (count > 0) {
            throw new IllegalStateException(
                    "verification found " + count + " mismatches; the first: " + descriptions.getFirst());
        }
    }

    public synchronized List<String> getDescriptions() {
        return List.copyOf(descriptions);
    }
}
