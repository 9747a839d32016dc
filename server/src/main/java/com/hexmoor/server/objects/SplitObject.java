package com.hexmoor.server.objects;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.security.MessageDigest;
import java.util.Arrays;
import org.agrona.collections.MutableBoolean;
import org.agrona.collections.MutableLong;

/**
 * A file of any size in the archive, as the objects KEY, KEY.part-1 and so on, of which all but the last have the store's
 * maximum size. It does not appear atomically. Methods block, and throw ArchiveException.
 */
public record SplitObject(Archive archive, String key, long size) {
    public void write(DiskFile file) {
        long partBytes = archive.getMaxObjectBytes();
        for (long offset = 0; offset == 0 || offset < size; offset += partBytes) {
            archive.replace(getPartKey(offset), ArchiveContent.of(file, offset, Math.min(partBytes, size - offset)));
        }
    }

    public void read(long fileOffset, byte[] target, int offset, int length) {
        long partBytes = archive.getMaxObjectBytes();
        for (int count = 0; count < length; ) {
            long partOffset = (fileOffset + count) % partBytes;
            int partCount = (int) Math.min(length - count, partBytes - partOffset);
            archive.read(getPartKey(fileOffset + count), partOffset, target, offset + count, partCount);
            count += partCount;
        }
    }

    /** Passes the whole content of each part to consumer, in order. */
    void readPieces(Archive.PieceConsumer consumer) {
        for (long offset = 0; offset == 0 || offset < size; offset += archive.getMaxObjectBytes()) {
            long partOffset = offset;
            archive.readPieces(
                    getPartKey(offset),
                    (start, piece, length) -> consumer.acceptPiece(partOffset + start, piece, length));
        }
    }

    /** Reads the whole content. */
    Sha256 computeHash() {
        MessageDigest digest = Sha256.createDigest();
        readPieces((_, piece, length) -> digest.update(piece, 0, length));
        return Sha256.finishDigest(digest);
    }

    /** Reads the whole content, and returns whether it is the first size bytes of file. An unreadable file differs. */
    boolean hasContent(DiskFile file) {
        var expected = new ByteWriter();
        var equalBytes = new MutableLong();
        var isEqual = new MutableBoolean(true);
        try {
            readPieces((offset, piece, length) -> {
                expected.clear().reserve(length);
                isEqual.value = isEqual.value
                        && offset == equalBytes.value
                        && file.read(offset, expected.getArray(), 0, length) == length
                        && Arrays.equals(piece, 0, length, expected.getArray(), 0, length);
                equalBytes.value += length;
            });
        } catch (CorruptDataException damage) {
            return false;
        }
        return isEqual.value && equalBytes.value == size;
    }

    private String getPartKey(long fileOffset) {
        long partNumber = fileOffset / archive.getMaxObjectBytes();
        return partNumber == 0 ? key : key + ".part-" + partNumber;
    }
}
