package com.hexmoor.server.backup;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.archive.ArchivedSnapshot;
import com.hexmoor.server.ledger.archive.RestoreImage;
import com.hexmoor.server.ledger.archive.RestoreSource;
import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryTip;
import com.hexmoor.server.ledger.ids.ArchivedIdCheck;
import com.hexmoor.server.ledger.ids.IdKey;
import com.hexmoor.server.ledger.ids.IdPartitionBuilder;
import com.hexmoor.server.ledger.ids.Version2Hash;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** One ledger in the archive of the cluster that is being restored. Methods block, and throw ArchiveException. */
final class LedgerBackup {
    /**
     * The older objects that a ledger's snapshot refers to, and the tasks that copy the records after it. Those can run in
     * parallel, and each returns the time of its last record, or 0.
     */
    record CopiedSnapshot(RestoreSource.LedgerExtent inherited, List<LongSupplier> recordCopies) {}

    static final int SCAN_PIECE_BYTES = 1 << 20;

    /** It is written after the ledger's first objects, so it is read before {@link #findExtent} lists them. */
    final boolean hasUploadMarker;

    private final Archive source;
    private final int ledger;
    final String ledgerCode;
    private final ArchivedHistory history;

    /** If the cluster of source was itself restored, its image is the backup of the records through restoredPosition. */
    private final RestoreImage sourceImage;

    private final long restoredPosition;

    LedgerBackup(Archive source, int ledger, String ledgerCode) {
        this.ledger = ledger;
        this.source = source;
        this.ledgerCode = ledgerCode;
        history = new ArchivedHistory(source, ledgerCode);
        hasUploadMarker = history.hasUploadMarker();
        sourceImage = new RestoreImage(source, ledgerCode);
        restoredPosition = sourceImage.findEndPosition();
    }

    /** Returns a reader for {@link #readRecords}, for one thread. */
    ArchivedHistory createReader() {
        return new ArchivedHistory(history);
    }

    ArchivedHistory.Extent findExtent() {
        return history.findExtent(restoredPosition);
    }

    /** A ledger's first record is its creation. */
    boolean existsAt(long position) {
        if (restoredPosition > 0 || history.countSegments(position) > 0) {
            return true;
        }
        var records = new ByteWriter();
        history.readRecords(0, new LogCursor(position, 0), 1, records);
        var first = new HistoryRecord();
        first.parse(records.getArray(), 0);
        return !first.isMark();
    }

    /** Returns the positions of the records in (startPosition, endPosition]; bit 0 is the one after startPosition. */
    BitSet readPositions(long startPosition, long endPosition) {
        var positions = new BitSet();
        var records = new ByteWriter();
        for (long afterPosition = startPosition; afterPosition < endPosition; ) {
            afterPosition = readRecords(history, afterPosition, endPosition, SCAN_PIECE_BYTES, records.clear());
            visitRecords(records, record -> positions.set(Math.toIntExact(record.position - startPosition - 1)));
        }
        return positions;
    }

