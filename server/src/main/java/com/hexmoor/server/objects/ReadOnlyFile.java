package com.hexmoor.server.objects;

import com.hexmoor.server.runtime.DiskFile;

/** A file that holds no operating system resource, and cannot be written. */
interface ReadOnlyFile extends DiskFile {
    @Override
    default void write(long fileOffset, byte[] source, int offset, int length) {
        throw new UnsupportedOperationException("an archive object is read-only");
    }

    @Override
    default void truncate(long size) {
        throw new UnsupportedOperationException("an archive object is read-only");
    }

    @Override
    default void sync() {}

    @Override
    default void close() {}
}
