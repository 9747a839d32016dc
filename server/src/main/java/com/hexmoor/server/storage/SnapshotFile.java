package com.hexmoor.server.storage;

import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;

/**
 * One file of a replica's snapshot. The handle keeps it readable after its store has renamed or deleted it, and belongs
 * to the receiver. The store may append to the file or patch it, but must neither truncate nor reuse it.
 *
 * @param name the name within its store's directory
 * @param byteCount the length of the prefix to copy
 * @param isCanonical whether a file of this name has the same bytes on every replica
 */
public record SnapshotFile(String name, DiskFile file, long byteCount, boolean isCanonical) {
    /** Opens path, which must exist, at its current size. */
    public static SnapshotFile open(Disk disk, String path, boolean isCanonical) {
        DiskFile file = disk.open(path);
        return new SnapshotFile(path.substring(path.lastIndexOf('/') + 1), file, file.getSize(), isCanonical);
    }
}
