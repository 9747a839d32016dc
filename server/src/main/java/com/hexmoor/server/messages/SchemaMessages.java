package com.hexmoor.server.messages;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;

/** Encodes and parses the messages whose body has a protobuf schema. */
public final class SchemaMessages {
    private SchemaMessages() {}

    public static ByteWriter encodeMessage(MessageType type, MessageLite body) {
        byte[] bytes = body.toByteArray();
        return type.startMessage().writeBytes(bytes, 0, bytes.length);
    }

    /** Parses the rest of in, or throws MalformedDataException. */
    public static <T> T parseBody(Parser<T> parser, ByteReader in) {
        try {
            return parser.parseFrom(in.getArray(), in.getOffset(), in.getRemaining());
        } catch (InvalidProtocolBufferException exception) {
            throw new MalformedDataException("invalid protobuf message: " + exception.getMessage());
        }
    }
}
