package com.hexmoor.server.ledger.ids;

import org.jspecify.annotations.Nullable;

/** What the searches of one index have derived from its files of format version 2, in bounded memory. Thread-safe. */
final class Version2Caches {
    private final IdDirectory directory;
    private final LruCache<PageChecksums> checksums;
    private final long maxSetCount;
    private volatile @Nullable CollisionFile collisionFile;
    private boolean isClosed;

    Version2Caches(IdDirectory directory, long maxBytes) {
        this.directory = directory;
        checksums = new LruCache<>(maxBytes, PageChecksums::estimateHeapBytes);
        maxSetCount = maxBytes / CollidingIds.HEAP_BYTES;
    }

    PageChecksums loadChecksums(IdLayout.PageReader reader, String name, IdLayout layout) {
        PageChecksums loaded = checksums.get(name);
        if (loaded == null) {
            loaded = new PageChecksums(reader, name, layout);
            checksums.put(name, loaded);
        }
        return loaded;
    }

    @Nullable
    CollidingIds findCollisions(String name) {
        CollisionFile file = collisionFile;
        return file == null ? null : file.sets.get(name);
    }

    /** Returns the file for a batch's new sets. It replaces a full one, whose unfinished checks then search again. */
    synchronized CollisionFile openCollisionFile() {
        CollisionFile file = collisionFile;
        if (file == null || file.sets.size() >= maxSetCount) {
            if (file != null) {
                file.close();
            }
            file = new CollisionFile(directory);
            collisionFile = file;
        }
        if (isClosed) {
            file.close();
        }
        return file;
    }

    synchronized void close() {
        isClosed = true;
        CollisionFile file = collisionFile;
        if (file != null) {
            file.close();
        }
    }
}
