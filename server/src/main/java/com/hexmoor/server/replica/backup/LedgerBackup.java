package com.hexmoor.server.replica.backup;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.replica.snapshot.SnapshotManifest;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.CommonCheckpoints;
import com.hexmoor.server.storage.archive.ArchiveCache;
import com.hexmoor.server.storage.history.ArchivedHistory;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.wire.LogCursor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One ledger in the archive of the cluster that is being restored. Methods block, and throw ArchiveException. */
public final class LedgerBackup {
    private static final Pattern ID_PARTITION_NAME = Pattern.compile("[0-9a-f]{16}-([0-9a-f]{16}).*");

    private final Archive source;
    private final String ledgerCode;
    private final ArchivedHistory history;

    LedgerBackup(Archive source, String ledgerCode) {
        this.source = source;
        this.ledgerCode = ledgerCode;
        history = new ArchivedHistory(source, ledgerCode);
    }

    long findEndPosition() {
        long position = history.findEnd().position();
        if (position == 0) {
            throw new IllegalArgumentException("the archive has no history of ledger " + ledgerCode + " yet");
        }
        return position;
    }

    /** A ledger's first record is its creation. */
    boolean existsAt(long position) {
        var records = new ByteWriter();
        history.readRecords(0, new LogCursor(position, 0), 1, records);
        var first = new HistoryRecord();
        first.parse(records.getArray(), 0);
        return !first.isMark();
    }

    /**
     * Copies to target all that the ledger needs in a cluster that continues after position, and nothing later. The
     * replicas read the newest records in pieces of about pieceBytes. Returns the time of the last of those, or 0.
     */
    public long copyTo(Archive target, long position, int pieceBytes) {
        var image = new RestoreImage(target, ledgerCode);
        SnapshotManifest snapshot = copySnapshot(image, position);
        if (snapshot != null) {
            // The replicas seal and upload the later history and ids again as they execute it.
            history.listKeys(snapshot.endPosition()).stream()
                    .filter(key -> key.endsWith(".segment") || source.getSize(key) != Archive.ABSENT)
                    .forEach(key -> copyObject(key, target));
            copyIdPartitions("ledgers/" + ledgerCode + "/ids/", snapshot.endPosition(), target);
        }
        new CommonCheckpoints(source, ledgerCode).listKeys(position).forEach(key -> copyObject(key, target));
        return copyRecords(image, snapshot == null ? 0 : snapshot.decidedPosition(), position, pieceBytes);
    }

    /** Copies the newest intact snapshot that ends before position, and returns its manifest, or null. */
    private @Nullable SnapshotManifest copySnapshot(RestoreImage image, long position) {
        for (ArchivedSnapshot snapshot : ArchivedSnapshot.listSnapshots(source, ledgerCode)) {
            try {
                SnapshotManifest manifest = snapshot.readManifest();
                if (manifest != null && manifest.endPosition() < position) {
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
        long timeMillis = 0;
        for (long afterPosition = startPosition; afterPosition < position; ) {
            long endPosition =
                    history.readRecords(afterPosition, new LogCursor(position, 0), pieceBytes, records.clear());
            for (int offset = 0; offset < records.getLength(); ) {
                offset = record.parse(records.getArray(), offset);
                timeMillis = record.isMark() ? timeMillis : record.timeMillis;
            }
            image.addRecords(afterPosition, endPosition, records);
            afterPosition = endPosition;
        }
        return timeMillis;
    }

    private void copyIdPartitions(String directory, long position, Archive target) {
        for (String name : source.list(directory, "", Integer.MAX_VALUE)) {
            Matcher partition = ID_PARTITION_NAME.matcher(name);
            if (name.endsWith("/")) {
                copyIdPartitions(directory + name, position, target);
            } else if (!partition.matches() || Long.parseLong(partition.group(1), 16) <= position) {
                copyObject(directory + name, target);
            }
        }
    }

    private void copyObject(String key, Archive target) {
        target.replace(key, ArchiveContent.of(ArchiveCache.openSequential(source, key)));
    }
}
