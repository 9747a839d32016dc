package com.hexmoor.server.ledger.archive;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.OwnerMark;
import com.hexmoor.server.ledger.ids.IdRecords.Original;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas of one ledger start from, in the archive of a restored cluster: at most one snapshot, and the history
 * from its oldest undecided operation through the restored position. Methods block, and throw ArchiveException.
 */
public record RestoreImage(Archive archive, String ledgerCode) {
    /** Records in the format of execution, and their id results by position. */
    record Piece(ByteReader records, Map<Long, Optional<Original>> idResults) {}

    /** Returns the restored position, or 0 if the ledger has no image. */
    public long findEndPosition() {
        return archive.listConfirmed(getRecordDirectory(ledgerCode)).stream()
                .filter(name -> name.matches("[0-9a-f]{16}"))
                .mapToLong(HexFormat::fromHexDigitsToLong)
                .reduce(0, Math::max);
    }

    public ArchivedSnapshot getSnapshot() {
        return new ArchivedSnapshot(archive, getDirectory(ledgerCode, "snapshot"));
    }

    /** Returns the number of accounts at the restored position. It reads the checkpoint and all records. */
    public long countAccounts() {
        // A hash set would be slow for account numbers that were chosen to collide.
        LongStream.Builder numbers = LongStream.builder();
        SnapshotManifest manifest = getSnapshot().readManifest();
        if (manifest != null) {
            getSnapshot().visitAccounts(manifest, (number, _, _, _) -> numbers.add(number));
        }
        var record = new HistoryRecord();
        var operation = new Operation();
        long endPosition = findEndPosition();
        for (long position = manifest == null ? 0 : manifest.decidedPosition();
                position < endPosition;
                position = record.position) {
            byte[] records = readPiece(position).records().getArray();
            for (int offset = 0; offset < records.length; ) {
                offset = record.parse(records, offset);
                if (!record.isMark() && record.outcome == Outcome.COMMITTED) {
                    record.decodeOperation(operation);
                    if (operation.opensAccount()) {
                        numbers.add(operation.account);
                    }
                }
            }
        }
        return numbers.build().sorted().distinct().count();
    }

    /** Stores the records after afterPosition, which end with a mark at endPosition. */
    public void addRecords(long afterPosition, long endPosition, ByteWriter records) {
        ChecksummedObjects.writeAndVerify(
                archive,
                getRecordDirectory(ledgerCode) + formatName(endPosition),
                OwnerMark.encodeMark(ledgerCode, new ByteWriter().writeVarint(afterPosition))
                        .writeBytes(records));
    }

    /** Returns stored records that start at or before afterPosition and end after it. */
    Piece readPiece(long afterPosition) {
        ByteReader stored = findRecords(afterPosition);
        if (stored == null) {
            throw new ArchiveException(
                    ArchiveException.Kind.MISSING, getRecordDirectory(ledgerCode) + formatName(afterPosition), null);
        }
        var records = new ByteWriter(stored.getRemaining());
        var idResults = new HashMap<Long, Optional<Original>>();
        var record = new HistoryRecord();
        for (int offset = stored.getOffset(); offset < stored.getArray().length; ) {
            offset = record.parse(stored.getArray(), offset);
            if (record.isIdResult()) {
                idResults.put(record.position, record.getIdResult());
            } else {
                record.encode(records);
            }
        }
        return new Piece(new ByteReader(records.toByteArray()), idResults);
    }

    /** Like {@link #readPiece}, with the id results among the records. Returns null if no intact object has them. */
    public @Nullable ByteReader findRecords(long afterPosition) {
        String directory = getRecordDirectory(ledgerCode);
        List<String> names = archive.list(directory, formatName(afterPosition), 1);
        ByteReader records = names.isEmpty() ? null : ChecksummedObjects.read(archive, directory + names.getFirst());
        return records == null || records.readVarint() > afterPosition || !OwnerMark.verifyMark(ledgerCode, records)
                ? null
                : records;
    }

    public static String getRecordDirectory(String ledgerCode) {
        return getDirectory(ledgerCode, "records");
    }

    private static String getDirectory(String ledgerCode, String name) {
        return "ledgers/" + ledgerCode + "/restore/" + name + "/";
    }

    private static String formatName(long position) {
        return "%016x".formatted(position);
    }
}
