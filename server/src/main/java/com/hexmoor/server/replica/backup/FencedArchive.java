package com.hexmoor.server.replica.backup;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.sequencer.ArchivedState;
import java.util.List;

/**
 * A ledger node's view of the archive, which refuses every call if the archive is the backup of another log with this
 * cluster's id. A mix of two histories would restore neither, and answer queries with the wrong balances.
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
        checkOwner(key);
        return archive.create(key, content);
    }

    @Override
    public void replace(String key, ArchiveContent content) {
        checkOwner(key);
        archive.replace(key, content);
    }

    @Override
    public void delete(String key) {
        checkOwner(key);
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

    private void checkOwner(String key) {
        ArchivedState state = isVerified ? null : ArchivedState.readIfIntact(archive);
        if (state != null) {
            if (state.logId() != logId) {
                throw new ArchiveException(
                        ArchiveException.Kind.UNAVAILABLE,
                        key,
                        new IllegalStateException("the archive has logId=%d, but the sequencers have reported %d"
                                .formatted(state.logId(), logId)));
            }
            isVerified = true;
        }
    }
}
