package com.hexmoor.server.ledger.ids;

import com.google.protobuf.ByteString;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.objects.ArchiveCache;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.objects.tree.TreeKey;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One ledger's sealed id files in the archive. Methods block unless stated, and any thread may call them. */
final class IdArchive {
    /** Copies must not take the disk near its reserve, so each needs this many times its size. */
    private static final int MIN_SPARE_PER_DOWNLOAD = 256;
    /** Each holds its block index, which has 32 KiB for a partition of 32 MiB. */
    private static final int MAX_OPEN_OBJECTS = 16;

    private static final long LOG_INTERVAL_NANOS = 10_000_000_000L;

    private final NodeRuntime runtime;
    private final LedgerObjects objects;
    private final IdDirectory directory;
    private final ArchiveCache lastBlockCache;
    private final LinkedHashMap<ObjectRef, DiskFile> openObjects = new LinkedHashMap<>(4, 0.75f, true);
    private final AtomicLong damagedCount = new AtomicLong();
    private final AtomicReference<@Nullable RuntimeException> unloggedFailure = new AtomicReference<>();

    private long nextLogNanos;

    IdArchive(NodeRuntime runtime, LedgerObjects objects, IdDirectory directory) {
        this.runtime = runtime;
        this.objects = objects;
        this.directory = directory;
        lastBlockCache = new ArchiveCache(IdLayout.PAGE_BYTES, 1);
    }

    ObjectRef getObject(SealedName name) {
        return objects.getEntry(getTreeKey(name)).objects().getFirst();
    }

    IdLayout.PageReader openObject(SealedName name) {
        DiskFile file = openCached(getObject(name));
        return (offset, target, length) -> ChecksummedBlock.readFully(file, name.text(), offset, target, length);
    }

    /** Returns a function that opens objects by file name, with one small cache for all. Only that function blocks. */
    Function<String, DiskFile> createObjectOpener() {
        ArchiveCache cache = ArchiveCache.createSequential();
        Map<String, DiskFile> filesByName = new ConcurrentHashMap<>();
        return name -> filesByName.computeIfAbsent(
                name, _ -> objects.getReader().open(getObject(new SealedName(name)), cache));
    }

    boolean isReachable() {
        try {
            objects.getStore().getSize(objects.getKeys().formatIdKey(0, "probe"));
            // A provisional store answers, but lacks the objects whose local files were deleted.
            return objects.getTree().hasRoot() && objects.getStore().getStoreState() == Archive.StoreState.PERMANENT;
        } catch (ArchiveException exception) {
            return false;
        }
    }

    byte[] readAll(SealedName name) {
        return objects.getReader().readAll(getObject(name));
    }

    /** Returns whether the replica's tree has the file. */
    boolean isCommitted(SealedName name) {
        try {
            return objects.getTree().findEntry(getTreeKey(name)) != null;
        } catch (ArchiveException exception) {
            unloggedFailure.set(exception);
            return false;
        }
    }

    /** Stores a local file, and returns its entry. Returns null if the file is missing or damaged, which its scrub reports. */
    @Nullable
    TreeEntry storeFile(SealedName name) {
        IdFile file = directory.openIfPresent(name.text());
        if (file == null) {
            return null;
        }
        try {
            ObjectRef ref = ObjectRef.compute(getKey(name), file.handle);
            if (!name.matchesHash(ref.hash())) {
                return null;
            }
            Reconciler.storeObject(objects.getStore(), ref, file.handle);
            return new TreeEntry(
                    EntryKind.ID_FILE,
                    name.getLastPosition(),
                    name.text(),
                    name.getFirstPosition() - 1,
                    name.getLastPosition(),
                    0,
                    ByteString.EMPTY,
                    List.of(ref));
        } catch (CorruptDataException unreadable) {
            return null;
        } finally {
            file.release();
        }
    }

    /** Deletes an archived file if the archive still holds it, and returns whether it did. */
    boolean deleteLocalCopy(SealedName name) {
        boolean isArchived = repairObject(name);
        if (isArchived) {
            directory.deleteFile(name.text());
        }
        return isArchived;
    }

    /** Reads the object of a local file back, and repairs it. Returns false if the archive has failed. */
    boolean repairObject(SealedName name) {
        IdFile local = directory.openIfPresent(name.text());
        return local == null
                || tryWithFile(local, file -> {
                    if (!objects.verifyOnlyCopy(getObject(name), file.handle)) {
                        throw new CorruptDataException("file " + name.text() + " does not match its hash");
                    }
                    return true;
                });
    }

    /** Returns whether it has copied an archived file to the local disk. */
    boolean download(SealedName name) {
        String temporaryName = name.text() + ".tmp";
        boolean isValid = tryWithFile(directory.createFile(temporaryName), file -> {
            ObjectRef ref = getObject(name);
            if (ref.size() > directory.getSpareBytes() / MIN_SPARE_PER_DOWNLOAD) {
                return false;
            }
            objects.getReader().readPieces(ref, (offset, piece, length) -> file.handle.write(offset, piece, 0, length));
            file.handle.sync();
            return true;
        });
        if (isValid) {
            directory.renameFile(temporaryName, name.text());
        } else {
            directory.deleteFile(temporaryName);
        }
        return isValid;
    }

    /** Counts and logs a failed call, or a damaged object. It does not block. */
    void reportFailure(RuntimeException failure) {
        if (!(failure instanceof ArchiveException exception) || exception.getKind() == ArchiveException.Kind.MISSING) {
            damagedCount.incrementAndGet();
        }
        unloggedFailure.set(failure);
    }

    /** Returns the number of reads that found an object missing or damaged. It does not block. */
    long getDamagedCount() {
        return damagedCount.get();
    }

    /** Runs on the node thread. */
    void logFailures(long nowNanos) {
        RuntimeException failure = unloggedFailure.get();
        if (failure != null && nowNanos >= nextLogNanos) {
            nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
            unloggedFailure.set(null);
            runtime.log(
                    System.Logger.Level.WARNING,
                    "id_archive_failed",
                    "ledger",
                    objects.getKeys().ledgerCode(),
                    "error",
                    failure);
        }
    }

    String getKey(SealedName name) {
        return objects.getKeys().formatIdKey(name.getLastPosition(), name.text());
    }

    static TreeKey getTreeKey(SealedName name) {
        return new TreeKey(EntryKind.ID_FILE, name.getLastPosition(), name.text());
    }

    private synchronized DiskFile openCached(ObjectRef ref) {
        DiskFile file =
                openObjects.computeIfAbsent(ref, _ -> objects.getReader().open(ref, lastBlockCache));
        if (openObjects.size() > MAX_OPEN_OBJECTS) {
            openObjects.pollFirstEntry();
        }
        return file;
    }

    /** Releases file after action, whose result is false if the archive fails. */
    private boolean tryWithFile(IdFile file, Predicate<IdFile> action) {
        try {
            return action.test(file);
        } catch (ArchiveException exception) {
            reportFailure(exception);
            return false;
        } finally {
            file.release();
        }
    }
}
