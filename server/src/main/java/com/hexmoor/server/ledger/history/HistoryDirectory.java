package com.hexmoor.server.ledger.history;

import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.runtime.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * The directory of a history, and the set of its files that are not yet durable. Thread-safe. After {@link #close()},
 * calls throw {@link CancellationException}, so a late background task creates no file.
 */
final class HistoryDirectory {
    private static final String UNNAMED_FILE_NAME = "unnamed.tmp";
    private static final String LINK_SUFFIX = ".link";
    private static final int MAX_UNSYNCED_FILES = 16;

    /** A process's histories sync one at a time, so that they do not fill the queue of a disk that the log shares. */
    private static final Object SYNC_LOCK = new Object();

    final Disk disk;
    final FileOwner owner;
    private final String directory;
    private final List<SharedFile> unsyncedFiles = new ArrayList<>();
    private boolean isDirectoryUnsynced;
    private boolean isClosed;
    private long linkCount;

    HistoryDirectory(Disk disk, String directory) {
        this.disk = disk;
        this.directory = directory;
        owner = FileOwner.ofDirectory(directory);
    }

    String getPath(String name) {
        return directory + "/" + name;
    }

    List<String> listNames() {
        return disk.list(directory);
    }

    synchronized @Nullable SharedFile openIfPresent(String name) {
        checkOpen();
        return disk.exists(getPath(name)) ? openOrCreate(name) : null;
    }

    synchronized SharedFile openOrCreate(String name) {
        checkOpen();
        return new SharedFile(disk.open(getPath(name)), getPath(name));
    }

    /** Creates an empty file. Handles of an earlier file of that name keep their content. */
    synchronized SharedFile create(String name) {
        delete(name);
        return openOrCreate(name);
    }

    /** Creates a temporary file, which disappears when it is closed. */
    synchronized SharedFile createUnnamed() {
        SharedFile created = create(UNNAMED_FILE_NAME);
        delete(UNNAMED_FILE_NAME);
        return created;
    }

    /** Returns the name of a new temporary hard link to the file name, or null if that is absent. */
    synchronized @Nullable String createLink(String name) {
        checkOpen();
        if (!disk.exists(getPath(name))) {
            return null;
        }
        String linkName = linkCount++ + LINK_SUFFIX;
        disk.link(getPath(name), getPath(linkName));
        return linkName;
    }

    /** Deletes the links of an earlier opening of this directory. */
    void deleteLinks() {
        listNames().stream().filter(name -> name.endsWith(LINK_SUFFIX)).forEach(this::delete);
    }

    synchronized void delete(String name) {
        checkOpen();
        isDirectoryUnsynced = true;
        disk.delete(getPath(name));
    }

    /** Durably and atomically replaces the file name with the complete file source. */
    void replace(SharedFile source, String name) {
        source.file.sync();
        renameFile(source, name);
        syncEntries();
    }

    synchronized void renameFile(SharedFile source, String name) {
        checkOpen();
        disk.rename(source.path, getPath(name));
    }

    /** Makes creations, renames and deletions durable. */
    void syncEntries() {
        disk.syncDirectory(directory);
    }

    /** Makes the next {@link #sync} cover the completed writes to written. */
    void addUnsynced(SharedFile written) {
        synchronized (this) {
            checkOpen();
            if (!unsyncedFiles.contains(written)) {
                unsyncedFiles.add(written.retain());
            }
            if (unsyncedFiles.size() <= MAX_UNSYNCED_FILES) {
                return;
            }
        }
        sync();
    }

    void sync() {
        synchronized (SYNC_LOCK) {
            List<SharedFile> syncedFiles;
            boolean syncsEntries;
            synchronized (this) {
                checkOpen();
                syncedFiles = List.copyOf(unsyncedFiles);
                unsyncedFiles.clear();
                syncsEntries = isDirectoryUnsynced;
                isDirectoryUnsynced = false;
            }
            for (SharedFile shared : syncedFiles) {
                shared.file.sync();
                shared.close();
            }
            if (syncsEntries) {
                syncEntries();
            }
        }
    }

    synchronized void close() {
        isClosed = true;
        unsyncedFiles.forEach(SharedFile::close);
        unsyncedFiles.clear();
    }

    private void checkOpen() {
        if (isClosed) {
            throw new CancellationException("history directory=" + directory + " is closed");
        }
    }
}
