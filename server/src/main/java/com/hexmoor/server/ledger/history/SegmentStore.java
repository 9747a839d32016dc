package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.SnapshotFile;
import com.hexmoor.server.objects.ArchiveCache;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.objects.tree.TreeKey;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds and opens the segments of a history, on disk or in the archive, through a bounded cache of their files and
 * indexes. Thread-safe.
 *
 * <p>The last segment is <em>active</em>, and earlier ones are <em>full</em>. In order, they become <em>sealed</em> once
 * they are durable with every outcome, <em>archived</em> once they equal those of a committed tree, and then
 * <em>deleted</em> from disk. A sealed segment that cannot be read gives {@link HistoryUnavailableException}, because
 * another copy can replace it; any other gives {@link CorruptDataException}.
 */
final class SegmentStore {
    static final int ANY_LEDGER = -1;

    private static final int MAX_ARCHIVE_PAGE_BYTES = 32 << 10;

    /** The archive cache holds this many times pageBytes. */
    private static final int ARCHIVE_CACHE_PAGES = 128;

    /** The blocks of a segment of the default size. The cache holds more segments if they have fewer. */
    private static final int DEFAULT_BLOCK_COUNT = 4096;

    /** Each cached local segment has an open file. */
    private static final int MAX_CACHE_GROWTH = 4;

    /** See {@link HistoryScanner#findArchivedOutcome}. */
    volatile LongToIntFunction archivedOutcomes = _ -> Outcome.UNDECIDED;

    final HistoryDirectory directory;
    final SegmentCatalog catalog;
    final SegmentDigests digests;
    final @Nullable LedgerObjects archive;

    /** The keys that a backfill has found lost, until the node thread reports them. */
    final Queue<String> unreportedLostKeys = new ConcurrentLinkedQueue<>();

    final AtomicLong repairCount = new AtomicLong();
    final int archiveReadAheadBytes;

    /** The marks of the active segment, and later ones. */
    final MarkList activeMarks = new MarkList();

    /** The numbers of the sealed segments whose local files need a repair. */
    final ConcurrentSkipListSet<Long> damagedNumbers = new ConcurrentSkipListSet<>();

    // Only the node thread writes these. Each is a prefix of the one before.
    volatile SegmentPrefix sealed = SegmentPrefix.EMPTY;
    volatile SegmentPrefix archived = SegmentPrefix.EMPTY;
    volatile SegmentPrefix deleted = SegmentPrefix.EMPTY;

    /** The ledger that every record must name. */
    volatile int ledger = ANY_LEDGER;

    /** The range of the {@link Backfill} in progress, or the empty one. For the node thread. */
    BackfillRange backfillRange = BackfillRange.EMPTY;

    private final @Nullable ArchiveCache archiveCache;
    private final int maxCachedCount;
    private final LinkedHashMap<Long, Segment> cache = new LinkedHashMap<>(4, 0.75f, true);
    private final TreeMap<Long, Segment> cachedByAfterPosition = new TreeMap<>();
    private long fullCount;
    private @Nullable Segment active;

    /** Counts replaced files, so that a segment that was opened before a replacement is not cached after it. */
    private long evictionCount;

    private boolean isClosed;

    /** pageBytes scales the caches with the heap. */
    SegmentStore(HistoryDirectory directory, @Nullable LedgerObjects archive, int pageBytes) {
        this.directory = directory;
        this.archive = archive;
        int archivePageBytes = Math.min(MAX_ARCHIVE_PAGE_BYTES, pageBytes / 2);
        archiveReadAheadBytes = Math.min(1 << 20, 16 * pageBytes);
        archiveCache = archive == null
                ? null
                : new ArchiveCache(archivePageBytes, ARCHIVE_CACHE_PAGES * pageBytes / archivePageBytes);
        maxCachedCount = Math.max(4, pageBytes >> 12);
        catalog = new SegmentCatalog(directory, this::readRange);
        digests = new SegmentDigests(directory);
    }

    /** Returns the current tree's entry for an archived segment. It blocks, and throws ArchiveException. */
    TreeEntry getEntry(long number) {
        return Objects.requireNonNull(archive).getEntry(new TreeKey(EntryKind.SEGMENT, number, ""));
    }

    /** Returns the object of a segment if the current tree has it, and otherwise null. It throws like {@link #getEntry}. */
    @Nullable
    ObjectRef findObject(long number, String suffix) {
        TreeEntry entry = archive == null ? null : archive.getTree().findEntry(EntryKind.SEGMENT, number);
        return entry == null ? null : entry.findObject(suffix);
    }

