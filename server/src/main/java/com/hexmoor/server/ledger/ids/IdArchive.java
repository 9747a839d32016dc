package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.objects.ArchiveCache;
import com.hexmoor.server.objects.ArchiveReceipts;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One ledger's sealed id files in the archive. Methods block unless stated, and any thread may call them. */
final class IdArchive {
    /** Each replica leaves the upload to the one before it for this many rounds, so that a file is sent once. */
    private static final int UPLOAD_DELAY_ROUNDS = 3;

    /** Copies must not take the disk near its reserve, so each needs this many times its size. */
    private static final int MIN_SPARE_PER_DOWNLOAD = 256;

    private static final long LOG_INTERVAL_NANOS = 10_000_000_000L;

    private final NodeRuntime runtime;
    private final Archive archive;
    private final ArchiveReceipts receipts;
    private final IdDirectory directory;
    private final String ledgerCode;
    private final String keyPrefix;
    private final int replicaRank;
    private final AtomicLong damagedCount = new AtomicLong();
    private final AtomicReference<@Nullable RuntimeException> unloggedFailure = new AtomicReference<>();
    /** The partitions that this replica has uploaded, and that wait for a sibling which has built an equal file. */
    private final Set<SealedName> pendingNames = ConcurrentHashMap.newKeySet();

    /** Whether the object with a key may still arrive from a previous store. */
    volatile Predicate<String> isCopyPending = _ -> false;

    private long nextLogNanos;

    IdArchive(NodeRuntime runtime, Archive archive, int ledger, IdDirectory directory) {
        this.runtime = runtime;
        this.archive = archive;
        this.directory = directory;
        receipts = new ArchiveReceipts(archive, runtime.getSelf().id());
        ledgerCode = runtime.getCluster().ledgers().get(ledger);
        keyPrefix = getKeyPrefix(ledgerCode);
        replicaRank = runtime.getCluster().findReplicas(ledger).indexOf(runtime.getSelf());
    }

    IdLayout.PageReader openObject(SealedName name) {
        return (offset, target, length) -> archive.read(getKey(name), offset, target, 0, length);
    }

    /** Returns a function that opens objects by file name, with one small cache for all. Only that function blocks. */
    Function<String, DiskFile> createObjectOpener() {
        ArchiveCache cache = ArchiveCache.createSequential(archive);
        Map<String, DiskFile> filesByName = new ConcurrentHashMap<>();
        return name -> filesByName.computeIfAbsent(name, _ -> cache.open(getKey(new SealedName(name))));
    }

    boolean isReachable() {
        try {
            archive.getSize(keyPrefix + "probe");
            // A provisional store answers, but lacks the objects whose local files were deleted.
            return archive.getStoreState() == Archive.StoreState.PERMANENT;
        } catch (ArchiveException exception) {
            return false;
        }
    }

    byte[] readAll(SealedName name) {
        return archive.readAll(getKey(name));
    }

    /** Returns whether the archive now holds a verified copy, on which, for a partition, two replicas agree. A provisional store does not count. */
    boolean confirmUpload(SealedName name, int waitedRoundCount) {
        boolean mayUpload = waitedRoundCount >= replicaRank * UPLOAD_DELAY_ROUNDS;
        return tryWithFile(
                directory.openFile(name.text()),
                file -> archive.verifyPermanentCopy(() -> {
                    if (!name.isPartition()) {
                        return verifyObject(name, file);
                    }
                    // The key has the content's hash, so a wrong file displaces no other, and every replica may vote.
                    ArchiveReceipts.State state = receipts.advance(getKey(name), file.handle, true, () -> {
                        if (mayUpload) {
                            checkFile(name, file);
                        }
                        return mayUpload;
                    });
                    if (state == ArchiveReceipts.State.CONFLICT) {
                        checkFile(name, file);
                    }
                    if ((state == ArchiveReceipts.State.PENDING || state == ArchiveReceipts.State.OBJECT_MISMATCH)
                            && mayUpload) {
                        pendingNames.add(name);
                    } else {
                        pendingNames.remove(name);
                    }
                    return state == ArchiveReceipts.State.CONFIRMED;
                }));
    }

    /** Returns the number of uploaded partitions that wait only for a sibling. It does not block. */
    int getPendingCount() {
        return pendingNames.size();
    }

    /** Returns false if the object is missing, or the archive fails. */
    boolean hasObject(SealedName name) {
        try {
            return archive.getSize(getKey(name)) != Archive.ABSENT;
        } catch (ArchiveException exception) {
            return false;
        }
    }

