package com.hexmoor.server.ledger.ids;

import java.util.LinkedHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The most recently used values that fit a memory limit, by name. It is thread-safe. */
final class LruCache<V> {
    private final LinkedHashMap<String, V> values = new LinkedHashMap<>(16, 0.75f, true);
    private final ToLongFunction<V> estimateBytes;
    private long freeBytes;

    LruCache(long maxBytes, ToLongFunction<V> estimateBytes) {
        this.estimateBytes = estimateBytes;
        freeBytes = maxBytes;
    }

    synchronized @Nullable V get(String name) {
        return values.get(name);
    }

    synchronized void put(String name, V value) {
        if (values.put(name, value) == null) {
            freeBytes -= estimateBytes.applyAsLong(value);
        }
        while (freeBytes < 0) {
            freeBytes += estimateBytes.applyAsLong(values.pollFirstEntry().getValue());
        }
    }
}
