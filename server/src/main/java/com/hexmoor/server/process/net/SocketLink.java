package com.hexmoor.server.process.net;

import com.hexmoor.protocol.codec.ByteReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The node thread's end of a TLS connection. It collects an iteration's messages for one write. */
final class SocketLink extends ManagedLink {
    /** A client that leaves this much unread is disconnected. */
    private static final long MAX_CLIENT_QUEUED_BYTES = 64 << 20;

    /** A sender may be waiting for a queue of this size to shrink, so a completed write then triggers doWork. */
    private static final long WAKEUP_QUEUED_BYTES = 64 << 10;

    /** The small messages of an iteration share buffers of this size, from the second one on. */
    private static final int SHARED_BUFFER_BYTES = 2048;

    /** The objects of a buffer, its TLS record and its pending write. */
    private static final int BUFFER_OVERHEAD_BYTES = 512;

    private final LinkHandler handler;
    private final TrafficCounters counters;
    private final AtomicLong queuedBytes = new AtomicLong();
    private List<ByteBuf> frames = new ArrayList<>();
    private boolean hasSent;

    SocketLink(Transport transport, LinkHandler handler, int peer, Listener listener, boolean isAccepted) {
        super(transport.getLoop(), peer, listener, isAccepted);
        this.handler = handler;
        this.counters = transport.getCounters();
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        if (length < 1 || length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "message length=" + length + " is outside [1, " + MAX_MESSAGE_BYTES + "]");
        }
        if (getPeer() == CLIENT && queuedBytes.get() > MAX_CLIENT_QUEUED_BYTES) {
            close();
        }
        if (!isOpen()) {
            return;
        }
        if (!hasSent) {
            hasSent = true;
            handler.onFirstSend(new ByteReader().wrap(bytes, offset, length));
        }
        if (frames.isEmpty()) {
            loop.scheduleFlush(this::flush);
        }
        int frameBytes = Integer.BYTES + length;
        if (frames.isEmpty() || frames.getLast().writableBytes() < frameBytes) {
            frames.add(ByteBufAllocator.DEFAULT.directBuffer(
                    Math.max(frameBytes, frames.isEmpty() ? 0 : SHARED_BUFFER_BYTES)));
            queuedBytes.addAndGet(measureBuffer(frames.getLast()));
        }
        frames.getLast().writeInt(length).writeBytes(bytes, offset, length);
        counters.sentMessages.increment();
        counters.sentBytes.add(length);
    }

    @Override
    public long getQueuedBytes() {
        return queuedBytes.get();
    }

    @Override
    void closeConnection() {
        flush();
        handler.close();
    }

    /** Returns the memory that buffer holds while it is queued. */
    static long measureBuffer(ByteBuf buffer) {
        return (long) buffer.capacity() + BUFFER_OVERHEAD_BYTES;
    }

    /** Reports that the socket has accepted buffers that measure byteCount, or has failed. Thread-safe. */
    void onWritten(long byteCount) {
        if (queuedBytes.getAndAdd(-byteCount) >= WAKEUP_QUEUED_BYTES) {
            loop.post(() -> {});
        }
    }

    private void flush() {
        if (!frames.isEmpty()) {
            List<ByteBuf> batch = frames;
            frames = new ArrayList<>();
            handler.write(batch);
        }
    }
}
