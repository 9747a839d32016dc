package com.hexmoor.server.process.archive;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a store only after a probe has shown that it honours conditional writes and trailing checksums. Some compatible stores
 * accept both and ignore them: they overwrite a manifest, or keep the checksum's framing as content.
 */
final class ProbedArchive implements Archive {
    private final Archive store;
    private volatile boolean hasPassed;

    ProbedArchive(Archive store) {
        this.store = store;
    }

    @Override
    public boolean create(String key, ArchiveContent content) {
        probeOnce();
        return store.create(key, content);
    }

    @Override
    public void replace(String key, ArchiveContent content) {
        probeOnce();
        store.replace(key, content);
    }

    @Override
    public void read(String key, long objectOffset, byte[] target, int offset, int length) {
        store.read(key, objectOffset, target, offset, length);
    }

    @Override
    public void readPieces(String key, PieceConsumer consumer) {
        store.readPieces(key, consumer);
    }

    @Override
    public byte[] readAll(String key) {
        return store.readAll(key);
    }

    @Override
    public long getSize(String key) {
        return store.getSize(key);
    }

    @Override
    public List<String> list(String directory, String startAfter, int limit) {
        return store.list(directory, startAfter, limit);
    }

    @Override
    public void delete(String key) {
        store.delete(key);
    }

    /** Concurrent probes use different keys. A failed probe is repeated before the next write. */
    private void probeOnce() {
        if (hasPassed) {
            return;
        }
        String key = "probe-" + UUID.randomUUID();
        byte[] content = key.getBytes(StandardCharsets.US_ASCII);
        store.create(key, ArchiveContent.of(content));
        String defect;
        try {
            defect = findDefect(key, content);
        } finally {
            store.delete(key);
        }
        if (defect != null) {
            // The message omits the key, so that it is the same for each attempt.
            throw new ArchiveException(ArchiveException.Kind.UNAVAILABLE, "probe", new IllegalStateException(defect));
        }
        hasPassed = true;
    }

    private @Nullable String findDefect(String key, byte[] content) {
        if (store.getSize(key) != content.length) {
            return "the store does not decode trailing checksums; set AWS_REQUEST_CHECKSUM_CALCULATION=when_required";
        }
        return store.create(key, ArchiveContent.of(content))
                ? "the store ignores If-None-Match, so it cannot hold an archive"
                : null;
    }
}