    private SegmentRange readRange(long number) {
        return archive != null && number < deleted.segmentCount()
                ? classifyFailures(number, () -> SegmentObjects.getRange(getEntry(number)))
                : readSegment(number, Segment::readFooter).range();
    }

    void encodePrefixes(ByteWriter out) {
        sealed.encode(out);
        archived.encode(out);
        deleted.encode(out);
    }

    /** Completes the journal's prefixes: a snapshot omits archived segments, and a crash can interrupt a deletion. */
    void restoreState(JournalState state) {
        SnapshotBase base = SnapshotBase.readFiles(directory.owner, directory::openIfPresent);
        directory.deleteLinks();
        if (base.omitted().segmentCount() > state.deleted.segmentCount()) {
            verifyOmittedPrefix(base);
        }
        sealed = state.sealed.selectLonger(base.omitted());
        archived = state.archived.selectLonger(base.omitted());
        deleted = state.deleted.selectLonger(base.omitted());
        activeMarks.addAll(state.activeMarks);
        backfillRange = base.backfillRange();
        if (backfillRange.equals(BackfillRange.EMPTY)) {
            removeFiles(deleted.segmentCount() - 1);
        }
    }

    /**
     * Cuts the catalog to the segmentCount full segments, which end at lastPosition. It empties a catalog that may be
     * another history's: one whose last entry neither the journal nor a local footer confirms.
     */
    void recoverCatalog(long segmentCount, long lastPosition) {
        catalog.truncate(segmentCount);
        SegmentRange last = catalog.findLastRange();
        if (last != null
                && !(last.number() == segmentCount - 1 ? last.lastPosition() == lastPosition : hasLocalFooter(last))) {
            catalog.truncate(0);
        }
    }

    /** Makes readers use the local files of the segments after shorter, in place of their objects. */
    synchronized void shortenDeleted(SegmentPrefix shorter) {
        LongStream numbers = LongStream.range(shorter.segmentCount(), deleted.segmentCount());
        deleted = shorter;
        numbers.forEach(this::evictSegment);
    }

    /** Takes over the reference to newActive, which is null until the segment after the full ones has a file. */
    synchronized void setActive(long newFullCount, @Nullable Segment newActive) {
        if (active != null) {
            active.close();
        }
        fullCount = newFullCount;
        active = isClosed ? null : newActive;
        if (isClosed && newActive != null) {
            newActive.close();
        }
    }

    /** Returns the number of the segment with the first record at or after position, or else of the active one. */
    long findSegment(long position) {
        long toNumber;
        synchronized (this) {
            if (active != null && position > active.afterPosition()) {
                return active.number();
            }
            Map.Entry<Long, Segment> cached = cachedByAfterPosition.lowerEntry(position);
            if (cached != null && cached.getValue().contains(position)) {
                return cached.getValue().number();
            }
            toNumber = fullCount;
        }
        // A lost catalog entry must not make the search depend on a segment that is less available than the result.
        long fromNumber = 0;
        for (SegmentPrefix prefix : List.of(deleted, sealed)) {
            fromNumber = position > prefix.lastPosition() ? prefix.segmentCount() : fromNumber;
        }
        return catalog.findFirst(fromNumber, toNumber, range -> range.lastPosition() >= position);
    }

    /** Returns a reference to the segment that contains position, or null if finding or opening it could block. */
    synchronized @Nullable Segment findOpenSegment(long position) {
        if (active != null && active.contains(position)) {
            return active.retain();
        }
        Map.Entry<Long, Segment> entry = cachedByAfterPosition.lowerEntry(position);
        // The second lookup marks the segment as recently used.
        Segment cached = entry == null ? null : cache.get(entry.getValue().number());
        return cached != null && cached.contains(position) ? cached.retain() : null;
    }

    /** Calls reader with a reference to the segment, which is valid during the call. */
    <T> T readSegment(long number, Function<Segment, T> reader) {
        return classifyFailures(number, () -> {
            try (Segment segment = acquireSegment(number)) {
                return reader.apply(segment);
            }
        });
    }

    private <T> T classifyFailures(long number, Supplier<T> access) {
        try {
            return access.get();
        } catch (ArchiveException failure) {
            if (failure.getKind() == ArchiveException.Kind.MISSING) {
                evictSegment(number);
            }
            throw new HistoryUnavailableException(failure);
        } catch (CorruptDataException damage) {
            throw classifyDamage(number, damage);
        }
    }