    /**
     * Copies to target the snapshot of a cluster that continues after position. Its replicas read the later records in
     * pieces of about pieceBytes.
     */
    CopiedSnapshot startImage(
            Archive target, long position, int pieceBytes, UUID sourceId, ClusterBackup.LostIdHandler lostIds) {
        var image = new RestoreImage(target, ledgerCode);
        SnapshotManifest snapshot = copySnapshot(image, position, lostIds);
        // The replicas seal and upload the later history and ids again as they execute it.
        long inheritedPosition = snapshot == null ? 0 : snapshot.endPosition();
        // The last piece gives the image its end position and its time, even if the snapshot has every record.
        long startPosition = snapshot == null ? 0 : Math.min(snapshot.decidedPosition(), position - 1);
        var boundaries = new ArrayList<>(List.of(startPosition, position));
        boundaries.addAll(1, history.listSegmentEnds(boundaries.getFirst(), position));
        // A replica that needed the receipt of an inherited segment could not upload without the old archive.
        long segmentCount = snapshot == null
                ? 0
                : ArchivedHistory.findFirstSegment(snapshot.files().stream().map(SnapshotManifest.FileEntry::name))
                        .orElseGet(() -> history.countSegments(inheritedPosition));
        // A replica does not upload an inherited id file, and the copy can name only those that the snapshot lists.
        long idPosition = snapshot == null
                ? 0
                : ChecksummedObjects.retryIfDamaged(() -> image.getSnapshot().createIdCheck(snapshot, ledgerCode))
                        .getArchivedPosition();
        var inherited = new RestoreSource.LedgerExtent(ledgerCode, segmentCount, idPosition);
        return new CopiedSnapshot(
                inherited,
                boundaries.stream()
                        .gather(Gatherers.windowSliding(2))
                        .<LongSupplier>map(range -> () -> {
                            var duplicates = new UnresolvedDuplicates();
                            long timeMillis =
                                    copyRecords(image, range.getFirst(), range.getLast(), pieceBytes, duplicates);
                            var originals = new ArchivedOriginals(this, lostIds);
                            duplicates.prepareImage(image, ledger, inherited, source, sourceId, originals);
                            return timeMillis;
                        })
                        .toList());
    }

    /** Copies the newest intact snapshot that ends at or before position, and returns its manifest, or null. */
    private @Nullable SnapshotManifest copySnapshot(
            RestoreImage image, long position, ClusterBackup.LostIdHandler lostIds) {
        var snapshots = new ArrayList<>(ArchivedSnapshot.listSnapshots(source, ledgerCode));
        snapshots.add(sourceImage.getSnapshot());
        for (ArchivedSnapshot snapshot : snapshots) {
            try {
                SnapshotManifest manifest = snapshot.readManifest();
                if (manifest != null
                        && manifest.endPosition() <= position
                        && !omitsArchivedRecord(snapshot, manifest)) {
                    String lostKey = snapshot.findLostIdFile(manifest, ledgerCode);
                    if (lostKey != null && !lostIds.acceptLoss(lostKey, history.hasAllSegments())) {
                        continue;
                    }
                    return ChecksummedObjects.retryIfDamaged(() -> {
                        image.getSnapshot().upload(snapshot.openFiles(manifest));
                        return manifest;
                    });
                }
            } catch (CorruptDataException | ArchiveException unusable) {
                ArchiveException.rethrowIfUnavailable(unusable);
                image.getSnapshot().delete();
            }
        }
        return null;
    }

    /**
     * Returns whether the history has a record between the snapshot's last one and its end. That is so if the snapshot is of an
     * abandoned log, in which this ledger was idle after the fork.
     */
    private boolean omitsArchivedRecord(ArchivedSnapshot snapshot, SnapshotManifest manifest) {
        HistoryTip tip = ChecksummedObjects.retryIfDamaged(() -> snapshot.readHistoryTip(manifest));
        var records = new ByteWriter();
        try {
            for (long afterPosition = tip.position(); afterPosition < tip.endPosition(); ) {
                afterPosition = readRecords(history, afterPosition, tip.endPosition(), 1, records.clear());
                if (records.getLength() > HistoryRecord.MARK_BYTES) {
                    return true;
                }
            }
        } catch (LostHistoryException loss) {
            // The snapshot may be the only copy of that range.
        }
        return false;
    }

    /**
     * Builds the id partition at key from the history, and writes it to target. Returns false if the snapshot of check lists
     * no such partition, or if the history does not yield the hash in its name.
     */
    boolean rebuildIdPartition(String key, ArchivedIdCheck check, Archive target, UUID sourceId) {
        try {
            IdPartitionBuilder builder =
                    check.createPartitionBuilder(key, new Version2Hash(sourceId.getLeastSignificantBits()));
            if (builder == null) {
                return false;
            }
            addClaims(builder);
            ByteWriter content = builder.buildContent();
            if (content == null) {
                return false;
            }
            target.replace(key, ArchiveContent.of(content.getArray(), 0, content.getLength()));
            return ArchivedIdCheck.matchesName(target, key);
        } catch (LostHistoryException loss) {
            return false;
        } catch (CorruptDataException | ArchiveException unusable) {
            ArchiveException.rethrowIfUnavailable(unusable);
            return false;
        }
    }

