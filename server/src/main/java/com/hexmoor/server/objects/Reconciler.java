package com.hexmoor.server.objects;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes a store hold objects, from the first of an ordered list of sources that has an intact copy. It never deletes. Methods
 * throw ArchiveException if the target is unavailable, or if a source is and no other has the object.
 */
public record Reconciler(Archive target, List<ObjectSource> sources) {
    /** A damaged response or request does not prove that the stored bytes are damaged. */
    static final int ATTEMPT_COUNT = 3;

    public enum Result {
        INTACT,
        /** The object or its index was written, and read back. */
        COPIED,
        /** Neither the target nor a source has an intact copy. */
        LOST
    }

    /** A file that has just had both hashes of a ref, so that either hash alone, or equal bytes, verify a copy. */
    private record VerifiedContent(DiskFile file, byte[] index) {}

    public static ObjectRef storeObject(Archive target, Function<Sha256, String> formatKey, byte[] content) {
        return storeObject(target, formatKey, new ByteArrayFile(content));
    }

    /** Stores content under the key that formatKey derives from its hash. */
    public static ObjectRef storeObject(Archive target, Function<Sha256, String> formatKey, DiskFile content) {
        ContentHasher hasher = ContentHasher.hashFile(content);
        ObjectRef ref = hasher.createRef(formatKey);
        storeObject(target, ref, hasher.getIndex(), content);
        return ref;
    }

    /** Throws CorruptDataException if content is needed and does not match ref. */
    public static void storeObject(Archive target, ObjectRef ref, DiskFile content) {
        storeObject(target, ref, null, content);
    }

    private static void storeObject(Archive target, ObjectRef ref, byte @Nullable [] knownIndex, DiskFile content) {
        VerifiedContent known = knownIndex == null ? null : new VerifiedContent(content, knownIndex);
        if (new Reconciler(target, List.of(ObjectSource.ofFile(content))).reconcileObject(ref, known) == Result.LOST) {
            throw new CorruptDataException("the file for key=" + ref.key() + " does not have hash=" + ref.hash());
        }
    }

    /** Returns whether content matches ref, and in that case makes target hold it. */
    public static boolean storeIfEqual(Archive target, ObjectRef ref, DiskFile content) {
        byte[] index = verifyFile(ref, content);
        if (index != null) {
            storeObject(target, ref, index, content);
        }
        return index != null;
    }

    /** Returns those of refs that are lost. */
    public List<ObjectRef> reconcileObjects(Collection<ObjectRef> refs) {
        return refs.stream().filter(ref -> reconcileObject(ref) == Result.LOST).toList();
    }

    /** Reads the whole object and its index from the target, and writes what is missing or damaged. */
    public Result reconcileObject(ObjectRef ref) {
        return reconcileObject(ref, null);
    }

    private Result reconcileObject(ObjectRef ref, @Nullable VerifiedContent known) {
        Result result = Result.INTACT;
        byte[] index = verifyTarget(ref, known);
        for (int attempt = 0; index == null; attempt++) {
            requireAttempt(attempt, ref.key());
            if (!copyFromSources(ref, known == null ? null : known.index)) {
                return Result.LOST;
            }
            result = Result.COPIED;
            index = verifyTarget(ref, known);
        }
        for (int attempt = 0; ref.indexHash() != null && !hasIndex(ref, index); attempt++) {
            requireAttempt(attempt, ref.getIndexKey());
            target.replace(ref.getIndexKey(), ArchiveContent.of(index));
            result = Result.COPIED;
        }
        return result;
    }

    /** Like {@link #reconcileObject}, but reads no content if the object has the expected size and its index exists. */
    public Result reconcileIfAbsent(ObjectRef ref) {
        return isPresent(target, ref) ? Result.INTACT : reconcileObject(ref);
    }

    /** Returns whether store has an object of the expected size, and its index. It reads no content. */
    public static boolean isPresent(Archive store, ObjectRef ref) {
        return store.getSize(ref.key()) == Math.min(ref.size(), store.getMaxObjectBytes())
                && (ref.indexHash() == null || store.getSize(ref.getIndexKey()) != Archive.ABSENT);
    }

    /** Returns the index of the target's copy, or null if that is missing or damaged. */
    private byte @Nullable [] verifyTarget(ObjectRef ref, @Nullable VerifiedContent known) {
        var object = new SplitObject(target, ref.key(), ref.size());
        try {
            for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
                if (known == null) {
                    var hasher = new ContentHasher(ref.size());
                    object.readPieces(hasher);
                    if (hasher.matchesRef(ref)) {
                        return hasher.getIndex();
                    }
                } else if (attempt == 0
                        ? object.hasContent(known.file)
                        : object.computeHash().equals(ref.hash())) {
                    // A comparison is cheaper than a hash, but also fails if only the file has been damaged since.
                    return known.index;
                }
            }
        } catch (ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
        }
        return null;
    }

    /** Returns the index of file, or null if file does not match ref. */
    private static byte @Nullable [] verifyFile(ObjectRef ref, DiskFile file) {
        ContentHasher hasher = ContentHasher.hashFile(file);
        return hasher.matchesRef(ref) ? hasher.getIndex() : null;
    }

    private boolean hasIndex(ObjectRef ref, byte[] index) {
        try {
            return Arrays.equals(target.readAll(ref.getIndexKey()), index);
        } catch (ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            return false;
        }
    }

    private boolean copyFromSources(ObjectRef ref, byte @Nullable [] knownIndex) {
        ArchiveException outage = null;
        for (ObjectSource source : sources) {
            try {
                for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
                    if (source.offerCopy(ref, copy -> writeIfIntact(ref, knownIndex, copy))) {
                        return true;
                    }
                }
            } catch (ArchiveException failure) {
                outage = failure.getKind() == ArchiveException.Kind.MISSING ? outage : failure;
            }
        }
        if (outage != null) {
            throw outage;
        }
        return false;
    }

    /** The upload reads copy again, so each block of a disk file is verified then: a wrong write could replace a concurrent repair. */
    private boolean writeIfIntact(ObjectRef ref, byte @Nullable [] knownIndex, DiskFile copy) {
        try {
            byte[] indexBytes = knownIndex != null ? knownIndex : verifyFile(ref, copy);
            if (indexBytes == null) {
                return false;
            }
            var object = new SplitObject(target, ref.key(), ref.size());
            if (copy instanceof ByteArrayFile) {
                object.write(copy);
                return true;
            }
            var index = new BlockIndex(ref, indexBytes);
            ArchiveCache.RangeReader verifiedCopy = (fileOffset, blocks, offset, length) -> {
                copy.read(fileOffset, blocks, offset, length);
                index.verifyBlocks(fileOffset, blocks, offset, length);
            };
            // A ledger node would allocate larger pages in its old generation, and collect that more often.
            object.write(new ArchiveCache(Archive.MAX_PIECE_BYTES, 2).open(ref, verifiedCopy));
            return true;
        } catch (CorruptDataException damage) {
            return false;
        }
    }

    private static void requireAttempt(int attempt, String key) {
        if (attempt == ATTEMPT_COUNT) {
            throw new ArchiveException(
                    ArchiveException.Kind.UNAVAILABLE,
                    key,
                    new CorruptDataException("the store returned other bytes after each of " + attempt + " writes"));
        }
    }
}
