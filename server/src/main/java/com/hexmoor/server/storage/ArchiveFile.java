package com.hexmoor.server.storage;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.DiskFile;

/** An archive object as a read-only file, for one thread that reads it in order. Methods throw ArchiveException. */
public final class ArchiveFile implements DiskFile {
    private static final int BUFFER_BYTES = 1 << 20;

    private final Archive archive;
    private final String key;
    private final long size;
    private final byte[] buffer;
    private long bufferOffset = -1;

    public ArchiveFile(Archive archive, String key) {
        this.archive = archive;
        this.key = key;
        size = archive.getSize(key);
        if (size == Archive.ABSENT) {
            throw new ArchiveException(ArchiveException.Kind.MISSING, key, null);
        }
        buffer = new byte[(int) Math.min(size, BUFFER_BYTES)];
    }

    @Override
    public long getSize() {
        return size;
    }

    @Override
    public int read(long fileOffset, byte[] target, int offset, int length) {
        int totalCount = Math.clamp(size - fileOffset, 0, length);
        for (int count = 0; count < totalCount; ) {
            int start = (int) ((fileOffset + count) % BUFFER_BYTES);
            loadBuffer(fileOffset + count - start);
            int copyCount = Math.min(totalCount - count, BUFFER_BYTES - start);
            System.arraycopy(buffer, start, target, offset + count, copyCount);
            count += copyCount;
        }
        return totalCount;
    }

    @Override
    public void write(long fileOffset, byte[] source, int offset, int length) {
        throw new UnsupportedOperationException("archive object is read-only: key=" + key);
    }

    @Override
    public void truncate(long newSize) {
        throw new UnsupportedOperationException("archive object is read-only: key=" + key);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}

    private void loadBuffer(long objectOffset) {
        if (objectOffset != bufferOffset) {
            bufferOffset = -1;
            archive.read(key, objectOffset, buffer, 0, (int) Math.min(BUFFER_BYTES, size - objectOffset));
            bufferOffset = objectOffset;
        }
    }
}
