package com.hexmoor.server.process.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;

/** After each read, copies a decoder's undecoded bytes to a buffer of their size. They would retain the whole read buffer. */
public final class RemainderCompactor extends ChannelInboundHandlerAdapter {
    private RemainderCompactor() {}

    /** Appends a compactor and decoder to pipeline. */
    public static void addDecoder(ChannelPipeline pipeline, ByteToMessageDecoder decoder) {
        decoder.setCumulator(RemainderCompactor::cumulateInput);
        pipeline.addLast(new RemainderCompactor(), decoder);
    }

    /** Only a cumulator can replace a decoder's buffer, and only input calls it. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
    }

    private static ByteBuf cumulateInput(ByteBufAllocator allocator, ByteBuf remainder, ByteBuf input) {
        int byteCount = remainder.readableBytes();
        if (input.isReadable() || byteCount == 0 || byteCount == remainder.capacity()) {
            return ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, remainder, input);
        }
        ByteBuf copy = allocator.buffer(byteCount).writeBytes(remainder);
        remainder.release();
        input.release();
        return copy;
    }
}
