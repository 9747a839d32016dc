package com.hexmoor.server.ledger.history;

import com.hexmoor.server.ledger.history.SealedFileFetcher.Result;
import com.hexmoor.server.ledger.ids.ArchivedIdFiles;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.schema.FileKind;
import java.lang.System.Logger.Level;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * After a snapshot, fetches the archived files that it omitted and that the siblings keep on local disk. Otherwise each
 * snapshot would remove one copy of them without a read-back, and three would leave only the archive's.
 *
 * <p>Segments come first, newest first, and each shortens the deleted prefix. Once the node has no room for more, a segment
 * is only checked in the archive, as before any deletion. Then come the id files. {@link SnapshotBase} holds the
 * range until the end, so a restart repeats the pass, and adopts the files that are present.
 */
final class Backfill {
    private static final long RETRY_INTERVAL_NANOS = 500_000_000;
    private static final long PERMIT_POLL_NANOS = 50_000_000;
    /** Without a tree, only the siblings are sources, and they send no marks. */
    private static final long TREE_TIMEOUT_NANOS = 5_000_000_000L;

    private final ArchiveContext context;
    private final SegmentStore store;
    private final HistoryVolume volume;
    private final SegmentDeleter deleter;
    private final SealedFileFetcher fetcher;
    private final ArchivedIdFiles idFiles;
    private final BackgroundQueue queue;
    private final SequencedSet<String> missingIdNames = new LinkedHashSet<>();

    /** The segments that this pass has not reached. */
    private SegmentPrefix remaining;

    /** Null while a step runs, and after the last. */
    private @Nullable Runnable nextStep;

    private final long treeDeadlineNanos;
    private long nextStepNanos;
    private boolean hasPermit;
    private long fetchedCount;

    Backfill(
            ArchiveContext context,
            HistoryVolume volume,
            SegmentDeleter deleter,
            SealedFileFetcher fetcher,
            ArchivedIdFiles idFiles) {
        this.context = context;
        this.volume = volume;
        this.deleter = deleter;
        this.fetcher = fetcher;
        this.idFiles = idFiles;
        store = context.store;
        queue = context.runtime.createBackgroundQueue("history-backfill");
        remaining = store.deleted;
        treeDeadlineNanos = context.runtime.getNanoTime() + TREE_TIMEOUT_NANOS;
        idFiles.retainAfter(store.backfillRange.afterPosition());
        nextStep = isComplete() ? null : this::adoptLocalSegments;
    }

    boolean isComplete() {
        return store.backfillRange.equals(BackfillRange.EMPTY);
    }

    long getFetchedCount() {
        return fetchedCount;
    }

    String describeProgress() {
        return hasSegmentsLeft(remaining)
                ? "segments from position " + remaining.lastPosition() + " back to "
                        + store.backfillRange.afterPosition()
                : "id files";
    }

    /** Returns the archived files that this replica has on local disk, or has yet to fetch. */
    BackfillRange getLocalRange() {
        long localPosition = store.deleted.lastPosition();
        return new BackfillRange(localPosition, idFiles.listLocalFiles(localPosition)).addRange(store.backfillRange);
    }

    /** See {@link HistoryMaintenance#createBackfillTask}. */
    Runnable createPreparationTask(BackfillRange siblingRange, String historyDirectory, String idDirectory) {
        // Bridging a gap to older files would take time in proportion to this replica's downtime.
        boolean keepsFiles = store.archived.lastPosition() >= siblingRange.afterPosition();
        BackfillRange range = keepsFiles ? siblingRange.addRange(getLocalRange()) : siblingRange;
        long segmentCount = keepsFiles ? store.archived.segmentCount() : 0;
        List<String> idNames = keepsFiles ? idFiles.listLocalFiles(Long.MAX_VALUE) : List.of();
        Disk disk = store.directory.disk;
        return () -> {
            var directory = new HistoryDirectory(disk, historyDirectory);
            new SnapshotBase(
                            SnapshotBase.readFiles(directory.owner, directory::openIfPresent)
                                    .omitted(),
                            range)
                    .writeFiles(directory);
            for (String name : store.directory.listNames()) {
                if (HistoryFormat.parseNumber(name) < segmentCount) {
                    linkIfAbsent(disk, store.directory.getPath(name), historyDirectory + "/" + name);
                }
            }
            idNames.forEach(name -> linkIfAbsent(disk, idFiles.getLocalPath(name), idDirectory + "/" + name));
        };
    }

    long doWork(long nowNanos) {
        Runnable step = nextStep;
        if (step == null || fetcher.isBusy()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextStepNanos) {
            return nextStepNanos;
        }
        hasPermit = (context.objects.getTree().hasRoot() || nowNanos >= treeDeadlineNanos)
                && volume.tryAcquireBackfillPermit();
        if (!hasPermit) {
            return nowNanos + PERMIT_POLL_NANOS;
        }
        nextStep = null;
        step.run();
        return Long.MAX_VALUE;
    }

