package com.hexmoor.server.objects;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.io.ByteArrayOutputStream;
import java.security.MessageDigest;
import java.util.function.Function;

/** Computes the hash and the index of one object from its consecutive pieces. For one thread. */
final class ContentHasher implements Archive.PieceConsumer {
    private final MessageDigest contentDigest = Sha256.createDigest();
    private final MessageDigest blockDigest = Sha256.createDigest();
    private final ByteArrayOutputStream index = new ByteArrayOutputStream();
    private final long size;
    private final int blockBytes;
    private long hashedBytes;

    ContentHasher(long size) {
        this.size = size;
        blockBytes = ObjectRef.getBlockBytes(size);
    }

    static ContentHasher hashFile(DiskFile file) {
        var hasher = new ContentHasher(file.getSize());
        readPieces(file, hasher.size, hasher);
        return hasher;
    }

    /** Passes the first size bytes of file to consumer, in order. */
    static void readPieces(DiskFile file, long size, Archive.PieceConsumer consumer) {
        var piece = new byte[(int) Math.min(size, Archive.MAX_PIECE_BYTES)];
        for (long offset = 0; offset < size; offset += piece.length) {
            int length = (int) Math.min(piece.length, size - offset);
            if (file.read(offset, piece, 0, length) != length) {
                throw new CorruptDataException("a file that is being hashed ends before size=" + size);
            }
            consumer.acceptPiece(offset, piece, length);
        }
    }

    @Override
    public void acceptPiece(long objectOffset, byte[] piece, int length) {
        contentDigest.update(piece, 0, length);
        for (int offset = 0; size > blockBytes && offset < length; ) {
            int count = (int) Math.min(length - offset, blockBytes - hashedBytes % blockBytes);
            blockDigest.update(piece, offset, count);
            offset += count;
            hashedBytes += count;
            if (hashedBytes % blockBytes == 0 || hashedBytes == size) {
                index.writeBytes(blockDigest.digest());
            }
        }
    }

    byte[] getIndex() {
        return index.toByteArray();
    }

    /** Calls {@link #createRef}. */
    boolean matchesRef(ObjectRef ref) {
        return createRef(_ -> ref.key()).equals(ref);
    }

    /** May be called once, after the last piece. */
    ObjectRef createRef(Function<Sha256, String> formatKey) {
        Sha256 hash = Sha256.finishDigest(contentDigest);
        return new ObjectRef(formatKey.apply(hash), size, hash, size > blockBytes ? Sha256.compute(getIndex()) : null);
    }
}