    /** Uploads the local copy of an archived file if its object is missing, and returns false if that must be tried again. */
    boolean uploadIfMissing(SealedName name) {
        IdFile local = directory.openIfPresent(name.text());
        return local == null
                || tryWithFile(local, file -> {
                    if (archive.getSize(getKey(name)) != Archive.ABSENT) {
                        return true;
                    }
                    checkFile(name, file);
                    return name.isPartition() ? receipts.verify(getKey(name), file.handle) : verifyObject(name, file);
                });
    }

    /** Deletes an archived file if the archive still holds it, and returns whether it did. */
    boolean deleteLocalCopy(SealedName name) {
        IdFile local = directory.openIfPresent(name.text());
        if (local != null && !tryWithFile(local, file -> archive.verifyPermanentCopy(() -> verifyObject(name, file)))) {
            return false;
        }
        directory.deleteFile(name.text());
        return true;
    }

    /** Returns whether an archived object is intact, after restoring it from a local copy if there is one. */
    boolean scrubObject(SealedName name) {
        IdFile local = directory.openIfPresent(name.text());
        if (local != null) {
            return tryWithFile(local, file -> verifyObject(name, file));
        }
        try {
            if (isObjectIntact(name)) {
                return true;
            }
            reportReadFailure(name, new ArchiveException(ArchiveException.Kind.MISSING, getKey(name), null));
        } catch (ArchiveException exception) {
            reportReadFailure(name, exception);
        }
        return false;
    }

    /** Returns whether it has copied an archived file to the local disk. */
    boolean download(SealedName name) {
        String temporaryName = name.text() + ".tmp";
        boolean isValid = tryWithFile(directory.createFile(temporaryName), file -> {
            long size = archive.getSize(getKey(name));
            if (size == Archive.ABSENT || size > directory.getSpareBytes() / MIN_SPARE_PER_DOWNLOAD) {
                return false;
            }
            boolean matches = name.matchesPieces(hasher -> archive.readPieces(getKey(name), (offset, piece, length) -> {
                hasher.acceptPiece(offset, piece, length);
                file.handle.write(offset, piece, 0, length);
            }));
            file.handle.sync();
            return matches;
        });
        if (isValid) {
            directory.renameFile(temporaryName, name.text());
        } else {
            directory.deleteFile(temporaryName);
        }
        return isValid;
    }

    /** Logs a failed read of name, which counts as damage only if no copy of its object is pending. It does not block. */
    void reportReadFailure(SealedName name, RuntimeException failure) {
        if (isCopyPending.test(getKey(name))) {
            unloggedFailure.set(failure);
        } else {
            reportFailure(failure);
        }
    }

    /** Counts and logs a failed call, or a damaged object. It does not block. */
    private void reportFailure(RuntimeException failure) {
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
            runtime.log(System.Logger.Level.WARNING, "id_archive_failed", "prefix", keyPrefix, "error", failure);
        }
    }

    String getKey(SealedName name) {
        return getKey(ledgerCode, name);
    }

    /** A directory for each 2^32 positions keeps listings short. */
    static String getKey(String ledgerCode, SealedName name) {
        return formatDirectory(ledgerCode, name.getLastPosition() >>> Integer.SIZE) + name.text();
    }

    /** Returns the directories of the files that end in (afterPosition, throughPosition]. */
    static List<String> listDirectories(String ledgerCode, long afterPosition, long throughPosition) {
        return LongStream.rangeClosed((afterPosition + 1) >>> Integer.SIZE, throughPosition >>> Integer.SIZE)
                .mapToObj(number -> formatDirectory(ledgerCode, number))
                .toList();
    }

    private static String formatDirectory(String ledgerCode, long number) {
        return "%s%08x/".formatted(getKeyPrefix(ledgerCode), number);
    }

    private static String getKeyPrefix(String ledgerCode) {
        return "ledgers/" + ledgerCode + "/ids/";
    }

    private static void checkFile(SealedName name, IdFile file) {
        if (!name.matchesContent(file, file.handle.getSize())) {
            throw new CorruptDataException("file " + name.text() + " does not match its hash");
        }
    }

    /** Returns whether the object is intact, after replacing it by file if it is not. */
    private boolean verifyObject(SealedName name, IdFile file) {
        if (isObjectIntact(name)) {
            return true;
        }
        checkFile(name, file);
        archive.replace(getKey(name), ArchiveContent.of(file.handle));
        return isObjectIntact(name);
    }

    private boolean isObjectIntact(SealedName name) {
        try {
            return name.matchesPieces(hasher -> archive.readPieces(getKey(name), hasher));
        } catch (ArchiveException failure) {
            if (failure.getKind() == ArchiveException.Kind.MISSING) {
                return false;
            }
            throw failure;
        }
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
