package com.hexmoor.cli.cluster;

import com.hexmoor.server.backup.ScratchSpace;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.process.disk.DataDirectory;
import com.hexmoor.server.runtime.Archive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.commons.io.file.PathUtils;

/** The temporary files of a restore, which are in the new cluster's directory. */
final class RestoreScratch implements AutoCloseable {
    private static final long MIN_LEDGER_HEAP_BYTES = 1L << 30;
    private static final long HISTORY_BYTES = 512 << 20;

    private final Path root;
    private final DataDirectory disk;

    RestoreScratch(Path clusterDirectory) throws IOException {
        root = clusterDirectory.resolve(".restore-scratch");
        if (Files.exists(root)) {
            PathUtils.deleteDirectory(root);
        }
        disk = new DataDirectory(root.resolve("replicas"), new UUID(0, 0), "restore", _ -> {});
    }

    /** Runs as many ledgers at a time as the cores and the heap allow. */
    ScratchSpace createSpace() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        int ledgerCount = Math.clamp(
                heapBytes / MIN_LEDGER_HEAP_BYTES, 1, Runtime.getRuntime().availableProcessors());
        return new ScratchSpace(
                disk, HISTORY_BYTES, Math.min(heapBytes, MIN_LEDGER_HEAP_BYTES), new ConcurrentMapper(ledgerCount));
    }

    /** Returns an empty store. */
    Archive createStore() throws IOException {
        return Archives.openRoot("file:" + Files.createTempDirectory(root, "store"));
    }

    @Override
    public void close() throws IOException {
        disk.close();
        PathUtils.deleteDirectory(root);
    }
}
