package com.hexmoor.server.storage.history;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.SnapshotFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds and opens the segments of a history, through a bounded cache of their files and indexes. Thread-safe.
 *
 * <p>The last segment is <em>active</em>. Earlier ones are <em>full</em>, and <em>sealed</em> once they and all before
 * them are durable with every outcome.
 */
final class SegmentStore {
    final HistoryDirectory directory;
    final SegmentCatalog catalog;

    /** The marks of the active segment, and later ones. */
    final MarkList activeMarks = new MarkList();

    volatile SegmentPrefix sealed = SegmentPrefix.EMPTY;

    private final int maxCachedCount;
    private final LinkedHashMap<Long, Segment> cache = new LinkedHashMap<>(4, 0.75f, true);
    private long fullCount;
    private @Nullable Segment active;

    /** Counts replaced files, so that a segment that was opened before a replacement is not cached after it. */
    private long evictionCount;

    private boolean isClosed;

    SegmentStore(HistoryDirectory directory, int maxCachedCount) {
        this.directory = directory;
        this.maxCachedCount = maxCachedCount;
        catalog = new SegmentCatalog(
                directory, number -> readSegment(number, Segment::readFooter).range());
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
            for (Segment cached : cache.values()) {
                if (cached.contains(position)) {
                    return cached.number();
                }
            }
            toNumber = fullCount;
        }
        return catalog.findFirst(0, toNumber, range -> range.lastPosition() >= position);
    }

    /** Calls reader with a reference to the segment, which is valid during the call. */
    <T> T readSegment(long number, Function<Segment, T> reader) {
        try (Segment segment = acquireSegment(number)) {
            return reader.apply(segment);
        }
    }

    /** Returns the marks that are stored with a segment. */
    MarkList readMarks(long number) {
        if (number >= getFullCount()) {
            return activeMarks;
        }
        var marks = new MarkList();
        try (SharedFile shared = openFile(number, HistoryFormat.MARKS_SUFFIX)) {
            marks.addEncoded(HistoryFormat.readBlock(shared.file, shared.path, 0));
        }
        return marks;
    }

    synchronized void openSnapshotFiles(List<SnapshotFile> files) {
        addSnapshotFile(SegmentCatalog.FILE_NAME, false, files);
        for (long number = 0; number < fullCount; number++) {
            boolean isSealed = number < sealed.segmentCount();
            addSnapshotFile(HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX), isSealed, files);
            addSnapshotFile(HistoryFormat.getFileName(number, HistoryFormat.MARKS_SUFFIX), false, files);
        }
        Segment last = active;
        String name = HistoryFormat.getFileName(fullCount, HistoryFormat.SEGMENT_SUFFIX);
        if (last != null && last.index().getBlockCount() > 0) {
            // The file's size may include a part of a write in progress.
            files.add(new SnapshotFile(
                    name, directory.openOrCreate(name).file, last.index().getEndOffset(), false));
        }
    }

    /** Must follow the replacement or deletion of a segment's file. */
    synchronized void evictSegment(long number) {
        evictionCount++;
        Segment evicted = cache.remove(number);
        if (evicted != null) {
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
        }
    }

    private synchronized long getFullCount() {
        return fullCount;
    }

    private void addSnapshotFile(String name, boolean isCanonical, List<SnapshotFile> files) {
        // A missing file becomes an empty one, which fails the receiver's verification.
        files.add(SnapshotFile.open(directory.disk, directory.getPath(name), isCanonical));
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
        SharedFile shared = openFile(number, HistoryFormat.SEGMENT_SUFFIX);
        Segment opened = Segment.open(shared.file, shared.path, number);
        synchronized (this) {
            if (!isClosed && evictionCount == evictionCountBeforeOpen && !cache.containsKey(number)) {
                cache.put(number, opened.retain());
                if (cache.size() > maxCachedCount) {
                    cache.pollFirstEntry().getValue().close();
                }
            }
        }
        return opened;
    }

    private SharedFile openFile(long number, String suffix) {
        String name = HistoryFormat.getFileName(number, suffix);
        SharedFile shared = directory.openIfPresent(name);
        if (shared == null) {
            throw new CorruptDataException("history file=" + directory.getPath(name) + " is missing");
        }
        return shared;
    }
}