    private void addClaims(IdPartitionBuilder builder) {
        ArchivedHistory reader = createReader();
        var records = new ByteWriter();
        var record = new HistoryRecord();
        var operation = new Operation();
        IdKey key = null;
        for (long afterPosition = builder.getFirstPosition() - 1; afterPosition < builder.getLastPosition(); ) {
            afterPosition =
                    readRecords(reader, afterPosition, builder.getLastPosition(), SCAN_PIECE_BYTES, records.clear());
            for (int offset = 0; offset < records.getLength(); ) {
                offset = record.parse(records.getArray(), offset);
                key = record.isMark() ? key : ArchivedOriginals.decodeKey(record, operation);
                // An operation whose id is in use only on another ledger claims it on this one.
                boolean isClaim = record.isMark()
                        ? record.isIdResult() && record.getIdResult().isEmpty()
                        : Outcome.isFirstUse(record.outcome);
                if (isClaim && key != null) {
                    builder.addClaim(key, record.position);
                }
            }
        }
    }

    /** The last mark is the start of the new log, in place of the old log's. */
    private long copyRecords(
            RestoreImage image, long startPosition, long position, int pieceBytes, UnresolvedDuplicates duplicates) {
        var records = new ByteWriter();
        ArchivedHistory reader = createReader();
        var timeMillis = new AtomicLong();
        for (long afterPosition = startPosition; afterPosition < position; ) {
            long endPosition = readRecords(reader, afterPosition, position, pieceBytes, records.clear());
            visitRecords(records, record -> timeMillis.setPlain(record.timeMillis));
            duplicates.addPiece(afterPosition, records);
            image.addRecords(afterPosition, endPosition, records);
            afterPosition = endPosition;
        }
        return timeMillis.getPlain();
    }

    /** Like {@link ArchivedHistory#readRecords}, but prefers the source's image. */
    long readRecords(ArchivedHistory reader, long afterPosition, long throughPosition, int maxBytes, ByteWriter out) {
        ByteReader stored = afterPosition < restoredPosition ? sourceImage.findRecords(afterPosition) : null;
        if (stored == null) {
            try {
                long reachedPosition =
                        reader.readRecords(afterPosition, new LogCursor(throughPosition, 0), maxBytes, out);
                verifyLedger(out);
                return reachedPosition;
            } catch (CorruptDataException | ArchiveException failure) {
                ArchiveException.rethrowIfUnavailable(failure);
                throw new LostHistoryException(ledgerCode, afterPosition, failure);
            }
        }
        long endPosition =
                Math.min(throughPosition, ArchivedHistory.copyRecords(stored, afterPosition, throughPosition, out));
        HistoryRecord.encodeMark(new LogCursor(endPosition, 0), out);
        return endPosition;
    }

    /** Detects another ledger's object that has neither a confirmed receipt nor an owner's mark. */
    private void verifyLedger(ByteWriter records) {
        var operation = new Operation();
        visitRecords(records, record -> {
            record.decodeOperation(operation);
            if (operation.findParticipant(ledger) < 0) {
                throw new CorruptDataException(
                        "the archive has another ledger's record at position=" + record.position);
            }
        });
    }

    static void visitRecords(ByteWriter records, Consumer<HistoryRecord> visitor) {
        var record = new HistoryRecord();
        for (int offset = 0; offset < records.getLength(); ) {
            offset = record.parse(records.getArray(), offset);
            if (!record.isMark()) {
                visitor.accept(record);
            }
        }
    }
}
