package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.LogCursor;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * The first mark of a tail, or of a piece of a restore's image. It has position 0, and its checksum identifies the ledger,
 * because two ledgers' objects can have equal names. Objects of earlier builds lack it, and their readers skip it in a tail.
 */
public final class OwnerMark {
    private OwnerMark() {}

    public static ByteWriter encodeMark(String ledgerCode, ByteWriter out) {
        HistoryRecord.encodeMark(createCursor(ledgerCode), out);
        return out;
    }

    /** Skips the mark at the start of records, if there is one, and returns false if it is another ledger's. */
    public static boolean verifyMark(String ledgerCode, ByteReader records) {
        var first = new HistoryRecord();
        first.parse(records.getArray(), records.getOffset());
        if (first.position != 0) {
            return true;
        }
        records.skip(HistoryRecord.MARK_BYTES);
        return first.getCursor().equals(createCursor(ledgerCode));
    }

    private static LogCursor createCursor(String ledgerCode) {
        return new LogCursor(
                0,
                UUID.nameUUIDFromBytes(ledgerCode.getBytes(StandardCharsets.UTF_8))
                        .getLeastSignificantBits());
    }
}
