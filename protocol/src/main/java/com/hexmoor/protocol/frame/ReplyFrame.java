package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/** The answer to the {@link RequestFrame} with the same requestId. Replies come in any order. */
public record ReplyFrame(long requestId, Reply reply) {
    public void encode(ByteWriter out) {
        out.writeByte(FrameType.REPLY).writeVarint(requestId);
        reply.encode(out);
    }

    /** Decodes the frame after its type byte. */
    public static ReplyFrame decode(ByteReader in) {
        return new ReplyFrame(in.readVarint(), Reply.decode(in));
    }
}
