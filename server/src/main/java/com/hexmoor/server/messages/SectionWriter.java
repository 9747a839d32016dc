package com.hexmoor.server.messages;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.runtime.Link;

/**
 * Collects the sections for one link, and sends them in as few messages of one type as the size limit allows.
 *
 * <pre>
 * section: kind byte, varint subject, int byte count, body
 * </pre>
 */
public final class SectionWriter {
    /** Covers the message type, a section's header, and the fixed fields of its body. */
    private static final int OVERHEAD_BYTES = 128;

    /** A larger message would delay its first sections, and a ledger node would allocate it in its old generation. */
    private static final int PREFERRED_MESSAGE_BYTES = 128 << 10;

    /** Receives the sections of a message. */
    @FunctionalInterface
    public interface Handler {
        void onSection(int kind, int subject, ByteReader body);
    }

    private final Link link;
    private final int maxMessageBytes;
    private final ByteWriter out = new ByteWriter();

    /** The offset of the last section's body, or 0 if the message has no section. */
    private int bodyOffset;

    public SectionWriter(Link link, MessageType type) {
        this.link = link;
        maxMessageBytes = Math.min(link.getMaxMessageBytes(), PREFERRED_MESSAGE_BYTES);
        type.startMessage(out);
    }

    public static void decodeSections(ByteReader message, Handler handler) {
        while (message.hasRemaining()) {
            int kind = message.readByte();
            int subject = message.readVarintAsInt();
            int byteCount = message.readInt();
            byte[] bytes = message.getArray();
            handler.onSection(kind, subject, new ByteReader(bytes).wrap(bytes, message.skip(byteCount), byteCount));
        }
    }

    /** Returns the size at which a sender must split the variable part of a section. */
    public int getMaxPayloadBytes() {
        return maxMessageBytes - OVERHEAD_BYTES;
    }

    /** Starts a section that has only a few fixed fields, and returns the writer for its body. */
    public ByteWriter addSection(int kind, int subject) {
        return addSection(kind, subject, 0);
    }

    /** Starts a section whose variable part has payloadBytes, after sending the earlier ones if it would not fit. */
    public ByteWriter addSection(int kind, int subject, int payloadBytes) {
        if (out.getLength() + payloadBytes > getMaxPayloadBytes()) {
            flush();
        }
        finishSection();
        bodyOffset = out.writeByte(kind).writeVarint(subject).writeInt(0).getLength();
        return out;
    }

    public boolean hasOutput() {
        return bodyOffset != 0;
    }

    public void flush() {
        if (hasOutput()) {
            finishSection();
            link.send(out);
            out.truncate(1);
            bodyOffset = 0;
        }
    }

    private void finishSection() {
        if (hasOutput()) {
            Bytes.putInt(out.getArray(), bodyOffset - Integer.BYTES, out.getLength() - bodyOffset);
        }
    }
}
