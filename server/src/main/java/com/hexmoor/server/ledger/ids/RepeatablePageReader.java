package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.runtime.CorruptDataException;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.zip.CRC32;

/**
 * Compares each read of a run of format version 2 with the first read of its pages. The filter, searches and merges therefore
 * get the content that {@link Version2RunVerifier} gets. Thread-safe.
 */
final class RepeatablePageReader implements IdLayout.PageReader {
    private static final int UNREAD = 0;

    private final IdLayout.PageReader file;
    private final String name;
    private final long fileBytes;
    private final int groupBytes;
    private final AtomicIntegerArray checksums;

    /** Each group of groupPageCount pages has one checksum in memory, and is read whole. */
    RepeatablePageReader(IdLayout.PageReader file, String name, long pageCount, int groupPageCount) {
        this.file = file;
        this.name = name;
        fileBytes = pageCount * IdLayout.PAGE_BYTES;
        groupBytes = Math.multiplyExact(groupPageCount, IdLayout.PAGE_BYTES);
        checksums = new AtomicIntegerArray(Math.toIntExact(Math.ceilDiv(pageCount, groupPageCount)));
    }

    @Override
    public void read(long offset, byte[] target, int length) {
        long startOffset = offset / groupBytes * groupBytes;
        long endOffset = Math.min(fileBytes, Math.ceilDiv(offset + length, groupBytes) * groupBytes);
        var bytes = new byte[Math.toIntExact(endOffset - startOffset)];
        file.read(startOffset, bytes, bytes.length);
        for (int start = 0; start < bytes.length; start += groupBytes) {
            // A page contains its own CRC32C, so this uses another polynomial.
            var crc = new CRC32();
            crc.update(bytes, start, Math.min(groupBytes, bytes.length - start));
            int checksum = (int) crc.getValue() | 1;
            int expected = checksums.compareAndExchange((int) ((startOffset + start) / groupBytes), UNREAD, checksum);
            if (expected != UNREAD && expected != checksum) {
                throw new CorruptDataException(
                        "file %s has changed at offset=%d since its first read".formatted(name, startOffset + start));
            }
        }
        System.arraycopy(bytes, (int) (offset - startOffset), target, 0, length);
    }
}