    /** Reads a sealed segment whole, and treats it as damaged unless it has the digest with which it was sealed. */
    void verifyDigest(long number) {
        long expectedDigest = digests.readSegmentDigest(number);
        // A cached handle may be of a file that has been replaced.
        evictSegment(number);
        readSegment(number, segment -> {
            if (segment.computeDigest() != expectedDigest) {
                throw new CorruptDataException(
                        "file " + segment.shared().path + " has other records than when it was sealed");
            }
            return true;
        });
    }

    /** Returns the exception for a reader of the damaged segment, and schedules its repair if it is sealed. */
    RuntimeException classifyDamage(long number, CorruptDataException damage) {
        if (number >= sealed.segmentCount()) {
            return damage;
        }
        evictSegment(number);
        if (number >= deleted.segmentCount()) {
            damagedNumbers.add(number);
        }
        return new HistoryUnavailableException(damage);
    }

    /** Returns the marks that are stored with a segment; none if they are lost, which only makes replies longer. */
    MarkList readMarks(long number) {
        synchronized (this) {
            if (number >= fullCount) {
                return activeMarks;
            }
        }
        var marks = new MarkList();
        try (SharedFile shared = openFile(number, HistoryFormat.MARKS_SUFFIX)) {
            marks.addEncoded(HistoryFormat.readBlock(shared.file, shared.path, 0));
        } catch (CorruptDataException | MalformedDataException lost) {
            return new MarkList();
        } catch (ArchiveException failure) {
            if (failure.getKind() != ArchiveException.Kind.MISSING) {
                throw failure;
            }
        }
        return marks;
    }

    /** Opens a file of a segment on disk, or in the archive if the segment is deleted. */
    SharedFile openFile(long number, String suffix) {
        String name = HistoryFormat.getFileName(number, suffix);
        if (number >= deleted.segmentCount()) {
            SharedFile shared = directory.openIfPresent(name);
            if (shared != null) {
                return shared;
            }
            // The segment may have been deleted since the first check.
            if (number >= deleted.segmentCount()) {
                throw new CorruptDataException("history file=" + directory.getPath(name) + " is missing");
            }
        }
        if (archive == null || archiveCache == null) {
            throw new CorruptDataException(
                    "history file=" + name + " is only in the archive, but archive_url is not set");
        }
        ObjectRef ref = getEntry(number).findObject(suffix);
        if (ref == null) {
            throw new ArchiveException(ArchiveException.Kind.MISSING, name, null);
        }
        return new SharedFile(archive.getReader().open(ref, archiveCache), ref.key());
    }

    /**
     * Adds the files from the segment after omitted on, and one that tells their receiver what was omitted. The journal
     * knows at least durableCount segments as full.
     */
    synchronized void openSnapshotFiles(SegmentPrefix omitted, long durableCount, List<SnapshotFile> files) {
        DiskFile base = directory.createUnnamed().file;
        ByteWriter encoded = SnapshotBase.encodePrefix(directory.owner, omitted);
        files.add(
                new SnapshotFile(SnapshotBase.BASE_FILE_NAME, base, HistoryFormat.writeBlock(base, 0, encoded), false));
        files.add(openOptionalFile(SegmentCatalog.FILE_NAME));
        files.add(openOptionalFile(SegmentDigests.FILE_NAME));
        for (long number = omitted.segmentCount(); number < fullCount; number++) {
            files.add(openFullSegment(number, number < durableCount));
            files.add(openOptionalFile(HistoryFormat.getFileName(number, HistoryFormat.MARKS_SUFFIX)));
        }
        String name = HistoryFormat.getFileName(fullCount, HistoryFormat.SEGMENT_SUFFIX);
        if (active != null && active.index().getBlockCount() > 0) {
            // The file's size may include a part of a write in progress.
            files.add(new SnapshotFile(
                    name, directory.openOrCreate(name).file, active.index().getEndOffset(), false));
        }
    }

    /** Removes the local files of a segment, once the journal has its deletion. A negative number is ignored. */
    void removeFiles(long number) {
        if (number >= 0) {
            HistoryFormat.SUFFIXES.forEach(suffix -> directory.delete(HistoryFormat.getFileName(number, suffix)));
            directory.syncEntries();
            evictSegment(number);
        }
    }

    /** Must follow the replacement or deletion of a segment's file. */
    synchronized void evictSegment(long number) {
        evictionCount++;
        removeFromCache(number);
    }

    private void removeFromCache(long number) {
        Segment evicted = cache.remove(number);
        if (evicted != null) {
            cachedByAfterPosition.remove(evicted.afterPosition(), evicted);
            evicted.close();
        }
    }

    void close() {
        directory.close();
        synchronized (this) {
            isClosed = true;
            setActive(fullCount, null);
            cache.values().forEach(Segment::close);
            cache.clear();
            cachedByAfterPosition.clear();
        }
    }

