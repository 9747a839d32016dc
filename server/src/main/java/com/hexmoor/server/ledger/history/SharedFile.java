package com.hexmoor.server.ledger.history;

import com.hexmoor.server.runtime.DiskFile;
import java.util.concurrent.CancellationException;

/** A reference-counted file, which stays open until its last user has closed it. Thread-safe. */
final class SharedFile implements AutoCloseable {
    final DiskFile file;
    final String path;

    private int referenceCount = 1;

    SharedFile(DiskFile file, String path) {
        this.file = file;
        this.path = path;
    }

    /** @throws CancellationException if the last reference is closed */
    synchronized SharedFile retain() {
        if (referenceCount == 0) {
            throw new CancellationException("history file=" + path + " is closed");
        }
        referenceCount++;
        return this;
    }

    @Override
    public synchronized void close() {
        if (--referenceCount == 0) {
            file.close();
        }
    }
}
