package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.codec.Varints;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.ledger.ids.IdRecords;
import com.hexmoor.server.scheduling.rules.IdKeys;
import org.jspecify.annotations.Nullable;

/** Compares operations with stored records, for one thread. */
final class RecordMatcher {
    private final ByteReader reader = new ByteReader();
    private final ByteReader otherReader = new ByteReader();
    private final Operation decoded = new Operation();

    /** Returns record as the original of payload, or null if it claims another key. */
    IdRecords.@Nullable Original matchRecord(HistoryRecord record, IdKey key, byte[] payload) {
        if (!claimsKey(record, key)) {
            return null;
        }
        boolean isSame = payload.length > 0 && hasSameContent(record, payload, 0, payload.length);
        return new IdRecords.Original(record.position, record.timeMillis, record.outcome, isSame);
    }

    boolean claimsKey(HistoryRecord record, IdKey key) {
        return decodeRecord(record) == key.space()
                && IdKeys.getHigh(decoded) == key.high()
                && IdKeys.getLow(decoded) == key.low();
    }

    /** No principal is part of the content: any admin may repeat an opening, and a retry may have other approvers. */
    boolean hasSameContent(HistoryRecord record, byte[] payload, int offset, int length) {
        return RecordPayload.hasSameContent(
                record.wrapPayload(reader), otherReader.wrap(payload, offset, length), decoded);
    }

    /** Returns a hash that is equal for the payloads that {@link #hasSameContent} accepts. */
    long hashContent(SipHash hasher, byte[] payload) {
        RecordPayload.decodeOperation(reader.wrap(payload, 0, payload.length), decoded);
        return hashOperation(hasher, payload, 0, reader.getOffset());
    }

    /** Hashes the operation of the payload at payloadOffset, which ends at endOffset. */
    static long hashOperation(SipHash hasher, byte[] bytes, int payloadOffset, int endOffset) {
        int startOffset = Varints.findShortEnd(bytes, payloadOffset);
        return hasher.hashBytes(bytes, startOffset, endOffset - startOffset);
    }

    /** Returns the space of the decoded operation. */
    private long decodeRecord(HistoryRecord record) {
        return IdKeys.getSpace(RecordPayload.decodeOperation(record.wrapPayload(reader), decoded), decoded);
    }
}
