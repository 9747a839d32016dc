package com.hexmoor.server.replica.backup;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.replica.snapshot.SnapshotManifest;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.archive.RestoreSource;
import com.hexmoor.server.storage.history.ArchivedHistory;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.wire.LogCursor;
import java.util.ArrayList;
import java.util.List;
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

    private final Archive source;
    private final String ledgerCode;
    private final ArchivedHistory history;

    LedgerBackup(Archive source, String ledgerCode) {
        this.source = source;
        this.ledgerCode = ledgerCode;
        history = new ArchivedHistory(source, ledgerCode);
    }

    ArchivedHistory.Extent findExtent() {
        ArchivedHistory.Extent extent = history.findExtent();
        if (extent.end().position() == 0) {
            throw new IllegalArgumentException("the archive has no history of ledger " + ledgerCode
                    + (extent.damage() == null ? " yet" : ": " + extent.damage()));
        }
        return extent;
    }

    /** A ledger's first record is its creation. */
    boolean existsAt(long position) {
        if (history.countSegments(position) > 0) {
            return true;
        }
        var records = new ByteWriter();
        history.readRecords(0, new LogCursor(position, 0), 1, records);
        var first = new HistoryRecord();
        first.parse(records.getArray(), 0);
        return !first.isMark();
    }

    /**
     * Copies to target the snapshot of a cluster that continues after position. Its replicas read the later records in
     * pieces of about pieceBytes.
     */
    CopiedSnapshot startImage(Archive target, long position, int pieceBytes, ClusterBackup.LostIdHandler lostIds) {
        var image = new RestoreImage(target, ledgerCode);
        SnapshotManifest snapshot = copySnapshot(image, position, lostIds);
        // The replicas seal and upload the later history and ids again as they execute it.
        long inheritedPosition = snapshot == null ? 0 : snapshot.endPosition();
        var boundaries = new ArrayList<>(List.of(snapshot == null ? 0 : snapshot.decidedPosition(), position));
        boundaries.addAll(1, history.listSegmentEnds(boundaries.getFirst(), position));
        return new CopiedSnapshot(
                new RestoreSource.LedgerExtent(ledgerCode, history.countSegments(inheritedPosition), inheritedPosition),
                boundaries.stream()
                        .gather(Gatherers.windowSliding(2))
                        .<LongSupplier>map(
                                range -> () -> copyRecords(image, range.getFirst(), range.getLast(), pieceBytes))
                        .toList());
    }

    /** Copies the newest intact snapshot that ends before position, and returns its manifest, or null. */
    private @Nullable SnapshotManifest copySnapshot(
            RestoreImage image, long position, ClusterBackup.LostIdHandler lostIds) {
        for (ArchivedSnapshot snapshot : ArchivedSnapshot.listSnapshots(source, ledgerCode)) {
            try {
                SnapshotManifest manifest = snapshot.readManifest();
                if (manifest != null && manifest.endPosition() < position) {
                    String lostKey = snapshot.findLostIdFile(manifest, ledgerCode);
                    if (lostKey != null && !lostIds.acceptLoss(lostKey, history.hasAllSegments())) {
                        continue;
                    }
                    image.getSnapshot().upload(snapshot.openFiles(manifest));
                    return manifest;
                }
            } catch (CorruptDataException | ArchiveException unusable) {
                if (unusable instanceof ArchiveException failure
                        && failure.getKind() != ArchiveException.Kind.MISSING) {
                    throw failure;
                }
                image.getSnapshot().delete();
            }
        }
        return null;
    }

    /** The last mark is the start of the new log, in place of the old log's. */
    private long copyRecords(RestoreImage image, long startPosition, long position, int pieceBytes) {
        var records = new ByteWriter();
        var record = new HistoryRecord();
        var reader = new ArchivedHistory(history);
        long timeMillis = 0;
        for (long afterPosition = startPosition; afterPosition < position; ) {
            long endPosition =
                    reader.readRecords(afterPosition, new LogCursor(position, 0), pieceBytes, records.clear());
            for (int offset = 0; offset < records.getLength(); ) {
                offset = record.parse(records.getArray(), offset);
                timeMillis = record.isMark() ? timeMillis : record.timeMillis;
            }
            image.addRecords(afterPosition, endPosition, records);
            afterPosition = endPosition;
        }
        return timeMillis;
    }
}
