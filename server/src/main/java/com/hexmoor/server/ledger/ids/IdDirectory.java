package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.DiskReserve;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.files.SnapshotFile;
import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The id index's files. A replaced file stays until no manifest that a restart could find names it. Files are synced only
 * for a checkpoint, so most small runs are merged and deleted before they reach the disk.
 */
final class IdDirectory {
    /** Runs the tasks that write files. */
    final StorageQueue queue;

    final SipHash hasher;

    private final StorageQueue syncQueue;
    private final NodeRuntime runtime;
    private final Disk disk;
    private final String path;
    private final long diskReserveBytes;
    /** The written files that are in use. This holds a reference to each. */
    private final Set<IdFile> liveFiles = new LinkedHashSet<>();

    private final Set<IdFile> unsyncedFiles = new LinkedHashSet<>();
    private final List<String> obsoleteNames = new ArrayList<>();
    private final Set<String> retainedNames = new LinkedHashSet<>();
    private List<String> lastManifestNames = List.of();
    private List<String> confirmedNames = List.of();
    private volatile boolean isClosed;

    IdDirectory(NodeRuntime runtime, String path, SipHash hasher) {
        this.hasher = hasher;
        this.runtime = runtime;
        this.path = path;
        disk = runtime.getDisk();
        diskReserveBytes = DiskReserve.getBytes(runtime);
        queue = new StorageQueue(runtime, "id-index");
        syncQueue = new StorageQueue(runtime, "id-sync");
    }

    /** Returns the start of a name that no other file has had, on any replica. */
    String createNamePrefix() {
        return "%016x".formatted(runtime.getRandom().nextLong());
    }

    /** Returns the fileId for the layout of a new run. */
    int createFileId() {
        return runtime.getRandom().nextInt();
    }

    /** Creates a file from a task. */
    IdFile createFile(String name) {
        DiskFile handle = queue.createFile(getPath(name));
        if (handle == null) {
            // Ends the task; a closed queue reports nothing.
            throw new CorruptDataException("directory " + path + " is closed");
        }
        return new IdFile(name, handle);
    }

    /** Opens a file from any thread; returns null if it is absent. */
    @Nullable
    IdFile openIfPresent(String name) {
        var opened = new ArrayList<IdFile>(1);
        queue.changeDirectory(() -> {
            if (disk.exists(getPath(name))) {
                opened.add(new IdFile(name, disk.open(getPath(name))));
            }
        });
        return opened.isEmpty() ? null : opened.getFirst();
    }

    IdFile openFile(String name) {
        IdFile file = openIfPresent(name);
        if (file == null) {
            throw new CorruptDataException("file " + getPath(name) + " is missing");
        }
        return file;
    }

    boolean hasFile(String name) {
        return disk.exists(getPath(name));
    }

    /** Opens a file that the restored manifest names. */
    IdFile openLiveFile(String name) {
        IdFile file = openFile(name);
        liveFiles.add(file);
        return file;
    }

    /** A sealed file can be archived and deleted before it is read. openArchived, if there is an archive, then takes its name. */
    SnapshotFile openSnapshotFile(String name, @Nullable Function<String, DiskFile> openArchived) {
        if (SealedName.isValid(name)) {
            Supplier<@Nullable DiskFile> opener = () -> {
                if (openArchived == null) {
                    return openFile(name).handle;
                }
                IdFile local = openIfPresent(name);
                return local == null ? openArchived.apply(name) : local.handle;
            };
            return SnapshotFile.openOnDemand(name, false, opener, () -> {});
        }
        IdFile file = openFile(name);
        return new SnapshotFile(name, file.handle, file.handle.getSize(), false);
    }

    /** Renames a file from a task. */
    void renameFile(String name, String newName) {
        queue.changeDirectory(() -> disk.rename(getPath(name), getPath(newName)));
    }

    /** Durably adds the synced file at sourcePath as name, from a task. */
    void linkFile(String sourcePath, String name) {
        queue.changeDirectory(() -> {
            if (!disk.exists(getPath(name))) {
                disk.link(sourcePath, getPath(name));
            }
        });
        syncQueue.changeDirectory(() -> disk.syncDirectory(path));
    }

    /** Deletes a file from a task. */
    void deleteFile(String name) {
        // The open handle moves the slow freeing of blocks out of the directory's lock.
        IdFile file = openIfPresent(name);
        if (file != null) {
            queue.changeDirectory(() -> disk.delete(getPath(name)));
            file.release();
        }
    }

    /** Deletes the files that are neither live, the marker of a live one, nor accepted by isKept, and returns the accepted ones. */
    List<String> deleteUnknownFiles(Predicate<String> isKept) {
        retainFiles(List.copyOf(liveFiles));
        confirmedNames = lastManifestNames;
        List<String> keptNames = new ArrayList<>();
        for (String name : disk.list(path)) {
            if (isKept.test(name)) {
                keptNames.add(name);
            } else if (!retainedNames.contains(InheritedDigests.removeMarkerSuffix(name))) {
                disk.delete(getPath(name));
            }
        }
        return keptNames;
    }

    /** Takes over the caller's reference to a written file. */
    void addLiveFile(IdFile file) {
        liveFiles.add(file);
        unsyncedFiles.add(file);
    }

    void removeLiveFile(IdFile file) {
        liveFiles.remove(file);
        unsyncedFiles.remove(file);
        obsoleteNames.add(file.name);
        queue.releaseAfterTasks(file::release);
        deleteObsoleteFiles();
    }

    /** Syncs file before the next checkpoint completes. */
    void startSync(IdFile file) {
        file.retain();
        syncQueue.execute(file.handle::sync);
        syncQueue.releaseAfterTasks(file::release);
    }

    /** Makes a manifest's files durable, and keeps them until a later manifest is confirmed. */
    void syncFiles(List<IdFile> manifestFiles, Runnable onDurable) {
        retainFiles(manifestFiles);
        unsyncedFiles.forEach(this::startSync);
        boolean hasNewFiles = !unsyncedFiles.isEmpty();
        unsyncedFiles.clear();
        syncQueue.execute(
                () -> {
                    if (hasNewFiles) {
                        syncQueue.changeDirectory(() -> disk.syncDirectory(path));
                    }
                },
                onDurable);
    }

    void confirmManifest() {
        confirmedNames = lastManifestNames;
        retainedNames.retainAll(confirmedNames);
        deleteObsoleteFiles();
    }

    List<String> getConfirmedNames() {
        return confirmedNames;
    }

    long getSpareBytes() {
        return disk.getFreeBytes() - diskReserveBytes;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Ends a long task after {@link #close}. */
    void requireOpen() {
        if (isClosed) {
            throw new CorruptDataException("directory " + path + " is closed");
        }
    }

    void close() {
        isClosed = true;
        queue.close();
        syncQueue.close();
        liveFiles.forEach(file -> queue.releaseAfterTasks(file::release));
        liveFiles.clear();
    }

    String getPath(String name) {
        return path + "/" + name;
    }

    private void retainFiles(List<IdFile> manifestFiles) {
        lastManifestNames = manifestFiles.stream().map(file -> file.name).toList();
        retainedNames.addAll(lastManifestNames);
    }

    private void deleteObsoleteFiles() {
        for (String name : obsoleteNames) {
            if (!retainedNames.contains(name)) {
                queue.execute(() -> deleteFile(name));
            }
        }
        obsoleteNames.retainAll(retainedNames);
    }
}
