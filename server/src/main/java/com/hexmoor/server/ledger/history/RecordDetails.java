package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;

/** The fields of a {@link HistoryRecord} that few records have. A field that is 0 is not set. */
record RecordDetails(long previousTerms, long originalPosition, long originalTimeMillis) {
    static final RecordDetails NONE = new RecordDetails(0, 0, 0);

    /** Returns these details with the fields that are set in later replaced. */
    RecordDetails merge(RecordDetails later) {
        RecordDetails original = later.originalPosition != 0 ? later : this;
        return new RecordDetails(
                later.previousTerms != 0 ? later.previousTerms : previousTerms,
                original.originalPosition,
                original.originalTimeMillis);
    }

    boolean isEmpty() {
        return (previousTerms | originalPosition) == 0;
    }

    void encode(ByteWriter out) {
        out.writeVarint(Long.rotateLeft(previousTerms, 1))
                .writeVarint(originalPosition)
                .writeVarint(originalTimeMillis);
    }

    static RecordDetails decode(ByteReader in) {
        return new RecordDetails(Long.rotateRight(in.readVarint(), 1), in.readVarint(), in.readVarint());
    }
}
