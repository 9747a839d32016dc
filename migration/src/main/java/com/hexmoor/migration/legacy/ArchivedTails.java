package com.hexmoor.migration.legacy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.runtime.Archive;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The objects with one ledger's records after its last segment, in an archive of format version 2 or 3.
 *
 * <pre>
 * record: short length (bit 15: mark), short outcome, 96-bit position and time, payload
 * </pre>
 */
public record ArchivedTails(Archive archive, String ledgerCode) {
    private static final int HEADER_BYTES = 16;
    private static final int MARK_FLAG = 0x8000;

    /** The object at key has the records in (afterPosition, lastPosition]. */
    public record Tail(String key, long afterPosition, long lastPosition) {}

    /** Returns the tails, which may overlap, by descending lastPosition. */
    public List<Tail> listTails() {
        String directory = "ledgers/" + ledgerCode + "/tails/";
        return archive.listConfirmed(directory).stream()
                .filter(name -> name.matches("[0-9a-f]{16}-[0-9a-f]{16}"))
                .map(name -> new Tail(
                        directory + name,
                        HexFormat.fromHexDigitsToLong(name, 0, 16),
                        HexFormat.fromHexDigitsToLong(name, 17, 33)))
                .sorted(Comparator.comparingLong(Tail::lastPosition).reversed())
                .toList();
    }

    /** Returns a position that the archive has reached, or 0. Only format version 3 records one. */
    public long readEndPosition() {
        ByteReader in = ArchivedSegments.readObject(archive, "ledgers/" + ledgerCode + "/end-position");
        return in == null ? 0 : in.readVarint();
    }

    /** Returns the records of tail in the format of {@link HistoryRecord}, or null if it is missing, damaged or another ledger's. */
    public byte @Nullable [] readRecords(Tail tail) {
        ByteReader in = ArchivedSegments.readObject(archive, tail.key);
        if (in == null) {
            return null;
        }
        var out = new ByteWriter();
        var record = new HistoryRecord();
        record.bytes = in.getArray();
        while (in.getRemaining() >= HEADER_BYTES) {
            int offset = in.skip(HEADER_BYTES);
            int lengthWord = Bytes.getUnsignedShort(record.bytes, offset);
            record.outcome = Bytes.getUnsignedShort(record.bytes, offset + Short.BYTES);
            Blocks.loadPositionAndTime(record.bytes, offset + Integer.BYTES, record);
            record.payloadLength = (lengthWord & ~MARK_FLAG) - HEADER_BYTES;
            if (record.payloadLength < 0 || record.payloadLength > in.getRemaining()) {
                return null;
            }
            record.payloadOffset = in.skip(record.payloadLength);
            if ((lengthWord & MARK_FLAG) == 0) {
                record.encode(out);
            } else if (record.position == 0 && Bytes.getLong(record.bytes, record.payloadOffset) != hashLedgerCode()) {
                return null;
            }
        }
        return record.position == tail.lastPosition ? out.toByteArray() : null;
    }

    /** In format version 3, a mark at position 0 has this value. */
    private long hashLedgerCode() {
        return UUID.nameUUIDFromBytes(ledgerCode.getBytes(StandardCharsets.UTF_8))
                .getLeastSignificantBits();
    }
}
