package com.hexmoor.migration;

import com.hexmoor.migration.legacy.ArchivedSegments;
import com.hexmoor.migration.legacy.LegacySegment;
import com.hexmoor.migration.legacy.SegmentChecksum;
import com.hexmoor.migration.legacy.Version2History;
import com.hexmoor.server.ledger.history.OmittedSegments;
import com.hexmoor.server.ledger.lifecycle.ReplicaWriter;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.lang.System.Logger.Level;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares each sealed segment that the replay has written with the checksum on which two zones agreed, or else with the old file. An
 * equal segment is <em>shared</em>: the new file is deleted, so the migration needs no disk space for the history.
 */
final class SharedSegments {
    private final MigrationContext context;
    private final Disk disk;
    private final Version2History source;
    private final String directory;
    private final Pattern pathPattern;
    private final SegmentEntries entries;
    private final boolean isFinal;

    /** Null without an archive, and after it has failed: an outage must not delay a replica that has its segments. */
    private @Nullable ArchivedSegments receipts;

    private long count;

    /** directory is that of the new history, whose first count segments are shared. */
    SharedSegments(
            MigrationContext context,
            String ledgerCode,
            Version2History source,
            String directory,
            long count,
            boolean isFinal) {
        this.context = context;
        this.source = source;
        this.directory = directory;
        this.count = count;
        this.isFinal = isFinal;
        disk = context.disk();
        entries = new SegmentEntries(disk, ledgerCode);
        pathPattern = Pattern.compile(Pattern.quote(directory) + "/[0-9a-f]{16}\\.segment");
        Archive archive = context.archive();
        receipts = archive == null ? null : new ArchivedSegments(archive, ledgerCode);
        if (count > source.getSealedCount()) {
            throw new ReplayMismatchException(
                    "sharedSegmentCount=%d exceeds sealedCount=%d".formatted(count, source.getSealedCount()));
        }
    }

    boolean containsPath(String path) {
        return pathPattern.matcher(path).matches() && parseNumber(path) < count && !disk.exists(path);
    }

    DiskFile openFile(String path) {
        return source.openSegment(parseNumber(path)).file();
    }

    /** Shares the sealed segments of writer, as far as the old ones are sealed. saveCount must make the new count durable. */
    void shareSegments(ReplicaWriter writer, LongConsumer saveCount) {
        long newCount = Math.min(writer.getSealedSegmentCount(), source.getSealedCount());
        if (newCount > count) {
            long[] redundantNumbers = LongStream.range(count, newCount)
                    .filter(this::verifySegment)
                    .toArray();
            // After the last pass, a segment that is still on disk needs no entry.
            LongStream.range(
                            count,
                            isFinal
                                    ? Math.min(
                                            newCount, source.getDeletedPrefix().segmentCount())
                                    : newCount)
                    .forEach(number -> addEntry(writer, number));
            // The history never syncs its catalog, and could rebuild a lost entry only from the archive.
            try (DiskFile catalog = disk.open(directory + "/catalog")) {
                catalog.sync();
            }
            disk.syncDirectory(directory);
            saveCount.accept(newCount);
            count = newCount;
            LongStream.of(redundantNumbers).forEach(number -> disk.delete(getPath(number)));
        }
    }

    /** Gives the new history a hard link to each shared segment on disk, and records that the others are only in the archive. */
    void linkSegments() {
        Version2History.Prefix deleted = source.getDeletedPrefix();
        if (deleted.segmentCount() > count) {
            throw new ReplayMismatchException(
                    "deletedCount=%d exceeds sharedSegmentCount=%d".formatted(deleted.segmentCount(), count));
        }
        for (long number = deleted.segmentCount(); number < count; number++) {
            // The replica repairs a file that was lost after its comparison.
            if (!disk.exists(getPath(number)) && disk.exists(source.getSegmentPath(number))) {
                disk.link(source.getSegmentPath(number), getPath(number));
            }
        }
        if (deleted.segmentCount() > 0) {
            OmittedSegments.writeBase(
                    new StagingDisk(disk, this), directory, deleted.segmentCount(), deleted.byteCount());
        }
        disk.syncDirectory(directory);
    }

    /** Replaces the new history's files of the shared segments that are only in the archive with entries of its tree, and adds checkpoints. */
    void adoptArchivedObjects(List<TreeEntry> checkpoints) {
        long limit = Math.min(count, source.getDeletedPrefix().segmentCount());
        entries.extendTree(directory, limit, checkpoints);
        disk.list(directory).stream()
                .filter(name -> name.matches("[0-9a-f]{16}\\.(segment|marks|summary)"))
                .map(name -> directory + "/" + name)
                .filter(path -> parseNumber(path) < limit)
                .forEach(disk::delete);
    }

    private void addEntry(ReplicaWriter writer, long number) {
        String path = getPath(number);
        String summaryPath = path.replace(".segment", ".summary");
        try (var segment = new LegacySegment(number, disk.open(path), path)) {
            writer.writeSummary(segment.readFooter().lastPosition());
            try (DiskFile summary = disk.open(summaryPath)) {
                entries.addSegment(segment, summary);
            }
        }
        disk.delete(summaryPath);
    }

    /** Returns false if the new file must be kept, because it replaces a missing or damaged one. */
    private boolean verifySegment(long number) {
        SegmentChecksum actual = computeChecksum(getPath(number));
        SegmentChecksum confirmed = findConfirmedChecksum(number);
        if (actual == null) {
            throw new ReplayMismatchException("file " + getPath(number) + " is missing or unreadable");
        }
        if (confirmed != null && !confirmed.equals(actual)) {
            // Every replica would fail here if the store were another log's, so none may discard its files.
            throw new MigrationException(
                    "the replay of %s contradicts the archive's receipt; check archive_url, and if the other replicas pass, start this node with an empty data directory"
                            .formatted(source.getSegmentPath(number)));
        }
        if (actual.equals(computeChecksum(source.getSegmentPath(number)))) {
            return true;
        }
        if (confirmed == null) {
            var _ = source.readSegment(number, segment -> {
                if (!SegmentChecksum.compute(segment.file(), segment.path()).equals(actual)) {
                    throw new CorruptDataException(segment.path() + " differs from its replay");
                }
                return actual;
            });
        }
        return number < source.getDeletedPrefix().segmentCount();
    }

    private @Nullable SegmentChecksum findConfirmedChecksum(long number) {
        try {
            return receipts == null ? null : receipts.findConfirmedChecksum(number);
        } catch (ArchiveException outage) {
            context.logger()
                    .log(Level.WARNING, "migration_receipts_unavailable", "cause", String.valueOf(outage.getMessage()));
            receipts = null;
            return null;
        }
    }

    /** Returns null if path is absent or unreadable. */
    private @Nullable SegmentChecksum computeChecksum(String path) {
        try (DiskFile file = disk.openIfPresent(path)) {
            return file == null ? null : SegmentChecksum.compute(file, path);
        } catch (CorruptDataException unreadable) {
            return null;
        }
    }

    private String getPath(long number) {
        return directory + "/" + HexFormat.of().toHexDigits(number) + ".segment";
    }

    private long parseNumber(String path) {
        return HexFormat.fromHexDigitsToLong(path, directory.length() + 1, directory.length() + 17);
    }
}
