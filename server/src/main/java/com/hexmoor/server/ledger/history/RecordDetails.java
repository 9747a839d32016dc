package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.scheduling.rules.AccountTerms;

/**
 * The fields of a {@link HistoryRecord} that few records have. A field that is 0 or DEFAULT is not set. A record that has an
 * original changed no account, so it has no previous terms, and the two share the last field of the encoding.
 *
 * <pre>
 * varint (previous limit * 2 + low bit of the previous state), varint original position,
 * varint original time, or without an original the other bits of the previous state
 * </pre>
 */
record RecordDetails(AccountTerms previousTerms, long originalPosition, long originalTimeMillis) {
    static final RecordDetails NONE = new RecordDetails(AccountTerms.DEFAULT, 0, 0);

    /** Returns these details with the fields that are set in later replaced. */
    RecordDetails merge(RecordDetails later) {
        RecordDetails original = later.originalPosition != 0 ? later : this;
        return new RecordDetails(
                later.hasPreviousTerms() ? later.previousTerms : previousTerms,
                original.originalPosition,
                original.originalTimeMillis);
    }

    boolean hasPreviousTerms() {
        return !previousTerms.equals(AccountTerms.DEFAULT);
    }

    boolean isEmpty() {
        return originalPosition == 0 && !hasPreviousTerms();
    }

    void encode(ByteWriter out) {
        out.writeVarint(previousTerms.overdraftLimit() << 1 | (previousTerms.state() & 1))
                .writeVarint(originalPosition)
                .writeVarint(originalPosition != 0 ? originalTimeMillis : previousTerms.state() >> 1);
    }

    static RecordDetails decode(ByteReader in) {
        long termsWord = in.readVarint();
        long originalPosition = in.readVarint();
        long lastField = in.readVarint();
        int state = ((int) termsWord & 1) | (originalPosition != 0 ? 0 : (int) lastField << 1);
        return new RecordDetails(
                new AccountTerms(termsWord >>> 1, state), originalPosition, originalPosition != 0 ? lastField : 0);
    }
}
