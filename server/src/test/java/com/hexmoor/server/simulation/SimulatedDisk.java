package com.hexmoor.server.simulation;

import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An in-memory disk that gives only the guarantees of {@link Disk}, and injects storage faults. */
public final class SimulatedDisk implements Disk {
    public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

    /** The start of the message of every I/O error that a test has injected. */
    public static final String INJECTED_ERROR = "injected I/O error: ";

    /** Unwinds a process at the disk operation chosen by {@link #crashAfterOperations}. */
    public static final class InjectedCrash extends Error {
        private static final long serialVersionUID = 1;

        InjectedCrash() {
            super("injected crash", null, false, false);
        }
    }

    /** A creation, deletion or atomic rename. */
    private record DirectoryChange(
            String directory,
            @Nullable String removedPath,
            @Nullable String addedPath,
            SimulatedFile file) {
        void applyTo(Map<String, SimulatedFile> paths) {
            if (removedPath != null) {
                paths.remove(removedPath);
            }
            if (addedPath != null) {
                paths.put(addedPath, file);
            }
        }
    }

    private final RandomGenerator random;
    private final TreeMap<String, SimulatedFile> files = new TreeMap<>();
    private final TreeMap<String, SimulatedFile> durableFiles = new TreeMap<>();
    private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
    private final Set<Handle> openHandles = new HashSet<>();
    private long capacityBytes = DEFAULT_CAPACITY_BYTES;
    private boolean failsPartialOverwrites;
    private int operationsUntilCrash = -1;
    private @Nullable Consumer<SimulatedFile> nextSyncFailure;

    private PageCache pageCache = PageCache.PARTIAL;

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public DiskFile open(String path) {
        SimulatedFile file = files.get(path);
        if (file == null) {
            file = new SimulatedFile();
            changeDirectory(new DirectoryChange(getDirectory(path), null, path, file));
        }
        return new Handle(file);
    }

    @Override
    public boolean exists(String path) {
        return files.containsKey(path) || listPaths().stream().anyMatch(other -> other.startsWith(path + "/"));
    }

    @Override
    public List<String> list(String directory) {
        return files.keySet().stream()
                .filter(path -> getDirectory(path).equals(normalizeDirectory(directory)))
                .map(path -> path.substring(path.lastIndexOf('/') + 1))
                .toList();
    }

