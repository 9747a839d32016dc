package com.hexmoor.server.cluster.tokens;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable hash map. A change copies one of its buckets, and shares the others with the previous version. */
final class CopyOnWriteMap<K, V> {
    private static final int BUCKET_BITS = 9;

    private final List<Map<K, V>> buckets;

    private CopyOnWriteMap(List<Map<K, V>> buckets) {
        this.buckets = buckets;
    }

    static <K, V> CopyOnWriteMap<K, V> copyOf(Map<K, V> entries) {
        List<Map<K, V>> buckets = new ArrayList<>(Collections.nCopies(1 << BUCKET_BITS, Map.of()));
        entries.forEach((key, value) -> {
            int index = computeIndex(key);
            if (buckets.get(index).isEmpty()) {
                buckets.set(index, new HashMap<>());
            }
            buckets.get(index).put(key, value);
        });
        return new CopyOnWriteMap<>(buckets);
    }

    @Nullable
    V get(K key) {
        return buckets.get(computeIndex(key)).get(key);
    }

    /** Returns the map in which key has value, or is absent if value is null. */
    CopyOnWriteMap<K, V> withValue(K key, @Nullable V value) {
        int index = computeIndex(key);
        var bucket = new HashMap<>(buckets.get(index));
        bucket.compute(key, (_, _) -> value);
        var changed = new ArrayList<>(buckets);
        changed.set(index, bucket);
        return new CopyOnWriteMap<>(changed);
    }

    /** Returns the values in no particular order. */
    Stream<V> streamValues() {
        return buckets.stream().flatMap(bucket -> bucket.values().stream());
    }

    /** Takes the high bits of a product, because a bucket's HashMap uses the low bits. */
    private static int computeIndex(Object key) {
        return (key.hashCode() * 0x9e3779b9) >>> (Integer.SIZE - BUCKET_BITS);
    }
}
