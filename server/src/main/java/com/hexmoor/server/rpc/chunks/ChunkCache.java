package com.hexmoor.server.rpc.chunks;

import com.hexmoor.server.runtime.NodeRuntime;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The copies of chunks that a node has received in the last second. */
public final class ChunkCache {
    private static final long RETENTION_NANOS = 1_000_000_000;

    /** Counted for each entry, so that tiny chunks cannot exceed the budget. */
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    record Entry(ChunkCopy copy, long receivedNanos) {}

    private final SequencedMap<ChunkId, Entry> entries = new LinkedHashMap<>();
    private final NodeRuntime runtime;
    private final long maxBytes;
    private long byteCount;

    public ChunkCache(NodeRuntime runtime) {
        this.runtime = runtime;
        maxBytes = Math.clamp(runtime.getMemoryBytes() / 16, 1 << 20, 64 << 20);
    }

    public void addCopy(ChunkCopy copy) {
        addCopy(copy.computeId(), copy);
    }

    void addCopy(ChunkId id, ChunkCopy copy) {
        removeEntry(id);
        entries.put(id, new Entry(copy, runtime.getNanoTime()));
        byteCount += copy.chunk().length() + ENTRY_OVERHEAD_BYTES;
        evictEntries(runtime.getNanoTime());
    }

    void evictEntries(long nowNanos) {
        while (!entries.isEmpty()
                && (byteCount > maxBytes
                        || nowNanos - entries.firstEntry().getValue().receivedNanos > RETENTION_NANOS)) {
            removeEntry(entries.firstEntry().getKey());
        }
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    @Nullable
    Entry findEntry(ChunkId id) {
        return entries.get(id);
    }

    @Nullable
    Entry removeEntry(ChunkId id) {
        Entry entry = entries.remove(id);
        if (entry != null) {
            byteCount -= entry.copy.chunk().length() + ENTRY_OVERHEAD_BYTES;
        }
        return entry;
    }
}