    @Override
    public List<String> listDirectories(String directory) {
        String prefix = directory.isEmpty() ? "" : directory + "/";
        return files.keySet().stream()
                .filter(path -> path.startsWith(prefix) && path.indexOf('/', prefix.length()) >= 0)
                .map(path -> path.substring(prefix.length(), path.indexOf('/', prefix.length())))
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public void rename(String source, String target) {
        changeDirectory(new DirectoryChange(getDirectory(source), source, target, getFile(source)));
    }

    @Override
    public void link(String source, String target) {
        if (files.containsKey(target)) {
            throw new UncheckedIOException(new FileAlreadyExistsException(target));
        }
        changeDirectory(new DirectoryChange(getDirectory(target), null, target, getFile(source)));
    }

    @Override
    public void delete(String path) {
        if (files.containsKey(path)) {
            changeDirectory(new DirectoryChange(getDirectory(path), path, null, getFile(path)));
        }
    }

    @Override
    public void syncDirectory(String directory) {
        countOperation();
        String name = normalizeDirectory(directory);
        unsyncedChanges.stream()
                .filter(change -> change.directory.equals(name))
                .forEach(change -> change.applyTo(durableFiles));
        unsyncedChanges.removeIf(change -> change.directory.equals(name));
    }

    @Override
    public long getFreeBytes() {
        return Math.max(0, capacityBytes - getUsedBytes());
    }

    public long getUsedBytes() {
        long usedBytes = 0;
        for (SimulatedFile file : files.values()) {
            usedBytes += file.getSize();
        }
        return usedBytes;
    }

    /** Counts the handles that keep a deleted file's space in use, including those of crashed processes. */
    public long countOpenDeletedFiles() {
        return openHandles.stream()
                .filter(handle -> !files.containsValue(handle.file))
                .count();
    }

    /** Returns the sorted paths of all files. */
    public List<String> listPaths() {
        return List.copyOf(files.keySet());
    }

    /** Makes writes fail once they would grow the files beyond capacityBytes. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Makes the next file sync fail and discard some of that file's unsynced writes. */
    public void failNextSync() {
        nextSyncFailure = file -> file.losePower(random, random.nextDouble());
    }

    /** Makes the next file sync fail. Its writes stay readable until a power loss, but no later sync stores them. */
    public void failNextSyncKeepingCache() {
        nextSyncFailure = SimulatedFile::forgetUnsyncedChanges;
    }

    /** Lets operationCount more modifications or syncs succeed, and throws {@link InjectedCrash} at the next one. */
    public void crashAfterOperations(int operationCount) {
        operationsUntilCrash = operationCount;
    }

    /** Cancels a pending {@link #failNextSync} or {@link #crashAfterOperations}. */
    public void cancelPendingFaults() {
        nextSyncFailure = null;
        operationsUntilCrash = -1;
    }

    /** Loses a random part of everything unsynced, from all of it to nearly none. */
    public void losePower() {
        losePower(random.nextInt(3) == 0 ? 0 : random.nextDouble());
    }

    /** Keeps each unsynced sector and directory operation with survivalProbability. */
    public void losePower(double survivalProbability) {
        for (DirectoryChange change : unsyncedChanges) {
            if (random.nextDouble() < survivalProbability) {
                change.applyTo(durableFiles);
            }
        }
        unsyncedChanges.clear();
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(file -> file.losePower(random, survivalProbability));
    }

    public void flipBit(String path, int fileOffset, int bitIndex) {
        getFile(path).flipBit(fileOffset, bitIndex);
    }

    /** Durably cuts path to size bytes, as a damaged file system might. */
    public void truncateFile(String path, int size) {
        getFile(path).truncate(size);
        getFile(path).sync();
    }

    /** Makes every read of the sector with fileOffset fail, until a write covers its data or a truncation removes it. */
    public void makeSectorUnreadable(String path, int fileOffset) {
        getFile(path).makeSectorUnreadable(fileOffset);
    }

    /** From now on a write that ends within an unreadable sector fails, because a real file system must first read the rest. */
    public void failPartialOverwrites() {
        failsPartialOverwrites = true;
    }

    /** Returns the content of path, whether or not its sectors are readable. */
    public byte[] readFile(String path) {
        var content = new byte[getSize(path)];
        getFile(path).read(0, content, 0, content.length);
        return content;
    }

    /**
     * Durably makes path a new file with content, as a lost rename or a misplaced file does. Open handles keep the earlier
     * file.
     */
    public void replaceFile(String path, byte[] content) {
        loseFile(path);
        var file = new SimulatedFile();
        file.write(0, content, 0, content.length);
        file.sync();
        files.put(path, file);
        durableFiles.put(path, file);
    }

    /** Durably removes path, and changes nothing else. */
    public void loseFile(String path) {
        files.remove(path);
        durableFiles.remove(path);
        unsyncedChanges.removeIf(change -> path.equals(change.addedPath) || path.equals(change.removedPath));
    }

    /** Counts the open handles, including those of crashed processes. */
    public int countOpenFiles() {
        return openHandles.size();
    }

    public int getSize(String path) {
        return getFile(path).getSize();
    }

    /** Returns an independent disk in the same state, to bring back later as an old disk. */
    public SimulatedDisk copy() {
        var copy = new SimulatedDisk(random);
        var copiedFiles = new IdentityHashMap<SimulatedFile, SimulatedFile>();
        files.forEach((path, file) -> copy.files.put(path, copiedFiles.computeIfAbsent(file, SimulatedFile::copy)));
        durableFiles.forEach(
                (path, file) -> copy.durableFiles.put(path, copiedFiles.computeIfAbsent(file, SimulatedFile::copy)));
        for (DirectoryChange change : unsyncedChanges) {
            SimulatedFile file = copiedFiles.computeIfAbsent(change.file, SimulatedFile::copy);
            copy.unsyncedChanges.add(new DirectoryChange(change.directory, change.removedPath, change.addedPath, file));
        }
        return copy;
    }

    private SimulatedFile getFile(String path) {
        SimulatedFile file = files.get(path);
        if (file == null) {
            throw new UncheckedIOException(new NoSuchFileException(path));
        }
        return file;
    }

    private void changeDirectory(DirectoryChange change) {
        countOperation();
        change.applyTo(files);
        unsyncedChanges.add(change);
    }

    private void countOperation() {
        if (operationsUntilCrash >= 0 && operationsUntilCrash-- == 0) {
            throw new InjectedCrash();
        }
    }

    private static String getDirectory(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    private static String normalizeDirectory(String directory) {
        return directory.equals(".") ? "" : directory;
    }

    private static UncheckedIOException createInjectedError(String reason) {
        return new UncheckedIOException(new IOException(INJECTED_ERROR + reason));
    }

    private final class Handle implements DiskFile {
        private final SimulatedFile file;
        private boolean closed;

        Handle(SimulatedFile file) {
            this.file = file;
            openHandles.add(this);
        }

        @Override
        public long getSize() {
            return getOpenFile().getSize();
        }

        @Override
        public int read(long fileOffset, byte[] target, int offset, int length) {
            if (getOpenFile().hasUnreadableSector(fileOffset, length)) {
                throw new CorruptDataException("cannot read a sector after offset=" + fileOffset);
            }
            return file.read(fileOffset, target, offset, length);
        }

        /** A partial page cache has all, half or none of a file, depending on its size, so that this needs no random draw. */
        @Override
        public boolean tryReadCached(long fileOffset, byte[] target, int length) {
            long fileHash = BitMixer.mix(getOpenFile().getSize());
            boolean isCached = switch (pageCache) {
                case FULL -> true;
                case EMPTY -> false;
                case PARTIAL -> (fileHash & 1) == 0 || ((fileHash & 2) == 0 && (fileOffset >>> 10 & 1) == 0);
            };
            return isCached
                    && !file.isEvicted
                    && !getOpenFile().hasUnreadableSector(fileOffset, length)
                    && file.read(fileOffset, target, 0, length) == length;
        }

        @Override
        public void evict(long fileOffset, long length) {
            getOpenFile().isEvicted = true;
        }

        @Override
        public void write(long fileOffset, byte[] source, int offset, int length) {
            countOperation();
            if (failsPartialOverwrites && getOpenFile().endsInUnreadableSector(fileOffset + length)) {
                throw createInjectedError("Input/output error");
            }
            long growthBytes = fileOffset + length - getOpenFile().getSize();
            long excessBytes = growthBytes > 0 ? growthBytes - getFreeBytes() : 0;
            if (excessBytes > 0) {
                file.write(fileOffset, source, offset, (int) (length - excessBytes));
                throw createInjectedError("No space left on device");
            }
            file.write(fileOffset, source, offset, length);
        }

        @Override
        public void truncate(long size) {
            countOperation();
            getOpenFile().truncate(size);
        }

        @Override
        public void sync() {
            countOperation();
            if (nextSyncFailure != null) {
                nextSyncFailure.accept(getOpenFile());
                nextSyncFailure = null;
                throw createInjectedError("fsync failed");
            }
            getOpenFile().sync();
        }

        @Override
        public void close() {
            closed = true;
            openHandles.remove(this);
        }

        private SimulatedFile getOpenFile() {
            if (closed) {
                throw new UncheckedIOException(new ClosedChannelException());
            }
            return file;
        }
    }

    /** Which reads succeed without the disk. */
    public enum PageCache {
        FULL,
        PARTIAL,
        EMPTY
    }

    public void setPageCache(PageCache pageCache) {
        this.pageCache = pageCache;
    }
}
