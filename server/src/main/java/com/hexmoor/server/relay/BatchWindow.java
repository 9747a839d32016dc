package com.hexmoor.server.relay;

import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.LogCursor;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The most recent batches, from which a replica can join the feed, and when the relay received them. */
final class BatchWindow {
    private static final long RETENTION_NANOS = 1_500_000_000;
    private static final long SAMPLE_INTERVAL_NANOS = 5_000_000;
    private static final int MAX_SAMPLES = 4096;

    private record Retained(Batch batch, int byteCount, long receivedNanos) {}

    private final long maxBytes;

    /** By start position. */
    private final TreeMap<Long, Retained> batches = new TreeMap<>();

    private final TreeMap<Long, Long> receivedNanosByStart = new TreeMap<>();
    private long byteCount;
    private long nextSampleNanos;
    private LogCursor head;

    BatchWindow(LogCursor start, long maxBytes) {
        this.head = start;
        this.maxBytes = maxBytes;
    }

    LogCursor getHead() {
        return head;
    }

    long getStartPosition() {
        return batches.isEmpty() ? head.position() : batches.firstKey();
    }

    void add(Batch batch, int batchBytes, long nowNanos) {
        while (!batches.isEmpty()
                && (byteCount > maxBytes
                        || nowNanos - batches.firstEntry().getValue().receivedNanos > RETENTION_NANOS)) {
            byteCount -= batches.pollFirstEntry().getValue().byteCount;
        }
        batches.put(batch.start().position(), new Retained(batch, batchBytes, nowNanos));
        byteCount += batchBytes;
        head = batch.end();
        if (nowNanos >= nextSampleNanos) {
            nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
            receivedNanosByStart.put(batch.start().position(), nowNanos);
            if (receivedNanosByStart.size() > MAX_SAMPLES) {
                receivedNanosByStart.pollFirstEntry();
            }
        }
    }

    /** Returns the retained batch that starts at cursor. */
    @Nullable
    Batch findBatchAfter(LogCursor cursor) {
        Retained retained = batches.get(cursor.position());
        return retained != null && retained.batch.start().equals(cursor) ? retained.batch : null;
    }

    /** Returns for how long the relay has had the operation after position; 0 if it has none. */
    long getLagNanos(long position, long nowNanos) {
        if (position >= head.position() || receivedNanosByStart.isEmpty()) {
            return 0;
        }
        var sample = receivedNanosByStart.floorEntry(position);
        return nowNanos - (sample == null ? receivedNanosByStart.firstEntry() : sample).getValue();
    }
}
