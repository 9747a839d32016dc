package com.hexmoor.server.ledger.recovery;

import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.ids.IdFileVerifier;
import com.hexmoor.server.runtime.DiskFile;

/** A store of a replica, which has a directory of its own in each generation. */
public enum ReplicaPart {
    HISTORY,
    IDS,
    CHECKPOINTS,
    /** A common checkpoint on its way to the archive. */
    UPLOADS,
    /** Undecided operations that do not fit the heap. Each start deletes them. */
    EVICTED;

    /** Reads the whole copy of a file of this store, and throws CorruptDataException if it is damaged. */
    public void verifyFile(DiskFile file, String path, boolean isCanonical) {
        if (this == HISTORY) {
            History.verifySnapshotFile(file, path, isCanonical);
            return;
        }
        if (this == IDS) {
            IdFileVerifier.verifyFile(file, path);
            return;
        }
        for (long fileOffset = 0; fileOffset < file.getSize(); ) {
            fileOffset += ChecksummedBlock.read(file, path, fileOffset).length;
        }
    }
}
