package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/**
 * A call other than a submission. It gets exactly one {@link ReplyFrame} while the connection lasts.
 *
 * @param requestId chosen by the client; independent of operation numbers
 */
public record RequestFrame(long requestId, int timeoutMillis, Request request) {
    public void encode(ByteWriter out) {
        out.writeByte(FrameType.REQUEST).writeVarint(requestId).writeVarint(timeoutMillis);
        request.encode(out);
    }

    /** Decodes the frame after its type byte. */
    public static RequestFrame decode(ByteReader in) {
        return new RequestFrame(in.readVarint(), in.readVarintAsInt(), Request.decode(in));
    }
}
