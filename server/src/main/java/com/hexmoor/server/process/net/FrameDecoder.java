package com.hexmoor.server.process.net;

import com.hexmoor.protocol.codec.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies decrypted bytes straight into one array for each frame: a 4-byte big-endian length, then the message. An empty
 * frame is a ping. An idle decoder holds no buffer.
 */
public final class FrameDecoder {
    /** A first frame is a greeting, so an unauthenticated peer cannot make the node allocate more. */
    public static final int MAX_FIRST_FRAME_BYTES = 4096;

    private static final int UNBUDGETED_BYTES = 16 << 10;

    private final int maxFrameBytes;
    private final @Nullable Semaphore budget;
    private final Consumer<byte[]> onFrame;
    private boolean isFirstFrame;
    private int header;
    private int headerBytes;
    private byte @Nullable [] frame;
    private int filledBytes;
    private int reservedBytes;

    /** @param budget permits, in bytes, for the large incomplete frames of all clients; null for a node */
    FrameDecoder(int maxFrameBytes, boolean expectsGreeting, @Nullable Semaphore budget, Consumer<byte[]> onFrame) {
        this.maxFrameBytes = maxFrameBytes;
        this.isFirstFrame = expectsGreeting;
        this.budget = budget;
        this.onFrame = onFrame;
    }

    /** Consumes all of input, or throws MalformedDataException. */
    void decode(ByteBuf input) {
        while (input.isReadable()) {
            byte[] target = frame;
            if (target == null) {
                header = header << 8 | input.readUnsignedByte();
                if (++headerBytes == Integer.BYTES) {
                    headerBytes = 0;
                    startFrame(header);
                }
                continue;
            }
            int byteCount = Math.min(input.readableBytes(), target.length - filledBytes);
            input.readBytes(target, filledBytes, byteCount);
            filledBytes += byteCount;
            if (filledBytes == target.length) {
                release();
                isFirstFrame = false;
                onFrame.accept(target);
            }
        }
    }

    /** Returns whether an incomplete frame holds part of the budget. */
    boolean holdsBudget() {
        return reservedBytes > 0;
    }

    /** Drops the incomplete frame. */
    void release() {
        frame = null;
        if (budget != null && reservedBytes > 0) {
            budget.release(reservedBytes);
            reservedBytes = 0;
        }
    }

    private void startFrame(int length) {
        int limit = isFirstFrame ? MAX_FIRST_FRAME_BYTES : maxFrameBytes;
        if (length < 0 || length > limit) {
            throw new MalformedDataException(
                    "frame length=" + Integer.toUnsignedString(length) + " exceeds limit=" + limit);
        }
        if (budget != null && length > UNBUDGETED_BYTES) {
            if (!budget.tryAcquire(length)) {
                throw new MalformedDataException("frame length=" + length + " exceeds the free client_buffer_bytes");
            }
            reservedBytes = length;
        }
        filledBytes = 0;
        frame = length == 0 ? null : new byte[length];
    }
}
