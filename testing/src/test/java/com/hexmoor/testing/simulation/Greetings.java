package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.codec.ByteReader;

/** Rewrites the first message of a link in a message interceptor. */
final class Greetings {
    private static final int GREETING_TYPE = 120;
    private static final int NEWEST_PROTOCOL_OFFSET = 2;

    private Greetings() {}

    /** If message is a greeting, makes its receiver use protocol version 2 on that link. */
    static void limitToProtocolVersion2(ByteReader message) {
        if (message.getArray()[message.getOffset()] == GREETING_TYPE) {
            message.getArray()[message.getOffset() + NEWEST_PROTOCOL_OFFSET] = 2;
        }
    }
}
