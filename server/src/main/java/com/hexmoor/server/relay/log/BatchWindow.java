package com.hexmoor.server.relay.log;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The most recent batches, from which a replica can join the feed, and when the relay received them. */
public final class BatchWindow {
    private static final long RETENTION_NANOS = 1_500_000_000;
    private static final long SAMPLE_INTERVAL_NANOS = 5_000_000;
    private static final int MAX_SAMPLES = 4096;

    /** ringOffset counts every byte ever used, so that it orders batches. */
    private record Retained(long ringOffset, int byteCount, long receivedNanos) {}

    /** Copies of the batches. Keeping the messages themselves would make each young collection copy them. */
    private final byte[] ring;

    /** By start position. */
    private final TreeMap<Long, Retained> batches = new TreeMap<>();

    private final TreeMap<Long, Long> receivedNanosByStart = new TreeMap<>();
    private long nextRingOffset;
    private long nextSampleNanos;
    private LogCursor head;
    private long headNanos;

    public BatchWindow(LogCursor start, int ringBytes) {
        this.head = start;
        ring = new byte[ringBytes];
    }

    public LogCursor getHead() {
        return head;
    }

    /** Returns when the relay received the head's batch. */
    public long getHeadNanos() {
        return headNanos;
    }

    public long getStartPosition() {
        return batches.isEmpty() ? head.position() : batches.firstKey();
    }

    /** Takes space for a batch's encoding from the oldest batches, and returns its ring offset. */
    public long reserve(int byteCount, long nowNanos) {
        int spaceToEnd = ring.length - (int) (nextRingOffset % ring.length);
        long ringOffset = nextRingOffset + (byteCount > spaceToEnd ? spaceToEnd : 0);
        nextRingOffset = ringOffset + byteCount;
        removeExpired(nowNanos);
        return ringOffset;
    }

    /** Fills reserved space. Any thread may call this, in the order of the reservations. */
    public void copyBytes(long ringOffset, byte[] bytes, int offset, int byteCount) {
        if (byteCount <= ring.length) {
            System.arraycopy(bytes, offset, ring, (int) (ringOffset % ring.length), byteCount);
        }
    }

    /** Makes batch, whose bytes have been copied, the head. */
    public void add(Batch batch, long ringOffset, int byteCount, long nowNanos) {
        batches.put(batch.start().position(), new Retained(ringOffset, byteCount, nowNanos));
        removeExpired(nowNanos);
        head = batch.end();
        headNanos = nowNanos;
        if (nowNanos >= nextSampleNanos) {
            nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
            receivedNanosByStart.put(batch.start().position(), nowNanos);
            if (receivedNanosByStart.size() > MAX_SAMPLES) {
                receivedNanosByStart.pollFirstEntry();
            }
        }
    }

    /** Returns the retained batch that starts at cursor. */
    public @Nullable Batch findBatchAfter(LogCursor cursor) {
        Retained retained = batches.get(cursor.position());
        if (retained == null) {
            return null;
        }
        Batch batch = Batch.decode(
                new ByteReader().wrap(ring, (int) (retained.ringOffset % ring.length), retained.byteCount));
        return batch.start().equals(cursor) ? batch : null;
    }

    /** Returns for how long the relay has had the operation after position; 0 if it has none. */
    public long getLagNanos(long position, long nowNanos) {
        if (position >= head.position() || receivedNanosByStart.isEmpty()) {
            return 0;
        }
        var sample = receivedNanosByStart.floorEntry(position);
        return nowNanos - (sample == null ? receivedNanosByStart.firstEntry() : sample).getValue();
    }

    private void removeExpired(long nowNanos) {
        while (!batches.isEmpty() && isExpired(batches.firstEntry().getValue(), nowNanos)) {
            batches.pollFirstEntry();
        }
    }

    private boolean isExpired(Retained retained, long nowNanos) {
        return nextRingOffset - retained.ringOffset > ring.length
                || nowNanos - retained.receivedNanos > RETENTION_NANOS;
    }
}
