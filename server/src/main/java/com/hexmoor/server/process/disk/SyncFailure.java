package com.hexmoor.server.process.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** A failed fsync. The page cache may keep data that the disk lacks, so the node must not restart by itself. */
public final class SyncFailure extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    SyncFailure(Path path, IOException cause) {
        super("cannot fsync " + path + ": " + cause, cause);
    }
}
