package com.hexmoor.server.runtime;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.function.Supplier;

/** The bytes of an object to be written. A retry opens a new stream, so they must not change meanwhile. */
public record ArchiveContent(long size, Supplier<InputStream> streams) {
    public ArchiveContent {
        if (size > Archive.MAX_OBJECT_BYTES) {
            throw new IllegalArgumentException("size=" + size + " exceeds " + Archive.MAX_OBJECT_BYTES);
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
        return of(file, file.getSize());
    }

    /** Returns the first size bytes of file. */
    public static ArchiveContent of(DiskFile file, long size) {
        return new ArchiveContent(size, () -> new FileStream(file, size));
    }

    private static final class FileStream extends InputStream {
        private final DiskFile file;
        private final long size;
        private long fileOffset;

        FileStream(DiskFile file, long size) {
            this.file = file;
            this.size = size;
        }

        @Override
        public int read() {
            byte[] target = new byte[1];
            return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
        }

        @Override
        public int read(byte[] target, int offset, int length) {
            if (fileOffset == size && length > 0) {
                return -1;
            }
            int count = (int) Math.min(length, size - fileOffset);
            if (file.read(fileOffset, target, offset, count) != count) {
                throw new CorruptDataException("a file being uploaded ends before size=" + size);
            }
            fileOffset += count;
            return count;
        }
    }
}
