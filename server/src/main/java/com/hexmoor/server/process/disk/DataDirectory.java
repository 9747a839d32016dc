package com.hexmoor.server.process.disk;

import com.hexmoor.server.process.NodeLoop;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A locked data directory. An empty marker file states the format version, cluster and node in its name, where damage
 * to file contents cannot change them.
 */
public final class DataDirectory implements Disk, AutoCloseable {
    /** Exists from the first opening of a directory of an earlier format version until its migration is complete. */
    public static final String MIGRATION_MARKER = "migration-pending";

    static final int FORMAT_VERSION = 4;

    /** Locked by the process that prepares a migration. Earlier releases ignore names that start with a dot. */
    private static final String PREPARATION_LOCK = ".migration.lock";

    private static final int OLDEST_VERSION = 1;
    private static final Pattern MARKER = Pattern.compile("hexmoor\\.v([0-9]{1,9})\\.([^.]+)\\.([^.]+)\\.lock");

    /** A killed predecessor holds the lock until the kernel has freed its memory. */
    private static final long LOCK_TIMEOUT_NANOS = 3_000_000_000L;

    private interface FileAction<T> {
        T run() throws IOException;
    }

    private final Set<Path> durableDirectories = new HashSet<>();
    private final Path root;
    private final Path markerFile;
    private final FileChannel marker;
    private final @Nullable Object markerKey;
    private final FileStore store;
    private final Consumer<Throwable> onFatalError;

    /** Opens root, or creates it if it is absent or empty. Refuses a directory that is not this node's. */
    public DataDirectory(Path root, UUID clusterId, String nodeId, Consumer<Throwable> onFatalError)
            throws IOException {
        this(root, clusterId, nodeId, onFatalError, false);
    }

    private DataDirectory(
            Path root, UUID clusterId, String nodeId, Consumer<Throwable> onFatalError, boolean isPreparation)
            throws IOException {
        this.root = root.toAbsolutePath().normalize();
        this.onFatalError = onFatalError;
        if (!isPreparation) {
            createDirectories(this.root);
        }
        int storedVersion = checkOwner(clusterId, nodeId);
        IntFunction<Path> getMarkerFile =
                version -> this.root.resolve("hexmoor.v" + version + "." + clusterId + "." + nodeId + ".lock");
        Path storedMarkerFile = getMarkerFile.apply(storedVersion);
        markerFile = isPreparation ? this.root.resolve(PREPARATION_LOCK) : getMarkerFile.apply(FORMAT_VERSION);
        if (isPreparation && storedVersion == FORMAT_VERSION) {
            throw refuse("has no data of an earlier format version");
        }
        marker = lockFile(isPreparation ? markerFile : storedMarkerFile);
        if (isPreparation) {
            requireSameUser(storedMarkerFile);
        } else if (storedVersion != FORMAT_VERSION) {
            startMigration(storedMarkerFile);
        }
        markerKey = Files.readAttributes(markerFile, BasicFileAttributes.class).fileKey();
        forceDirectory(this.root);
        store = Files.getFileStore(this.root);
    }

    /** Opens a directory of an earlier format version, whose node may be running. It excludes only this release's processes. */
    public static DataDirectory openBesideEarlierRelease(Path root, UUID clusterId, String nodeId) throws IOException {
        return new DataDirectory(root, clusterId, nodeId, _ -> {}, true);
    }

