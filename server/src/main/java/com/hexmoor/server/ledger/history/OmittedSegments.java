package com.hexmoor.server.ledger.history;

import com.hexmoor.server.runtime.Disk;

/** Declares the leading segments of a history as only archived, as a snapshot does. Methods block. */
public final class OmittedSegments {
    private OmittedSegments() {}

    /** Omits the first segmentCount segments, which have byteCount bytes, of a closed history. The catalog or disk must have the last of them. */
    public static void writeBase(Disk disk, String path, long segmentCount, long byteCount) {
        var directory = new HistoryDirectory(disk, path);
        SegmentRange last = new SegmentCatalog(directory, number -> {
                    String name = HistoryFormat.getFileName(number, HistoryFormat.SEGMENT_SUFFIX);
                    try (SharedFile segment = directory.openOrCreate(name)) {
                        return SegmentFooter.read(segment.file, segment.path, number)
                                .range();
                    }
                })
                .readRange(segmentCount - 1);
        var omitted = new SegmentPrefix(segmentCount, last.lastPosition(), byteCount);
        try (SharedFile base = directory.create(SnapshotBase.BASE_FILE_NAME)) {
            HistoryFormat.writeBlock(base.file, 0, SnapshotBase.encodePrefix(directory.owner, omitted));
            base.file.sync();
        }
    }

    /** Deletes the sealed segments through position from a temporary history, which cannot be opened again. Its tree must have them. */
    public static void deleteSegments(History history, long position) {
        SegmentStore store = history.store;
        for (long number = store.deleted.segmentCount();
                number < history.getSealedCount()
                        && store.catalog.readRange(number).lastPosition() <= position;
                number++) {
            store.deleted = store.readSegment(number, store.deleted::addSegment);
            store.removeFiles(number);
        }
    }

    public static void deleteBase(Disk disk, String path) {
        disk.delete(path + "/" + SnapshotBase.BASE_FILE_NAME);
    }
}
