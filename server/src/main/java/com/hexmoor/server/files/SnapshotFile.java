package com.hexmoor.server.files;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One file of a replica's snapshot. The handle keeps it readable after its store has renamed or deleted it, and belongs
 * to the receiver. The store may append to the file or patch it, but must neither truncate nor reuse it.
 *
 * @param name the name within its store's directory
 * @param byteCount the length of the prefix to copy, or {@link #WHOLE_FILE}
 * @param isCanonical whether a file of this name has the same bytes on every replica
 */
public record SnapshotFile(String name, DiskFile file, long byteCount, boolean isCanonical) {
    /** The byte count of a file that is opened on demand. */
    public static final long WHOLE_FILE = -1;

    /** Opens path, and throws {@link CorruptDataException} unless it has the expectedBytes that its store has written. */
    public static SnapshotFile open(Disk disk, String path, long expectedBytes) {
        if (!disk.exists(path)) {
            throw new CorruptDataException("file " + path + " is missing");
        }
        DiskFile file = disk.open(path);
        long byteCount = file.getSize();
        if (byteCount != expectedBytes) {
            file.close();
            throw new CorruptDataException(
                    "file %s has size=%d, expected=%d".formatted(path, byteCount, expectedBytes));
        }
        return new SnapshotFile(path.substring(path.lastIndexOf('/') + 1), file, byteCount, false);
    }

    /**
     * Returns a file that any thread opens for each read, for the kinds of file whose number grows with the history. If
     * opener returns null, the file is empty, or has zeros of the size that it last reported, so its readers must tolerate damage.
     * Calls of opener and onClose never overlap.
     */
    public static SnapshotFile openOnDemand(
            String name, boolean isCanonical, Supplier<@Nullable DiskFile> opener, Runnable onClose) {
        return new SnapshotFile(name, new OnDemandFile(opener, onClose), WHOLE_FILE, isCanonical);
    }
}