    /** Creates no file even if another process deletes path meanwhile. */
    @Override
    public @Nullable DiskFile openIfPresent(String path) {
        Path file = root.resolve(path);
        try {
            return new ChannelFile(
                    file, FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE), onFatalError);
        } catch (NoSuchFileException absent) {
            return null;
        } catch (IOException e) {
            throw ChannelFile.describeFailure("open", file, e);
        }
    }

    @Override
    public DiskFile open(String path) {
        Path file = root.resolve(path);
        return runAction("open", file, () -> {
            requireMarker();
            createDirectories(Objects.requireNonNull(file.getParent()));
            FileChannel channel = FileChannel.open(
                    file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
            return new ChannelFile(file, channel, onFatalError);
        });
    }

    @Override
    public boolean exists(String path) {
        Path file = root.resolve(path);
        return runAction("stat", file, () -> readAttributes(file).isPresent());
    }

    @Override
    public List<String> list(String directory) {
        return listEntries(directory, BasicFileAttributes::isRegularFile);
    }

    @Override
    public List<String> listDirectories(String directory) {
        return listEntries(directory, BasicFileAttributes::isDirectory);
    }

    @Override
    public void rename(String source, String target) {
        Path file = root.resolve(source);
        runAction("rename", file, () -> Files.move(file, root.resolve(target), StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void link(String source, String target) {
        Path file = root.resolve(target);
        runAction("link", file, () -> {
            requireMarker();
            createDirectories(Objects.requireNonNull(file.getParent()));
            return Files.createLink(file, root.resolve(source));
        });
    }

    @Override
    public void delete(String path) {
        Path file = root.resolve(path);
        runAction("delete", file, () -> Files.deleteIfExists(file));
    }

    @Override
    public void syncDirectory(String directory) {
        Path path = root.resolve(directory);
        try {
            forceDirectory(path);
        } catch (NoSuchFileException absent) {
            // An absent directory has no entries to make durable.
        } catch (IOException e) {
            throw ChannelFile.describeFailure("open", path, e);
        }
    }

    @Override
    public long getFreeBytes() {
        return runAction("read the free space of", root, () -> {
            requireMarker();
            return store.getUsableSpace();
        });
    }

    @Override
    public void close() throws IOException {
        marker.close();
    }

    /** Returns the directory's format version, which is the current one if it is empty. */
    private int checkOwner(UUID clusterId, String nodeId) throws IOException {
        List<String> names = listNames(root).stream()
                .filter(name -> !name.equals("lost+found") && !name.startsWith("."))
                .toList();
        List<Matcher> markers =
                names.stream().map(MARKER::matcher).filter(Matcher::matches).toList();
        if (markers.isEmpty() && !names.isEmpty()) {
            throw refuse("has files such as " + names.getFirst() + " but no Hexmoor marker; use an empty directory");
        }
        for (Matcher found : markers) {
            int version = Integer.parseInt(found.group(1));
            if (version < OLDEST_VERSION || version > FORMAT_VERSION) {
                throw refuse(
                        "has format version " + found.group(1) + " but this release reads version " + FORMAT_VERSION);
            }
            if (!found.group(2).equals(clusterId.toString())) {
                throw refuse("belongs to cluster " + found.group(2) + ", not to cluster " + clusterId);
            }
            if (!found.group(3).equals(nodeId)) {
                throw refuse("belongs to node " + found.group(3) + ", not to node " + nodeId);
            }
        }
        return markers.isEmpty()
                ? FORMAT_VERSION
                : Integer.parseInt(markers.getFirst().group(1));
    }

    /**
     * Stops the node if its marker is deleted or replaced, because its lock is gone and its open files may be unlinked too. A
     * deleted marker is created again, so that the next start recovers from the remaining files instead of refusing them.
     */
    private void requireMarker() throws IOException {
        Optional<BasicFileAttributes> attributes = readAttributes(markerFile);
        if (attributes.isPresent() && Objects.equals(attributes.get().fileKey(), markerKey)) {
            return;
        }
        var failure = new IOException("the marker " + markerFile + " was "
                + (attributes.isEmpty() ? "deleted" : "replaced") + " while the node was running");
        if (attributes.isEmpty()) {
            try {
                Files.write(markerFile, new byte[0]);
                forceDirectory(root);
            } catch (IOException e) {
                failure.addSuppressed(e);
            }
        }
        onFatalError.accept(failure);
        throw failure;
    }

    /** The node could not write the files that another user has prepared. */
    private void requireSameUser(Path storedMarkerFile) throws IOException {
        UserPrincipal user = Files.getOwner(storedMarkerFile);
        if (!Files.getOwner(markerFile).equals(user)) {
            Files.delete(markerFile);
            marker.close();
            throw refuse("belongs to the user " + user.getName() + "; run the command as that user");
        }
    }

    private void startMigration(Path storedMarkerFile) throws IOException {
        try (FileChannel _ = lockFile(root.resolve(PREPARATION_LOCK))) {
            Files.write(root.resolve(MIGRATION_MARKER), new byte[0]);
            forceDirectory(root);
            // The lock follows the file. From here on, the earlier release refuses the directory.
            Files.move(storedMarkerFile, markerFile, StandardCopyOption.ATOMIC_MOVE);
            Files.delete(root.resolve(PREPARATION_LOCK));
        }
    }

    private FileChannel lockFile(Path file) throws IOException {
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        long deadlineNanos = NodeLoop.getNanoTime() + LOCK_TIMEOUT_NANOS;
        while (channel.tryLock() == null) {
            if (NodeLoop.getNanoTime() > deadlineNanos) {
                channel.close();
                throw new IllegalStateException("data directory " + root + " is in use by "
                        + (file.endsWith(PREPARATION_LOCK) ? "hexmoor prepare-upgrade" : "another process"));
            }
            LockSupport.parkNanos(20_000_000);
        }
        return channel;
    }

    private IllegalArgumentException refuse(String reason) {
        return new IllegalArgumentException("data directory " + root + " " + reason);
    }

    /** Synchronized, so that no thread uses a directory that another has created but not yet made durable. */
    private synchronized void createDirectories(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent == null) {
            return;
        }
        if (!Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            forceDirectory(parent);
        } else if (!durableDirectories.contains(directory) && Files.isWritable(parent) && Files.isReadable(parent)) {
            // The parent is synced even if the directory exists, because an earlier process may have been killed
            // between its mkdir and the parent's fsync.
            forceDirectory(parent);
        }
        durableDirectories.add(directory);
    }

    /** Throws IOException only for a failed open, after which a restart is safe. */
    private void forceDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            try {
                channel.force(true);
            } catch (IOException e) {
                var failure = new SyncFailure(directory, e);
                onFatalError.accept(failure);
                throw failure;
            }
        }
    }

    private List<String> listEntries(String directory, Predicate<BasicFileAttributes> isSelected) {
        Path path = root.resolve(directory);
        return runAction("list", path, () -> {
            var names = new ArrayList<String>();
            for (String name : listNames(path)) {
                if (!MARKER.matcher(name).matches()
                        && readAttributes(path.resolve(name)).filter(isSelected).isPresent()) {
                    names.add(name);
                }
            }
            return names;
        });
    }

    /** Returns empty only if path is absent. Files.exists and Files.isDirectory also return false for an I/O error. */
    private static Optional<BasicFileAttributes> readAttributes(Path path) throws IOException {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
        } catch (NoSuchFileException absent) {
            return Optional.empty();
        }
    }

    private static List<String> listNames(Path directory) throws IOException {
        if (readAttributes(directory).isEmpty()) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        }
    }

    private static <T> T runAction(String verb, Path path, FileAction<T> action) {
        try {
            return action.run();
        } catch (IOException e) {
            throw ChannelFile.describeFailure(verb, path, e);
        }
    }
}
