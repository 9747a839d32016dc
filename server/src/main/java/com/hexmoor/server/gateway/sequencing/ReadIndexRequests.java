package com.hexmoor.server.gateway.sequencing;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.runtime.Link;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/** A gateway's reads that wait for a position from the leader. Those made between two sends share one message. */
final class ReadIndexRequests {
    private static final long READ_TIMEOUT_NANOS = 2_000_000_000;
    private static final long READ_INTERVAL_NANOS = 1_000_000;

    /** How long after a chunk a request waits for the next one, whose packet it then shares. It exceeds a tick. */
    private static final long CHUNK_WAIT_NANOS = 3_000_000;

    private record PendingRead(long requestId, long startNanos, LongConsumer onPosition) {}

    private final ArrayDeque<PendingRead> reads = new ArrayDeque<>();
    private long lastReadId;
    private long lastReadSendNanos;
    private long lastChunkNanos;
    private boolean isReadInFlight;

    void addRequest(LongConsumer onPosition, long nowNanos) {
        reads.add(new PendingRead(lastReadId + 1, nowNanos, onPosition));
    }

    void expireRequests(long nowNanos) {
        while (!reads.isEmpty() && nowNanos - reads.getFirst().startNanos >= READ_TIMEOUT_NANOS) {
            reads.removeFirst().onPosition.accept(SequencerClient.NO_POSITION);
        }
    }

    /** Makes the next send ask again, as a new leader needs. */
    void resendRequest() {
        isReadInFlight = false;
    }

    /** Returns an id above all that have been sent. The waiting reads are sent again with a later one. */
    long allocateRequestId() {
        resendRequest();
        return ++lastReadId;
    }

    /** Returns the time at which to call again. hasSentChunk says whether link is written to at nowNanos anyway. */
    long sendRequest(Link link, ByteWriter out, long nowNanos, boolean hasSentChunk) {
        lastChunkNanos = hasSentChunk ? nowNanos : lastChunkNanos;
        if (reads.isEmpty() || (isReadInFlight && reads.getLast().requestId <= lastReadId)) {
            return Long.MAX_VALUE;
        }
        long dueNanos = Math.max(
                lastChunkNanos + CHUNK_WAIT_NANOS, isReadInFlight ? lastReadSendNanos + READ_INTERVAL_NANOS : 0);
        if (!hasSentChunk && nowNanos < dueNanos) {
            return dueNanos;
        }
        isReadInFlight = true;
        lastReadSendNanos = nowNanos;
        link.send(MessageType.READ_INDEX.startMessage(out.clear()).writeVarint(++lastReadId));
        return Long.MAX_VALUE;
    }

    void completeRequests(long requestId, long position) {
        isReadInFlight &= requestId < lastReadId;
        while (!reads.isEmpty() && reads.getFirst().requestId <= requestId) {
            reads.removeFirst().onPosition.accept(position);
        }
    }
}
