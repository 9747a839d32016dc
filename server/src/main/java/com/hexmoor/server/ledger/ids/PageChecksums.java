package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.runtime.CorruptDataException;

/**
 * The checksum of each page of a sealed partition of format version 2. Its pages do not name their ledger, so only the hash
 * in the file's name identifies them.
 */
final class PageChecksums {
    private final String name;
    private final int[] checksums;

    /** Reads the whole partition, and throws {@link CorruptDataException} unless it has the hash in name. */
    PageChecksums(IdLayout.PageReader reader, String name, IdLayout layout) {
        this.name = name;
        var collected = new int[Math.toIntExact(layout.pageCount)];
        IdLayout.PageReader collector = (offset, target, length) -> {
            reader.read(offset, target, length);
            for (int start = 0; start < length; start += IdLayout.PAGE_BYTES) {
                collected[(int) ((offset + start) / IdLayout.PAGE_BYTES)] = getChecksum(target, start);
            }
        };
        IdFileVerifier.checkHash(name, collector, layout.getByteCount());
        checksums = collected;
    }

    /** Returns a reader that throws {@link CorruptDataException} for a page of another file. */
    IdLayout.PageReader wrapReader(IdLayout.PageReader reader) {
        return (offset, target, length) -> {
            reader.read(offset, target, length);
            for (int start = 0; start < length; start += IdLayout.PAGE_BYTES) {
                int page = (int) ((offset + start) / IdLayout.PAGE_BYTES);
                if (getChecksum(target, start) != checksums[page]) {
                    throw new CorruptDataException("page=" + page + " of file " + name + " belongs to another file");
                }
            }
        };
    }

    long estimateHeapBytes() {
        return 256 + (long) Integer.BYTES * checksums.length;
    }

    private static int getChecksum(byte[] bytes, int pageStart) {
        return Bytes.getInt(bytes, pageStart + Integer.BYTES);
    }
}
