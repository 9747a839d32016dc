package com.hexmoor.server.ledger.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.ledger.ids.IdRecords;
import com.hexmoor.server.scheduling.rules.IdKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Compares operations with stored records, for one thread. */
final class RecordMatcher {
    private final ByteReader reader = new ByteReader();
    private final Operation decoded = new Operation();

    /** Returns record as the original of payload, or null if it claims another key. */
    IdRecords.@Nullable Original matchRecord(HistoryRecord record, IdKey key, byte[] payload) {
        if (decodeRecord(record) != key.space()
                || decoded.idHigh != key.high()
                || IdKeys.getLow(decoded) != key.low()) {
            return null;
        }
        boolean isSame = payload.length > 0 && hasSameContent(record, payload, 0, payload.length);
        return new IdRecords.Original(record.position, record.timeMillis, record.outcome, isSame);
    }

    /** The principal is no part of the content, because any admin may repeat an opening. */
    boolean hasSameContent(HistoryRecord record, byte[] payload, int offset, int length) {
        return Arrays.equals(
                payload,
                findBodyOffset(payload, offset, length),
                offset + length,
                record.bytes,
                findBodyOffset(record.bytes, record.payloadOffset, record.payloadLength),
                record.payloadOffset + record.payloadLength);
    }

    /** Returns the space of the decoded operation. */
    private long decodeRecord(HistoryRecord record) {
        long principal = reader.wrap(record.bytes, record.payloadOffset, record.payloadLength)
                .readVarint();
        OperationCodec.decode(reader, decoded);
        return IdKeys.getSpace(principal, decoded);
    }

    private int findBodyOffset(byte[] bytes, int offset, int length) {
        reader.wrap(bytes, offset, length).readVarint();
        return reader.getOffset();
    }
}
