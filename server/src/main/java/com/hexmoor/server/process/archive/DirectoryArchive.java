package com.hexmoor.server.process.archive;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.ArchiveException.Kind;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * An archive in a directory that all nodes share. The mount point of a volume that is not mounted is an empty directory,
 * so the archive is unavailable unless the cluster's own subdirectory exists, and no write creates that.
 */
final class DirectoryArchive implements Archive {
    private static final String UPLOADS = ".uploads";
    private static final long ABANDONED_UPLOAD_MILLIS = Duration.ofDays(1).toMillis();

    /** Marks a provisional root in addition to the marker file, which a recursive deletion may remove first. */
    private static final int STICKY_BIT = 01000;

    private static final int FILE_MODE_MASK = 0644;

    /** A network file system reports a timeout with the same error as a bad sector. */
    private static final int READ_ATTEMPT_COUNT = 3;

    interface FileAction<T> {
        T run() throws IOException;
    }

    private final Path base;
    private final Path root;
    private final DirectorySyncer directorySyncer;

    /** Whether new entries get the root's owner, group and mode, because this process may not run as the nodes' user. */
    private final boolean copiesRootAccess;

    DirectoryArchive(Path base, String subdirectory) {
        this(base, base.resolve(subdirectory), false);
    }

    private DirectoryArchive(Path base, Path root, boolean copiesRootAccess) {
        this.base = base;
        this.root = root;
        directorySyncer = new DirectorySyncer(base, DirectorySyncer::forceDirectory);
        this.copiesRootAccess = copiesRootAccess;
    }

    DirectoryArchive withRootAccess() {
        return new DirectoryArchive(base, root, true);
    }

    @Override
    public boolean create(String key, ArchiveContent content) {
        return runAction(key, () -> write(root.resolve(key), content, false));
    }

    @Override
    public void replace(String key, ArchiveContent content) {
        runAction(key, () -> write(root.resolve(key), content, true));
    }

    @Override
    public void read(String key, long objectOffset, byte[] target, int offset, int length) {
        runAction(key, () -> {
            try (FileChannel channel = FileChannel.open(root.resolve(key))) {
                FileAction<Integer> read = () ->
                        Channels.newInputStream(channel.position(objectOffset)).readNBytes(target, offset, length);
                if (readOpenFile(key, read) < length) {
                    throw new EOFException("size=" + channel.size());
                }
                return length;
            }
        });
    }

    @Override
    public byte[] readAll(String key) {
        return runAction(key, () -> {
            try (FileChannel channel = FileChannel.open(root.resolve(key))) {
                return readOpenFile(
                        key, () -> Channels.newInputStream(channel.position(0)).readAllBytes());
            }
        });
    }

