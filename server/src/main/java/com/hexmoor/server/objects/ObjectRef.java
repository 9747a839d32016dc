package com.hexmoor.server.objects;

import com.google.protobuf.ByteString;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.schema.ObjectRefProto;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The key and the only valid content of an object. An object of several blocks has an <em>index</em> with the hash of each,
 * which verifies ranged reads. The index is a separate object, so the referenced bytes can have any format and key.
 *
 * @param indexHash null if the object has at most one block
 */
public record ObjectRef(
        String key, long size, Sha256 hash, @Nullable Sha256 indexHash) {
    public static final String INDEX_SUFFIX = ".index";

    private static final int MIN_BLOCK_BYTES = 16 << 10;

    /** Throws CorruptDataException if the fields contradict each other, or key leaves the store's directory. */
    public ObjectRef {
        if (size < 0 || (indexHash != null) != (size > MIN_BLOCK_BYTES) || key.startsWith("/") || key.contains("..")) {
            throw new CorruptDataException(
                    "invalid object reference: key=%s, size=%d, indexHash=%s".formatted(key, size, indexHash));
        }
    }

    public static ObjectRef compute(String key, byte[] content) {
        return compute(key, new ByteArrayFile(content));
    }

    public static ObjectRef compute(String key, DiskFile content) {
        return compute(_ -> key, content);
    }

    public static ObjectRef compute(Function<Sha256, String> formatKey, byte[] content) {
        return compute(formatKey, new ByteArrayFile(content));
    }

    /** Reads all of content. formatKey receives its hash. */
    public static ObjectRef compute(Function<Sha256, String> formatKey, DiskFile content) {
        return ContentHasher.hashFile(content).createRef(formatKey);
    }

    public static ObjectRef fromProto(ObjectRefProto proto) {
        return new ObjectRef(
                proto.getKey(),
                proto.getSize(),
                new Sha256(proto.getHash()),
                proto.getIndexHash().isEmpty() ? null : new Sha256(proto.getIndexHash()));
    }

    public ObjectRefProto toProto() {
        return ObjectRefProto.newBuilder()
                .setKey(key)
                .setSize(size)
                .setHash(hash.bytes())
                .setIndexHash(indexHash == null ? ByteString.EMPTY : indexHash.bytes())
                .build();
    }

    /** Returns whether other has the same bytes, under any key. */
    public boolean hasSameContent(ObjectRef other) {
        return size == other.size && hash.equals(other.hash) && Objects.equals(indexHash, other.indexHash);
    }

    public String getIndexKey() {
        return key + INDEX_SUFFIX;
    }

    /** Returns the smallest block size, a power of two, at which the index is no larger than one block. */
    static int getBlockBytes(long size) {
        int blockBytes = MIN_BLOCK_BYTES;
        while (Math.ceilDiv(size, blockBytes) * Sha256.BYTE_COUNT > blockBytes) {
            blockBytes = Math.multiplyExact(blockBytes, 2);
        }
        return blockBytes;
    }
}
