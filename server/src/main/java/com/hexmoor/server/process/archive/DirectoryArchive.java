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
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * An archive in a directory that all nodes share. Like a bucket, the base directory must exist: if a volume is not
 * mounted, creating it would put the only copy of the history on one node's own disk.
 */
final class DirectoryArchive implements Archive {
    private static final String UPLOADS = ".uploads";
    private static final long ABANDONED_UPLOAD_MILLIS = Duration.ofDays(1).toMillis();

    private interface FileAction<T> {
        T run() throws IOException;
    }

    private final Path base;
    private final Path root;

    DirectoryArchive(Path base, String subdirectory) {
        this.base = base;
        root = base.resolve(subdirectory);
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
                if (Channels.newInputStream(channel.position(objectOffset)).readNBytes(target, offset, length)
                        < length) {
                    throw new EOFException("size=" + channel.size());
                }
                return length;
            }
        });
    }

    @Override
    public byte[] readAll(String key) {
        return runAction(key, () -> Files.readAllBytes(root.resolve(key)));
    }

    @Override
    public long getSize(String key) {
        return runOrDefault(key, ABSENT, () -> Files.size(root.resolve(key)));
    }

    @Override
    public List<String> list(String directory, String startAfter, int limit) {
        return runOrDefault(directory, List.of(), () -> {
            try (Stream<Path> entries = Files.list(root.resolve(directory))) {
                return entries.filter(entry -> !entry.endsWith(UPLOADS))
                        .map(entry -> entry.getFileName() + (Files.isDirectory(entry) ? "/" : ""))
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

    private boolean write(Path file, ArchiveContent content, boolean replaces) throws IOException {
        if (!Files.isDirectory(base)) {
            throw new NoSuchFileException(base.toString());
        }
        Path uploads = Files.createDirectories(root.resolve(UPLOADS));
        deleteAbandonedUploads(uploads);
        Path parent = Files.createDirectories(Objects.requireNonNull(file.getParent()));
        Path upload = uploads.resolve(UUID.randomUUID().toString());
        boolean isWritten = true;
        try (FileChannel channel = FileChannel.open(upload, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
                InputStream source = content.streams().get()) {
            source.transferTo(Channels.newOutputStream(channel));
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
        // Another node may have created any of these entries without syncing it yet.
        for (Path directory = parent;
                directory != null && directory.startsWith(base);
                directory = directory.getParent()) {
            try (FileChannel channel = FileChannel.open(directory)) {
                channel.force(true);
            }
        }
        return isWritten;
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
        try {
            return action.run();
        } catch (NoSuchFileException | EOFException e) {
            throw new ArchiveException(Files.isDirectory(base) ? Kind.MISSING : Kind.UNAVAILABLE, key, e);
        } catch (IOException | UncheckedIOException e) {
            throw new ArchiveException(Kind.UNAVAILABLE, key, e);
        }
    }
}