    /** The store has answered the open, so a read that fails repeatedly, as at a bad sector, is damage to this object and no outage. */
    <T> T readOpenFile(String key, FileAction<T> read) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return read.run();
            } catch (ClosedChannelException interruption) {
                throw interruption;
            } catch (IOException failure) {
                requireRoot(key);
                if (attempt == READ_ATTEMPT_COUNT) {
                    throw new ArchiveException(Kind.MISSING, key, failure);
                }
            }
        }
    }

    @Override
    public long getSize(String key) {
        return runOrDefault(key, ABSENT, () -> Files.size(root.resolve(key)));
    }

    @Override
    public List<String> list(String directory, String startAfter, int limit) {
        return runOrDefault(directory, List.of(), () -> {
            try (Stream<Path> entries = Files.list(root.resolve(directory))) {
                return entries.filter(entry -> !entry.endsWith(UPLOADS) && !entry.endsWith(PROVISIONAL_MARKER))
                        .flatMap(entry -> readEntryName(entry).stream())
                        .filter(name -> name.compareTo(startAfter) > 0)
                        .sorted()
                        .limit(limit)
                        .toList();
            }
        });
    }

    @Override
    public void delete(String key) {
        runAction(key, () -> Files.deleteIfExists(root.resolve(key)));
    }

    @Override
    public StoreState getStoreState() {
        if (!Files.isDirectory(root)) {
            return StoreState.MISSING;
        }
        try {
            return Files.notExists(root.resolve(PROVISIONAL_MARKER)) && !hasStickyBit(root)
                    ? StoreState.PERMANENT
                    : StoreState.PROVISIONAL;
        } catch (IOException _) {
            return StoreState.MISSING;
        }
    }

    @Override
    public void createProvisionalStore() {
        if (!Files.notExists(root)) {
            return;
        }
        // The rename makes the directory appear with both markers.
        Path staged = root.resolveSibling("." + root.getFileName());
        try {
            createBelow(base, staged);
            Files.write(staged.resolve(PROVISIONAL_MARKER), new byte[0]);
            Files.setAttribute(staged, "unix:mode", readMode(staged) | STICKY_BIT);
            if (!hasStickyBit(staged)) {
                throw new FileSystemException(staged.toString(), null, "the file system ignores the sticky bit");
            }
            directorySyncer.syncEntries(staged);
            Files.move(staged, root);
            directorySyncer.syncEntries(root);
        } catch (IOException e) {
            throw new ArchiveException(Kind.UNAVAILABLE, PROVISIONAL_MARKER, e);
        }
    }

    Path getRoot() {
        return root;
    }

    /** Creates the directory of a new cluster if the base directory exists, or if createsBase. */
    void createRoot(boolean createsBase) throws IOException {
        if (!Files.isDirectory(root) && (createsBase || Files.isDirectory(base))) {
            directorySyncer.syncEntries(Files.createDirectories(root));
            // The operator need not be the nodes' user, which can write to the base directory.
            copyAccess(base, root);
        }
    }

    /** Gives entry the group, mode and owner of directory. A file is only ever replaced, so only its owner may write it. */
    private static void copyAccess(Path directory, Path entry) throws IOException {
        for (String attribute : List.of("unix:gid", "unix:mode", "unix:uid")) {
            try {
                Object value = attribute.equals("unix:mode")
                        ? readMode(directory) & (Files.isDirectory(entry) ? ~STICKY_BIT : FILE_MODE_MASK)
                        : Files.getAttribute(directory, attribute);
                Files.setAttribute(entry, attribute, value, LinkOption.NOFOLLOW_LINKS);
            } catch (FileSystemException _) {
                // Only a privileged user can change the owner.
            }
        }
    }

    private static int readMode(Path directory) throws IOException {
        return (int) Files.getAttribute(directory, "unix:mode");
    }

    private static boolean hasStickyBit(Path directory) throws IOException {
        return (readMode(directory) & STICKY_BIT) != 0;
    }

    private boolean write(Path file, ArchiveContent content, boolean replaces) throws IOException {
        Path uploads = createBelow(root, root.resolve(UPLOADS));
        deleteAbandonedUploads(uploads);
        Path parent = createBelow(root, Objects.requireNonNull(file.getParent()));
        Path upload = uploads.resolve(UUID.randomUUID().toString());
        boolean isWritten = true;
        try (FileChannel channel = FileChannel.open(upload, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
                InputStream source = content.streams().get()) {
            source.transferTo(Channels.newOutputStream(channel));
            if (copiesRootAccess) {
                copyAccess(root, upload);
            }
            channel.force(true);
            if (replaces) {
                Files.move(upload, file, StandardCopyOption.ATOMIC_MOVE);
            } else {
                // Unlike a rename, a link fails atomically if its name exists.
                Files.createLink(file, upload);
            }
        } catch (FileAlreadyExistsException _) {
            isWritten = false;
        } finally {
            Files.deleteIfExists(upload);
        }
        directorySyncer.syncEntries(parent);
        return isWritten;
    }

    /** Creates directory and its parents, but fails instead of creating ancestor, whose volume may just have been unmounted. */
    private Path createBelow(Path ancestor, Path directory) throws IOException {
        if (!directory.equals(ancestor) && !Files.isDirectory(directory)) {
            createBelow(ancestor, Objects.requireNonNull(directory.getParent()));
            try {
                Files.createDirectory(directory);
                if (copiesRootAccess) {
                    copyAccess(ancestor, directory);
                }
            } catch (FileAlreadyExistsException _) {
                // Another writer has created it.
            }
        }
        return directory;
    }

    private static void deleteAbandonedUploads(Path uploads) throws IOException {
        try (Stream<Path> entries = Files.list(uploads)) {
            for (Path entry : entries.toList()) {
                if (entry.toFile().lastModified() < System.currentTimeMillis() - ABANDONED_UPLOAD_MILLIS) {
                    Files.deleteIfExists(entry);
                }
            }
        }
    }

    /** Returns nothing if entry has been deleted. After any other failure, a directory must not pass for a file. */
    private static Optional<String> readEntryName(Path entry) {
        try {
            return Optional.of(entry.getFileName()
                    + (Files.readAttributes(entry, BasicFileAttributes.class).isDirectory() ? "/" : ""));
        } catch (NoSuchFileException deleted) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private <T> T runOrDefault(String key, T valueIfMissing, FileAction<T> action) {
        try {
            return runAction(key, action);
        } catch (ArchiveException e) {
            if (e.getKind() == Kind.MISSING) {
                return valueIfMissing;
            }
            throw e;
        }
    }

    private <T> T runAction(String key, FileAction<T> action) {
        requireRoot(key);
        try {
            return action.run();
        } catch (NoSuchFileException | EOFException e) {
            requireRoot(key);
            throw new ArchiveException(Kind.MISSING, key, e);
        } catch (IOException | UncheckedIOException e) {
            throw new ArchiveException(Kind.UNAVAILABLE, key, e);
        }
    }

    private void requireRoot(String key) {
        if (!Files.isDirectory(root)) {
            throw new ArchiveException(
                    Kind.UNAVAILABLE,
                    key,
                    new NoSuchFileException(
                            root.toString(),
                            null,
                            "mount the archive's volume, or create this directory if the store is new"));
        }
    }
}