    void releasePermit() {
        if (hasPermit) {
            hasPermit = false;
            volume.releaseBackfillPermit();
        }
    }

    private static void linkIfAbsent(Disk disk, String source, String target) {
        if (disk.exists(source) && !disk.exists(target)) {
            disk.link(source, target);
        }
    }

    private void scheduleStep(Runnable step, long delayNanos) {
        releasePermit();
        nextStep = step;
        nextStepNanos = context.runtime.getNanoTime() + delayNanos;
    }

    private boolean hasSegmentsLeft(SegmentPrefix prefix) {
        return prefix.lastPosition() > store.backfillRange.afterPosition();
    }

    /** Passes the next segments whose files are present, or else starts to fetch one. */
    private void adoptLocalSegments() {
        SegmentPrefix start = remaining;
        if (!hasSegmentsLeft(start)) {
            idFiles.retainAfter(Long.MAX_VALUE);
            idFiles.listRootFiles(this::findMissingIdFiles);
            return;
        }
        context.history.tasks.compute(queue, () -> skipLocalSegments(start, Long.MAX_VALUE), shorter -> {
            if (shorter.equals(start)) {
                scheduleStep(this::fetchSegment, 0);
            } else if (canKeepSegments()) {
                store.shortenDeleted(shorter);
                continueFrom(shorter);
            } else {
                discardSegment();
            }
        });
    }

    /** The local segments have no gaps, so none is kept after a deletion or a skipped segment. */
    private boolean canKeepSegments() {
        return store.deleted.equals(remaining)
                && !volume.isNearlyFull()
                && !(volume.isAboveLimit() && volume.hasMostDeletableBytes(deleter));
    }

    private void continueFrom(SegmentPrefix shorter) {
        remaining = shorter;
        scheduleStep(this::adoptLocalSegments, 0);
    }

    private void retrySegment() {
        scheduleStep(this::adoptLocalSegments, RETRY_INTERVAL_NANOS);
    }

