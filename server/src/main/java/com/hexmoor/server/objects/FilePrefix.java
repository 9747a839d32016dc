package com.hexmoor.server.objects;

import com.hexmoor.server.runtime.DiskFile;

/** A read-only view of the first size bytes of a file that may grow. Closing it leaves file open. */
public record FilePrefix(DiskFile file, long size) implements ReadOnlyFile {
    @Override
    public long getSize() {
        return size;
    }

    @Override
    public int read(long fileOffset, byte[] target, int offset, int length) {
        return file.read(fileOffset, target, offset, Math.clamp(size - fileOffset, 0, length));
    }
}
