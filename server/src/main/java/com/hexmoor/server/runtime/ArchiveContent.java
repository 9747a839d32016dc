package com.hexmoor.server.runtime;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.function.Supplier;

/** The bytes of an object to be written. A retry opens a new stream, so they must not change meanwhile. */
public record ArchiveContent(long size, Supplier<InputStream> streams) {
    public ArchiveContent {
        if (size > Archive.MAX_OBJECT_BYTES) {
            throw new ArchiveException(
                    ArchiveException.Kind.UNAVAILABLE,
                    "",
                    new IllegalArgumentException("object size=" + size + " exceeds " + Archive.MAX_OBJECT_BYTES));
        }
    }

    public static ArchiveContent of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    public static ArchiveContent of(byte[] bytes, int offset, int length) {
        return new ArchiveContent(length, () -> new ByteArrayInputStream(bytes, offset, length));
    }

    /** The caller keeps file open until the write returns. */
    public static ArchiveContent of(DiskFile file) {
        return of(file, 0, file.getSize());
    }

    /** Returns size bytes of file, from startOffset on. */
    public static ArchiveContent of(DiskFile file, long startOffset, long size) {
        return new ArchiveContent(size, () -> new FileStream(file, startOffset, startOffset + size));
    }

    private static final class FileStream extends InputStream {
        private final DiskFile file;
        private final long endOffset;
        private long fileOffset;

        FileStream(DiskFile file, long startOffset, long endOffset) {
            fileOffset = startOffset;
            this.file = file;
            this.endOffset = endOffset;
        }

        @Override
        public int read() {
            byte[] target = new byte[1];
            return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
        }

        @Override
        public int read(byte[] target, int offset, int length) {
            if (fileOffset == endOffset && length > 0) {
                return -1;
            }
            int count = (int) Math.min(length, endOffset - fileOffset);
            if (file.read(fileOffset, target, offset, count) != count) {
                throw new CorruptDataException("a file being uploaded ends before endOffset=" + endOffset);
            }
            fileOffset += count;
            return count;
        }
    }
}