    private void fetchSegment() {
        SegmentPrefix start = remaining;
        long number = start.segmentCount() - 1;
        Predicate<SegmentRange> isExpected =
                range -> range.number() == number && range.lastPosition() == start.lastPosition();
        var request = new SealedFileFetcher.Request(
                FileKind.ARCHIVED_SEGMENT,
                HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX),
                () -> store.getEntry(number).objects().getFirst(),
                copy -> SegmentRepair.installCopy(store, copy, isExpected));
        fetcher.startFetch(request, (result, isObjectDamaged) -> {
            switch (result) {
                case FROM_ARCHIVE, FROM_SIBLING -> {
                    fetchedCount++;
                    if (canKeepSegments()) {
                        completeSegment(number, result == Result.FROM_ARCHIVE, isObjectDamaged);
                    } else {
                        discardSegment();
                    }
                }
                case NO_SIBLING_COPY -> skipSegment(number, isObjectDamaged);
                case UNAVAILABLE -> retrySegment();
            }
        });
    }

    /** A failure is not retried: marks are optional, and the scrub and the deletion also repair an object. */
    private void completeSegment(long number, boolean isFromArchive, boolean isObjectDamaged) {
        Function<HistoryScanner, Boolean> task = _ -> {
            if (isObjectDamaged) {
                verifyArchivedCopy(number);
            }
            if (isFromArchive || isObjectDamaged) {
                downloadMarks(number);
            }
            return true;
        };
        context.compute(queue, task, _ -> adoptLocalSegments(), this::adoptLocalSegments);
    }

    /** Also reads back a segment that came from the archive, because the store may have been provisional then. */
    private void discardSegment() {
        SegmentPrefix start = remaining;
        long number = start.segmentCount() - 1;
        Function<HistoryScanner, SegmentPrefix> task = _ -> {
            SegmentPrefix shorter = skipLocalSegments(start, 1);
            verifyArchivedCopy(number);
            store.removeFiles(number);
            return shorter;
        };
        context.compute(queue, task, this::continueFrom, this::retrySegment);
    }

    /** The siblings have deleted the segment since the snapshot, so there is no copy to preserve. */
    private void skipSegment(long number, boolean isObjectDamaged) {
        // The byte count matters only while segments are kept.
        context.compute(
                queue,
                _ -> {
                    if (isObjectDamaged) {
                        store.unreportedLostKeys.add(
                                store.getEntry(number).objects().getFirst().key());
                    }
                    SegmentRange range = store.catalog.readRange(number);
                    return new SegmentPrefix(number, range.afterPosition(), 0);
                },
                this::continueFrom,
                this::retrySegment);
    }

    /** Returns start without its last segments, at most maxCount, whose files are present. It blocks. */
    private SegmentPrefix skipLocalSegments(SegmentPrefix start, long maxCount) {
        SegmentPrefix prefix = start;
        while (hasSegmentsLeft(prefix) && start.segmentCount() - prefix.segmentCount() < maxCount) {
            long number = prefix.segmentCount() - 1;
            try (SharedFile local = openSegment(number)) {
                SegmentFooter footer = SegmentFooter.read(local.file, local.path, number);
                footer.requireDecided(local.path);
                SegmentRange range = footer.range();
                if (range.lastPosition() != prefix.lastPosition()) {
                    break;
                }
                prefix = new SegmentPrefix(number, range.afterPosition(), prefix.byteCount() - local.file.getSize());
            } catch (CorruptDataException absentOrDamaged) {
                break;
            }
        }
        return prefix;
    }

    /** Removes a local file that cannot repair the object, so that the next attempt fetches another. */
    private void verifyArchivedCopy(long number) {
        try (SharedFile local = openSegment(number)) {
            context.segments.requireOnlyCopy(number, local.file);
        } catch (CorruptDataException | HistoryUnavailableException absentOrDamaged) {
            store.removeFiles(number);
            throw absentOrDamaged;
        }
    }

    private SharedFile openSegment(long number) {
        String name = HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX);
        SharedFile local = store.directory.openIfPresent(name);
        if (local == null) {
            throw new CorruptDataException("history file=" + store.directory.getPath(name) + " is missing");
        }
        return local;
    }

    private void downloadMarks(long number) {
        ObjectRef ref = store.findObject(number, HistoryFormat.MARKS_SUFFIX);
        if (ref != null) {
            byte[] marks = context.objects.getReader().readAll(ref);
            try (SharedFile local =
                    store.directory.create(HistoryFormat.getFileName(number, HistoryFormat.MARKS_SUFFIX))) {
                local.file.write(0, marks, 0, marks.length);
            }
        }
    }

    private void findMissingIdFiles(List<String> rootNames) {
        BackfillRange range = store.backfillRange;
        Supplier<List<String>> task = () -> Stream.concat(
                        idFiles.findMissingFiles(rootNames, range.afterPosition()).stream(),
                        range.olderIdNames().stream().filter(idFiles::isMissing))
                .toList();
        context.history.tasks.compute(queue, task, this::addMissingIdFiles);
    }

    private void addMissingIdFiles(List<String> names) {
        missingIdNames.addAll(names);
        scheduleStep(missingIdNames.isEmpty() ? this::commitCompletion : this::fetchIdFile, 0);
    }

    private void fetchIdFile() {
        String name = missingIdNames.getFirst();
        String key = idFiles.getArchiveKey(name);
        var request = new SealedFileFetcher.Request(
                FileKind.ID_FILE,
                name,
                () -> idFiles.getObject(name),
                copy -> idFiles.installCopy(name, copy.file, copy.path));
        fetcher.startFetch(request, (result, isObjectDamaged) -> {
            switch (result) {
                case FROM_ARCHIVE, FROM_SIBLING -> completeIdFile(name, isObjectDamaged);
                case NO_SIBLING_COPY -> {
                    if (isObjectDamaged) {
                        context.reportDamagedObject(key);
                    }
                    missingIdNames.remove(name);
                    addMissingIdFiles(List.of());
                }
                case UNAVAILABLE -> scheduleStep(this::fetchIdFile, RETRY_INTERVAL_NANOS);
            }
        });
    }

    private void completeIdFile(String name, boolean isObjectDamaged) {
        long afterPosition = store.backfillRange.afterPosition();
        Supplier<List<String>> task = () -> {
            if (isObjectDamaged) {
                idFiles.repairObject(name);
            }
            return idFiles.findMissingFiles(List.of(name), afterPosition);
        };
        context.history.tasks.compute(queue, task, childNames -> {
            fetchedCount++;
            idFiles.addInstalledFile(name);
            missingIdNames.remove(name);
            addMissingIdFiles(childNames);
        });
    }

    /** The journal must have the shorter deleted prefix before the files that override it are removed. */
    private void commitCompletion() {
        long olderNumber = remaining.segmentCount() - 1;
        Supplier<BackfillRange> task = () -> {
            store.directory.delete(SnapshotBase.BASE_FILE_NAME);
            // The previous generation may have been closed before it removed this segment's files.
            store.removeFiles(olderNumber);
            store.directory.delete(SnapshotBase.BACKFILL_FILE_NAME);
            store.directory.syncEntries();
            return BackfillRange.EMPTY;
        };
        releasePermit();
        context.history.sync(() -> context.history.tasks.compute(queue, task, empty -> {
            store.backfillRange = empty;
            context.runtime.log(Level.INFO, "backfill_completed", "ledger", context.ledgerCode, "files", fetchedCount);
        }));
    }
}
