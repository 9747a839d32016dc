package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.sequencer.archive.AbandonedRecordScan;
import com.hexmoor.server.sequencer.archive.ArchiveHead;
import com.hexmoor.server.sequencer.archive.ArchiveHead.BranchStatus;
import com.hexmoor.server.sequencer.archive.ArchivedState;
import com.hexmoor.server.sequencer.archive.LineageReport;
import com.hexmoor.server.sequencer.state.LogLineage;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A ledger node's view of the archive, which refuses every call if the archive is the backup of another log with this
 * cluster's id, or of an abandoned branch of this one. A mix of two histories would restore neither, and answer queries with
 * the wrong balances. Each write needs a new proof of ownership, because a mount can put another store at the same path.
 */
public final class FencedArchive implements Archive {
    private final Archive archive;
    private final AbandonedRecordScan recordScan = new AbandonedRecordScan();

    /** Only the node's thread uses it. */
    private final Map<Integer, LineageReport> reportsBySequencer = new TreeMap<>();

    private volatile long logId;
    private volatile LogLineage lineage = LogLineage.EMPTY;

    /** The result of the last check, or null unless that allowed reads. */
    private volatile @Nullable Verification verification;

    private record Verification(LogLineage lineage, BranchStatus status) {}

    public FencedArchive(Archive archive) {
        this.archive = archive;
    }

    /** Takes a sequencer's {@link ArchivedState#logId()}, which is 0 until one is committed. */
    public void setLogId(long reportedId) {
        if (reportedId != 0) {
            logId = reportedId;
        }
    }

    /** Must precede {@link #setLogId} for the same message, so that no check passes on the id alone. */
    public void updateLineage(int sequencer, LineageReport report) {
        reportsBySequencer.put(sequencer, report);
        lineage = Collections.max(reportsBySequencer.values(), Comparator.comparingLong(LineageReport::term))
                .lineage();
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
    public long findForkPosition(Archive other) {
        return ArchiveHead.read(other).findForkPosition(other, lineage);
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
        Verification last = verification;
        if (last == null || !last.lineage.equals(lineage)) {
            verifyOwner(key, false);
        }
    }

    private void checkWriteAccess(String key) {
        verifyOwner(key, true);
    }

    private void verifyOwner(String key, boolean isWrite) {
        Verification last = verification;
        ArchiveHead head = last != null && last.status == BranchStatus.CURRENT
                ? ArchiveHead.readVersions(archive)
                : ArchiveHead.read(archive);
        List<Long> owners = head.listOwners();
        if (!owners.equals(List.of(logId))) {
            verification = null;
            if (isWrite || !owners.isEmpty()) {
                throw createRefusal(
                        key,
                        "the archive has the state of logIds=%s, but the sequencers have reported %d"
                                .formatted(owners, logId));
            }
            verifyRecords(key, head, lineage);
            return;
        }
        LogLineage checkedLineage = lineage;
        BranchStatus status = head.compareLineage(checkedLineage);
        if (status == BranchStatus.ABANDONED) {
            verification = null;
            throw createRefusal(
                    key, "the archive has a branch of logId=" + logId + " that the sequencers have not reported");
        }
        verifyRecords(key, head, checkedLineage);
        verification = new Verification(checkedLineage, status);
        if (isWrite && status == BranchStatus.ANCESTOR) {
            throw createRefusal(key, "the sequencers have uploaded no state since their restart");
        }
    }

    private void verifyRecords(String key, ArchiveHead head, LogLineage checkedLineage) {
        AbandonedRecordScan.Conflict conflict = recordScan.findConflict(archive, head, checkedLineage);
        if (conflict != null) {
            verification = null;
            throw createRefusal(
                    key,
                    "archive object %s has an abandoned log's record at position=%d"
                            .formatted(
                                    conflict.record().key(), conflict.record().position()));
        }
    }

    private static ArchiveException createRefusal(String key, String cause) {
        return new ArchiveException(ArchiveException.Kind.UNAVAILABLE, key, new IllegalStateException(cause));
    }
}
