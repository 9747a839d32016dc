package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.messages.LogCursor;
import org.jspecify.annotations.Nullable;

/** Checks encoded {@link HistoryRecord}s against the input hashes in their marks. */
public final class RecordVerifier {
    /** Receives each record that is hashed. */
    @FunctionalInterface
    public interface Listener {
        void onRecord(long position, long timeMillis);
    }

    private RecordVerifier() {}

    /** Returns the first mark whose hash does not follow from start and the records after start, or null. It does not consume records. */
    public static @Nullable LogCursor findMismatch(LogCursor start, ByteReader records, Listener listener) {
        var hash = new InputHash(start.inputHash());
        var record = new HistoryRecord();
        int limit = records.getOffset() + records.getRemaining();
        for (int offset = records.getOffset(); offset < limit; ) {
            offset = record.parse(records.getArray(), offset);
            if (record.position <= start.position() || record.isIdResult()) {
                continue;
            }
            if (!record.isMark()) {
                hash.addRecord(
                        record.position, record.timeMillis, record.bytes, record.payloadOffset, record.payloadLength);
                listener.onRecord(record.position, record.timeMillis);
            } else if (!hash.verifyHash(record.getCursor().inputHash())) {
                return record.getCursor();
            }
        }
        return null;
    }

    /**
     * Returns 0 if the last mark's hash covers every record after start, or if {@link #findMismatch} finds one. Otherwise it returns the
     * position of the last record that is certainly unhashed. It does not consume records.
     */
    public static long findUnhashedPosition(LogCursor start, ByteReader records) {
        var record = new HistoryRecord();
        long recordHash = start.inputHash();
        long markHash = start.inputHash();
        long lastPosition = 0;
        long unhashedPosition = 0;
        for (int offset = records.getOffset(), limit = offset + records.getRemaining(); offset < limit; ) {
            offset = record.parse(records.getArray(), offset);
            if (record.position <= start.position() || record.isIdResult()) {
                continue;
            }
            if (record.isMark()) {
                markHash = record.getCursor().inputHash();
                unhashedPosition = markHash == InputHash.INITIAL ? lastPosition : unhashedPosition;
            } else {
                recordHash += RecordDigest.hashRecord(record, false);
                lastPosition = record.position;
                unhashedPosition = unhashedPosition == 0 ? lastPosition : unhashedPosition;
            }
        }
        return recordHash == markHash || findMismatch(start, records, (_, _) -> {}) != null ? 0 : unhashedPosition;
    }
}
