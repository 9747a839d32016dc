package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteWriter;

/** Records that no longer change, which any thread may append to a segment. */
interface WritableBlock {
    long lastPosition();

    long lastTimeMillis();

    int payloadBytes();

    boolean isDecided();

    /** Appends the encoding that {@link RecordBlock} describes. */
    void writeTo(ByteWriter out);
}
