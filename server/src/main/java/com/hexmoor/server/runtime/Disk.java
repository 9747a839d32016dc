package com.hexmoor.server.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's data directory. Paths are relative and use "/". Methods block, are thread-safe, and throw {@link
 * java.io.UncheckedIOException}. Writes are durable only after {@link DiskFile#sync()}; a creation, rename or deletion
 * is durable only after {@link #syncDirectory}.
 */
public interface Disk {
    /** Opens path, creating the file, and durably its directories, if absent. */
    DiskFile open(String path);

    /** Opens path, or returns null if it is absent. */
    default @Nullable DiskFile openIfPresent(String path) {
        return exists(path) ? open(path) : null;
    }

    boolean exists(String path);

    /** Returns the sorted names of the files in directory; none if it is absent. */
    List<String> list(String directory);

    /** Returns the sorted names of the subdirectories of directory. Those without files may be omitted. */
    List<String> listDirectories(String directory);

    /** Atomically replaces target with source, in the same directory. */
    void rename(String source, String target);

    /** Adds target, which must not exist, as a hard link to source. It creates target's directories as {@link #open} does. */
    void link(String source, String target);

    /** Deletes path if it exists. Open handles stay readable. */
    void delete(String path);

    void syncDirectory(String directory);

    long getFreeBytes();
}
