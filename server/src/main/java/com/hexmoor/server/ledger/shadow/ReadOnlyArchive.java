package com.hexmoor.server.ledger.shadow;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import java.util.List;

/** A view of archive in which every write fails as in an outage. */
record ReadOnlyArchive(Archive archive) implements Archive {
    @Override
    public boolean create(String key, ArchiveContent content) {
        throw createRefusal(key);
    }

    @Override
    public void replace(String key, ArchiveContent content) {
        throw createRefusal(key);
    }

    @Override
    public void delete(String key) {
        throw createRefusal(key);
    }

    @Override
    public void read(String key, long objectOffset, byte[] target, int offset, int length) {
        archive.read(key, objectOffset, target, offset, length);
    }

    @Override
    public void readPieces(String key, PieceConsumer consumer) {
        archive.readPieces(key, consumer);
    }

    @Override
    public byte[] readAll(String key) {
        return archive.readAll(key);
    }

    @Override
    public long getSize(String key) {
        return archive.getSize(key);
    }

    @Override
    public List<String> list(String directory, String startAfter, int limit) {
        return archive.list(directory, startAfter, limit);
    }

    @Override
    public StoreState getStoreState() {
        return archive.getStoreState();
    }

    private static ArchiveException createRefusal(String key) {
        return new ArchiveException(
                ArchiveException.Kind.UNAVAILABLE, key, new IllegalStateException("a shadow only reads the archive"));
    }
}
