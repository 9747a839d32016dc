package com.hexmoor.server.process.net;

import com.hexmoor.protocol.codec.MalformedDataException;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies decrypted bytes straight into one array for each frame: a 4-byte big-endian length, then the message. An empty
 * frame is a ping. An idle decoder holds no buffer.
 */
public final class FrameDecoder {
    /** A first frame is a handshake, so an unauthenticated peer cannot make the node allocate more. */
    public static final int MAX_FIRST_FRAME_BYTES = 4096;

    private final int maxFrameBytes;

    private final Consumer<byte[]> onFrame;
    private boolean isFirstFrame;
    private int header;
    private int headerBytes;
    private byte @Nullable [] frame;
    private int filledBytes;
    private BufferBudget.@Nullable Reservation reservation;

    FrameDecoder(int maxFrameBytes, boolean expectsHandshake, Consumer<byte[]> onFrame) {
        this.maxFrameBytes = maxFrameBytes;
        this.isFirstFrame = expectsHandshake;

        this.onFrame = onFrame;
    }

    /** Charges large incomplete frames to newReservation from now on. Those of nodes have none. */
    void setReservation(BufferBudget.Reservation newReservation) {
        if (reservation != null) {
            reservation.release();
        }
        reservation = newReservation;
        reserveBytes(frame == null ? 0 : frame.length);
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
        return frame != null && frame.length > BufferBudget.UNRESERVED_BYTES;
    }

    /** Drops the incomplete frame. */
    void release() {
        frame = null;
        if (reservation != null) {
            reservation.release();
        }
    }

    private void reserveBytes(int length) {
        if (reservation != null && length > BufferBudget.UNRESERVED_BYTES && !reservation.tryResize(length)) {
            throw new MalformedDataException("frame length=" + length + " exceeds the share of client_buffer_bytes");
        }
    }

    private void startFrame(int length) {
        int limit = isFirstFrame ? MAX_FIRST_FRAME_BYTES : maxFrameBytes;
        if (length < 0 || length > limit) {
            throw new MalformedDataException(
                    "frame length=" + Integer.toUnsignedString(length) + " exceeds limit=" + limit);
        }
        reserveBytes(length);
        filledBytes = 0;
        frame = length == 0 ? null : new byte[length];
    }
}
