package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.DiskFile;
import java.util.concurrent.atomic.AtomicInteger;

/** An open file of the id index that several threads share. It closes when its last reference is released. */
final class IdFile implements IdLayout.PageReader {
    final String name;
    final DiskFile handle;

    /** Rises with the recent searches that found their key here. Threads may lose each other's updates. */
    int matchScore;

    final IdLayout.PageSource cachedPages;

    private final AtomicInteger referenceCount = new AtomicInteger(1);

    IdFile(String name, DiskFile handle) {
        this.name = name;
        this.handle = handle;
        cachedPages = handle::tryReadCached;
    }

    @Override
    public void read(long offset, byte[] target, int length) {
        ChecksummedBlock.readFully(handle, name, offset, target, length);
    }

    byte[] readAll() {
        byte[] bytes = new byte[Math.toIntExact(handle.getSize())];
        read(0, bytes, bytes.length);
        return bytes;
    }

    void retain() {
        referenceCount.incrementAndGet();
    }

    void release() {
        if (referenceCount.decrementAndGet() == 0) {
            handle.close();
        }
    }
}