    private SnapshotFile openOptionalFile(String name) {
        Supplier<@Nullable DiskFile> opener = () -> {
            try {
                SharedFile shared = directory.openIfPresent(name);
                return shared == null ? null : shared.file;
            } catch (CancellationException closed) {
                return null;
            }
        };
        return SnapshotFile.openOnDemand(name, false, opener, () -> {});
    }

    private SnapshotFile openFullSegment(long number, boolean isDurable) {
        String name = HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX);
        if (!isDurable) {
            // The journal may have the index of this version of the file, which a rewrite would replace.
            DiskFile file = openFile(number, HistoryFormat.SEGMENT_SUFFIX).file;
            return new SnapshotFile(name, file, file.getSize(), false);
        }
        var segment = new SnapshotSegment(directory, name, () -> openForSnapshot(number));
        return SnapshotFile.openOnDemand(name, number < sealed.segmentCount(), segment::openFile, segment::deleteLink);
    }

    /** A segment that was deleted since the snapshot is read from the archive. Any failure is the snapshot's damage. */
    private DiskFile openForSnapshot(long number) {
        try {
            return classifyFailures(number, () -> openVerifiedFile(number).file);
        } catch (HistoryUnavailableException | CancellationException cause) {
            throw new CorruptDataException("a snapshot cannot read segment=" + number + ": " + cause.getMessage());
        }
    }

    /** Opens a full segment, unless the file is another history's, or an earlier version of a sealed one. */
    private SharedFile openVerifiedFile(long number) {
        // Read first, because the file is rewritten before it counts as sealed.
        boolean isSealed = number < sealed.segmentCount();

        try (SharedFile shared = openFile(number, HistoryFormat.SEGMENT_SUFFIX)) {
            SegmentFooter footer = SegmentFooter.read(shared.file, shared.path, number);
            if (isSealed) {
                footer.requireDecided(shared.path);
            }
            catalog.verifyRange(footer.range(), shared.path);
            return shared.retain();
        }
    }

    /** Returns whether the local file of that segment states range. */
    boolean hasLocalFooter(SegmentRange range) {
        return range.equals(findLocalRange(range.number()));
    }

    private @Nullable SegmentRange findLocalRange(long number) {
        String name = HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX);
        try (SharedFile shared = directory.openIfPresent(name)) {
            return shared == null
                    ? null
                    : SegmentFooter.read(shared.file, shared.path).range();
        } catch (CorruptDataException damaged) {
            return null;
        }
    }

    /**
     * The end of a base must agree with the catalog or a local footer, and only a
     * backfill can have added the last segment that it omits.
     */
    private void verifyOmittedPrefix(SnapshotBase base) {
        SegmentPrefix omitted = base.omitted();
        long number = omitted.segmentCount() - 1;
        SegmentRange entry = catalog.findRange(number);
        SegmentRange range = entry == null ? findLocalRange(number) : entry;
        if (range != null && range.lastPosition() != omitted.lastPosition()) {
            throw new CorruptDataException("history file=%s has prefix=%s, which contradicts range=%s"
                    .formatted(directory.getPath(SnapshotBase.BASE_FILE_NAME), omitted, range));
        }
        String path = directory.getPath(HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX));
        if (base.backfillRange().equals(BackfillRange.EMPTY) && directory.disk.exists(path)) {
            throw new CorruptDataException("history file=%s has prefix=%s, which contradicts the existing file=%s"
                    .formatted(directory.getPath(SnapshotBase.BASE_FILE_NAME), omitted, path));
        }
    }

    private Segment acquireSegment(long number) {
        long evictionCountBeforeOpen;
        synchronized (this) {
            Segment cached = active != null && active.number() == number ? active : cache.get(number);
            if (cached != null) {
                return cached.retain();
            }
            evictionCountBeforeOpen = evictionCount;
        }
        SharedFile shared = openVerifiedFile(number);
        Segment opened = Segment.open(shared.file, shared.path, number);
        synchronized (this) {
            if (!isClosed && evictionCount == evictionCountBeforeOpen && !cache.containsKey(number)) {
                cache.put(number, opened.retain());
                cachedByAfterPosition.put(opened.afterPosition(), opened);
                int growth = Math.clamp(
                        DEFAULT_BLOCK_COUNT / Math.max(1, opened.index().getBlockCount()), 1, MAX_CACHE_GROWTH);
                while (cache.size() > maxCachedCount * growth) {
                    removeFromCache(cache.firstEntry().getKey());
                }
            }
        }
        return opened;
    }
}
