package com.hexmoor.migration.legacy;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;

/** A read-only view of an archive object, with one buffer. */
final class ArchivedFile implements DiskFile {
    private static final int MAX_READ_AHEAD_BYTES = 2 << 20;

    private final Archive archive;
    private final String key;
    private final long size;
    private byte[] buffer = {};
    private long bufferOffset;

    ArchivedFile(Archive archive, String key) {
        this.archive = archive;
        this.key = key;
        size = archive.getSize(key);
        if (size == Archive.ABSENT) {
            throw new CorruptDataException("archive object " + key + " is missing");
        }
    }

    @Override
    public long getSize() {
        return size;
    }

    @Override
    public int read(long fileOffset, byte[] target, int offset, int length) {
        int byteCount = Math.clamp(size - fileOffset, 0, length);
        if (byteCount == 0) {
            return 0;
        }
        long bufferEnd = bufferOffset + buffer.length;
        if (fileOffset < bufferOffset || fileOffset + byteCount > bufferEnd) {
            boolean isSequential = fileOffset >= bufferOffset && fileOffset <= bufferEnd;
            long readAheadBytes = isSequential ? Math.clamp(16L * buffer.length, 16 << 10, MAX_READ_AHEAD_BYTES) : 0;
            var bytes = new byte[(int) Math.min(size - fileOffset, Math.max(byteCount, readAheadBytes))];
            archive.read(key, fileOffset, bytes, 0, bytes.length);
            buffer = bytes;
            bufferOffset = fileOffset;
        }
        System.arraycopy(buffer, (int) (fileOffset - bufferOffset), target, offset, byteCount);
        return byteCount;
    }

    @Override
    public void write(long fileOffset, byte[] source, int offset, int length) {
        throw new UnsupportedOperationException("archive object " + key + " is read-only");
    }

    @Override
    public void truncate(long newSize) {
        throw new UnsupportedOperationException("archive object " + key + " is read-only");
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
}
