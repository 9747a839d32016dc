package com.hexmoor.server.process.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/** Collects the output of a buffered writer in one array for each write, so that it takes only the body's size. */
final class ResponseBuffer extends OutputStream {
    private final List<byte[]> chunks = new ArrayList<>();
    private final LongConsumer reserveChunk;

    /** reserveChunk gets the size of each array before its allocation, and may throw to refuse it. */
    ResponseBuffer(LongConsumer reserveChunk) {
        this.reserveChunk = reserveChunk;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        reserveChunk.accept(length);
        chunks.add(Arrays.copyOfRange(bytes, offset, offset + length));
    }

    ByteBuf wrapChunks() {
        return Unpooled.wrappedBuffer(chunks.toArray(byte[][]::new));
    }
}
