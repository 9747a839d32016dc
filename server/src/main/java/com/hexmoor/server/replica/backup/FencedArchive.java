package com.hexmoor.server.replica.backup;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.sequencer.ArchiveHead;
import com.hexmoor.server.sequencer.ArchivedState;
import java.util.List;

/**
 * A ledger node's view of the archive, which refuses every call if the archive is the backup of another log with this
 * cluster's id. A mix of two histories would restore neither, and answer queries with the wrong balances. Each write
 * needs a new proof of ownership, because a mount can put another store at the same path.
 */
public final class FencedArchive implements Archive {
    private final Archive archive;
    private volatile long logId;
    private volatile boolean isVerified;

    public FencedArchive(Archive archive) {
        this.archive = archive;
    }

    /** Takes a sequencer's {@link ArchivedState#logId()}, which is 0 until one is committed. */
    public void setLogId(long reportedId) {
        if (reportedId != 0) {
            logId = reportedId;
        }
    }

    public boolean hasLogId() {
        return logId != 0;
    }

    @Override
    public boolean create(String key, ArchiveContent content) {
        checkWriteAccess(key);
        return archive.create(key, content);
    }

    @Override
    public void replace(String key, ArchiveContent content) {
        checkWriteAccess(key);
        archive.replace(key, content);
    }

    @Override
    public long getMaxObjectBytes() {
        return archive.getMaxObjectBytes();
    }

    @Override
    public boolean isInherited(String key) {
        return archive.isInherited(key);
    }

    @Override
    public boolean hasSameOwner(Archive other) {
        checkWriteAccess(ArchivedState.KEY);
        return ArchiveHead.read(other).listOwners().equals(List.of(logId));
    }

    @Override
    public StoreState getStoreState() {
        return archive.getStoreState();
    }

    @Override
    public void delete(String key) {
        checkWriteAccess(key);
        archive.delete(key);
    }

    @Override
    public void read(String key, long objectOffset, byte[] target, int offset, int length) {
        checkOwner(key);
        archive.read(key, objectOffset, target, offset, length);
    }

    @Override
    public void readPieces(String key, PieceConsumer consumer) {
        checkOwner(key);
        archive.readPieces(key, consumer);
    }

    @Override
    public byte[] readAll(String key) {
        checkOwner(key);
        return archive.readAll(key);
    }

    @Override
    public long getSize(String key) {
        checkOwner(key);
        return archive.getSize(key);
    }

    @Override
    public List<String> list(String directory, String startAfter, int limit) {
        checkOwner(directory);
        return archive.list(directory, startAfter, limit);
    }

    /** An archive without an owner can be read: a restored cluster loads its image before its log has uploaded a state. */
    private void checkOwner(String key) {
        if (!isVerified) {
            verifyOwner(key, false);
        }
    }

    private void checkWriteAccess(String key) {
        verifyOwner(key, true);
    }

    private void verifyOwner(String key, boolean needsOwner) {
        List<Long> owners = (isVerified ? ArchiveHead.readVersions(archive) : ArchiveHead.read(archive)).listOwners();
        boolean isOwner = owners.equals(List.of(logId));
        isVerified = isOwner;
        if (!isOwner && (needsOwner || !owners.isEmpty())) {
            throw new ArchiveException(
                    ArchiveException.Kind.UNAVAILABLE,
                    key,
                    new IllegalStateException(
                            "the archive has the state of logIds=%s, but the sequencers have reported %d"
                                    .formatted(owners, logId)));
        }
    }
}
