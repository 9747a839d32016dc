package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.files.SnapshotFile;
import com.hexmoor.server.runtime.CorruptDataException;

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

    /** See {@link JournalState}. */
    JournalState readState(long checkpointPosition) {
        try (SharedFile journal = directory.openIfPresent(FILE_NAME)) {
            return new JournalState(
                    journal == null ? null : journal.file,
                    directory.getPath(FILE_NAME),
                    directory.owner,
                    checkpointPosition);
        }
    }

    /** Cuts the file to the frames of state, and makes them durable, because a crashed process may not have. */
    void recoverFile(JournalState state) {
        endOffset = state.endOffset;
        try (SharedFile journal = directory.openIfPresent(FILE_NAME)) {
            if (journal != null) {
                journal.file.truncate(endOffset);
                journal.file.sync();
                directory.syncEntries();
            }
        }
    }

    /** Any thread may call it. It throws {@link CorruptDataException} if the file lacks a frame. */
    SnapshotFile openSnapshotFile() {
        synchronized (appendLock) {
            return SnapshotFile.open(directory.disk, directory.getPath(FILE_NAME), endOffset);
        }
    }

    /** Returns a buffer for a frame's fields, which is written without a copy. */
    static ByteWriter createFrame(int capacity) {
        var frame = new ByteWriter(capacity);
        ChecksummedBlock.begin(frame);
        return frame;
    }

    /** Durably replaces the journal with a complete frame. This must precede a process's first append. */
    void replaceFrames(ByteWriter frame) {
        try (SharedFile journal = directory.create(FILE_NAME + ".tmp")) {
            long frameBytes = writeFrame(journal, 0, frame);
            journal.file.sync();
            synchronized (appendLock) {
                directory.renameFile(journal, FILE_NAME);
                endOffset = frameBytes;
            }
            directory.syncEntries();
        }
    }

    void appendFrame(ByteWriter frame) {
        try (SharedFile journal = directory.openOrCreate(FILE_NAME)) {
            if (journal.file.getSize() != endOffset) {
                throw new CorruptDataException("history file=" + journal.path + " does not end at offset=" + endOffset);
            }
            synchronized (appendLock) {
                endOffset = writeFrame(journal, endOffset, frame);
            }
            journal.file.sync();
        }
    }

    private static long writeFrame(SharedFile journal, long fileOffset, ByteWriter frame) {
        ChecksummedBlock.seal(frame, 0, fileOffset);
        journal.file.write(fileOffset, frame.getArray(), 0, frame.getLength());
        return fileOffset + frame.getLength();
    }
}
