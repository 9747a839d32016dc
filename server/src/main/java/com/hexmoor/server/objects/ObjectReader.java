package com.hexmoor.server.objects;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads verified bytes from the first of an ordered list of stores that has them. Reads throw ArchiveException, whose kind is
 * MISSING only if every store has answered without intact bytes.
 */
public final class ObjectReader {
    private final Supplier<List<Archive>> stores;

    public ObjectReader(List<Archive> stores) {
        this(() -> stores);
    }

    /** stores is called for each request, and returns at least one store. */
    public ObjectReader(Supplier<List<Archive>> stores) {
        this.stores = stores;
    }

    /** Reads a whole object, for which it needs no index. */
    public byte[] readAll(ObjectRef ref) {
        return readFromAnyStore(ref.key(), store -> {
            var content = new byte[Math.toIntExact(ref.size())];
            new SplitObject(store, ref.key(), ref.size()).read(0, content, 0, content.length);
            if (!Sha256.compute(content).equals(ref.hash())) {
                throw new CorruptDataException("archive object " + ref.key() + " is damaged");
            }
            return content;
        });
    }

    /** Passes a whole object to consumer, in order. */
    public void readPieces(ObjectRef ref, Archive.PieceConsumer consumer) {
        try (DiskFile object = open(ref)) {
            var piece = new byte[(int) Math.min(ref.size(), Archive.MAX_PIECE_BYTES)];
            for (long offset = 0; offset < ref.size(); offset += piece.length) {
                consumer.acceptPiece(offset, piece, object.read(offset, piece, 0, piece.length));
            }
        }
    }

    /** Opens an object for one reader that reads it in order. Only reads send requests. */
    public DiskFile open(ObjectRef ref) {
        return open(ref, ArchiveCache.createSequential());
    }

    /** Like {@link #open(ObjectRef)} for objects that are read one after the other, and so share a cache. */
    public List<DiskFile> openAll(List<ObjectRef> refs) {
        ArchiveCache cache = ArchiveCache.createSequential();
        return refs.stream().map(ref -> open(ref, cache)).toList();
    }

    /** Opens an object whose verified blocks are kept in cache. */
    public DiskFile open(ObjectRef ref, ArchiveCache cache) {
        var loadedIndex = new AtomicReference<@Nullable BlockIndex>();
        return cache.open(ref, (objectOffset, target, offset, length) -> {
            BlockIndex index = Objects.requireNonNullElseGet(loadedIndex.get(), () -> loadIndex(ref));
            loadedIndex.set(index);
            readFromAnyStore(ref.key(), store -> {
                new SplitObject(store, ref.key(), ref.size()).read(objectOffset, target, offset, length);
                index.verifyBlocks(objectOffset, target, offset, length);
                return target;
            });
        });
    }

    /** A lost index is computed from the object, so that it is no second point of failure. */
    private BlockIndex loadIndex(ObjectRef ref) {
        if (ref.indexHash() == null) {
            return new BlockIndex(ref, new byte[0]);
        }
        try {
            return readFromAnyStore(ref.getIndexKey(), store -> new BlockIndex(ref, store.readAll(ref.getIndexKey())));
        } catch (ArchiveException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            return readFromAnyStore(ref.key(), store -> {
                var hasher = new ContentHasher(ref.size());
                new SplitObject(store, ref.key(), ref.size()).readPieces(hasher);
                return new BlockIndex(ref, hasher.getIndex());
            });
        }
    }

    private <T> T readFromAnyStore(String key, Function<Archive, T> read) {
        ArchiveException outage = null;
        CorruptDataException lastDamage = null;
        for (Archive store : stores.get()) {
            try {
                return ChecksummedObjects.retryIfDamaged(() -> read.apply(store));
            } catch (CorruptDataException damage) {
                lastDamage = damage;
            } catch (ArchiveException failure) {
                outage = outage != null || failure.getKind() == ArchiveException.Kind.MISSING ? outage : failure;
            }
        }
        throw outage != null ? outage : new ArchiveException(ArchiveException.Kind.MISSING, key, lastDamage);
    }
}
