package com.hexmoor.server.process.archive;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes the entries of a directory below base durable. Another node may have created any of its ancestors without syncing them
 * yet, so the first call for a directory syncs those too. Thread-safe.
 */
final class DirectorySyncer {
    private static final int MAX_CACHED_DIRECTORY_COUNT = 4096;

    interface SyncAction {
        void syncDirectory(Path directory) throws IOException;
    }

    /**
     * A replacement of a directory can reuse its inode number. Where the file system stores no creation time, Java reports
     * the modification time, so each new entry gives another identity.
     */
    private record Identity(@Nullable Object fileKey, FileTime creationTime) {}

    private final Path base;
    private final SyncAction action;

    /** The directories whose ancestors have been synced. */
    private final Map<Path, Identity> durableDirectories = new ConcurrentHashMap<>();

    DirectorySyncer(Path base, SyncAction action) {
        this.base = base;
        this.action = action;
    }

    static void forceDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    void syncEntries(Path directory) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
        var identity = new Identity(attributes.fileKey(), attributes.creationTime());
        action.syncDirectory(directory);
        if (identity.creationTime.toMillis() != 0 && identity.equals(durableDirectories.get(directory))) {
            return;
        }
        for (Path ancestor = directory.getParent();
                ancestor != null && ancestor.startsWith(base);
                ancestor = ancestor.getParent()) {
            action.syncDirectory(ancestor);
        }
        if (durableDirectories.size() >= MAX_CACHED_DIRECTORY_COUNT) {
            durableDirectories.clear();
        }
        durableDirectories.put(directory, identity);
    }
}
