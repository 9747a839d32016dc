package com.hexmoor.server.ledger.history;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives one snapshot the same version of a full segment at each opening. A version that lacks outcomes will be replaced, so
 * a hard link keeps it: during another ledger's outage, such segments can outnumber the descriptors. Not thread-safe.
 */
final class SnapshotSegment {
    private final HistoryDirectory directory;
    private final String name;
    private final Supplier<DiskFile> openCurrentVersion;
    private @Nullable String linkName;
    private boolean isVersionChosen;

    SnapshotSegment(HistoryDirectory directory, String name, Supplier<DiskFile> openCurrentVersion) {
        this.directory = directory;
        this.name = name;
        this.openCurrentVersion = openCurrentVersion;
    }

    /** Throws {@link CorruptDataException} if the version is unavailable. */
    DiskFile openFile() {
        try {
            if (!isVersionChosen) {
                try (DiskFile current = openCurrentVersion.get()) {
                    // If the file has been deleted meanwhile, the archive has its final version.
                    linkName = SegmentFooter.read(current, name).isDecided() ? null : createLink();
                }
                isVersionChosen = true;
            }
            if (linkName == null) {
                return openCurrentVersion.get();
            }
            SharedFile linked = directory.openIfPresent(linkName);
            if (linked == null) {
                throw new CorruptDataException("a snapshot's link=" + linkName + " to file=" + name + " is missing");
            }
            return linked.file;
        } catch (CancellationException closed) {
            throw new CorruptDataException("a snapshot cannot read file=" + name + ": " + closed.getMessage());
        }
    }

    /** A failed link has changed no data, so it ends only the snapshot. */
    private @Nullable String createLink() {
        try {
            return directory.createLink(name);
        } catch (UncheckedIOException failure) {
            throw new CorruptDataException("a snapshot cannot link file=" + name + ": " + failure.getMessage());
        }
    }

    /** Ends the snapshot. A late read creates no other link. */
    void deleteLink() {
        isVersionChosen = true;
        try {
            if (linkName != null) {
                directory.delete(linkName);
            }
        } catch (CancellationException closed) {
            // The next opening of the history, or the deletion of its generation, removes the link.
        }
    }
}
