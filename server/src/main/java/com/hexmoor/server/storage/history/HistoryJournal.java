package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.SnapshotFile;
import java.util.ArrayList;
import java.util.List;

/**
 * The file that commits a history: a sequence of checksummed frames, of which the first holds the complete state and each
 * later one the changes of one sync. Only the sync queue uses it after recovery.
 */
final class HistoryJournal {
    static final String FILE_NAME = "journal";

    private final HistoryDirectory directory;
    private long endOffset;

    /** Excludes a snapshot from seeing a part of a frame. No sync happens under it. */
    private final Object appendLock = new Object();

    HistoryJournal(HistoryDirectory directory) {
        this.directory = directory;
    }

    /** Returns the leading valid frames, and makes them durable, because a crashed process may not have. */
    List<ByteReader> recoverFrames() {
        var frames = new ArrayList<ByteReader>();
        try (SharedFile journal = directory.openIfPresent(FILE_NAME)) {
            if (journal == null) {
                return frames;
            }
            journal.file.sync();
            directory.syncEntries();
            do {
                frames.add(HistoryFormat.readBlock(journal.file, journal.path, endOffset));
                endOffset += frames.getLast().getArray().length;
            } while (endOffset < journal.file.getSize());
        } catch (CorruptDataException invalidFrame) {
            // The first frame was synced before the file got its name, so only a later one can be torn.
            if (frames.isEmpty()) {
                throw invalidFrame;
            }
            try (SharedFile journal = directory.openOrCreate(FILE_NAME)) {
                journal.file.truncate(endOffset);
            }
        }
        return frames;
    }

    /** Any thread may call it. */
    SnapshotFile openSnapshotFile() {
        synchronized (appendLock) {
            return SnapshotFile.open(directory.disk, directory.getPath(FILE_NAME), false);
        }
    }

    /** Durably replaces the journal with a complete frame. This must precede a process's first append. */
    void replaceFrames(ByteWriter frame) {
        try (SharedFile journal = directory.create(FILE_NAME + ".tmp")) {
            endOffset = HistoryFormat.writeBlock(journal.file, 0, frame);
            directory.replace(journal, FILE_NAME);
        }
    }

    void appendFrame(ByteWriter frame) {
        try (SharedFile journal = directory.openOrCreate(FILE_NAME)) {
            if (journal.file.getSize() != endOffset) {
                throw new CorruptDataException("history file=" + journal.path + " does not end at offset=" + endOffset);
            }
            synchronized (appendLock) {
                endOffset = HistoryFormat.writeBlock(journal.file, endOffset, frame);
            }
            journal.file.sync();
        }
    }
}
