package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.sequencer.state.LogLineage;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which log owns an archive, and how far that log had committed. Methods that take an archive block, and throw ArchiveException. */
public final class ArchiveHead {
    /** How an archive with a log's id relates to that log's lineage. */
    public enum BranchStatus {
        /** It has a state of the last branch. */
        CURRENT,
        /** Its states precede the last branch. Ledger nodes must not extend it, since the sequencers may have abandoned it. */
        ANCESTOR,
        /** It has a state of operations that a rollback has removed from the log. */
        ABANDONED
    }

    final List<StateVersion> versions;

    /** The object {@link ArchivedState#KEY}, which only leaders write. It is null if missing or damaged. */
    final @Nullable ArchivedState leaderState;

    private ArchiveHead(List<StateVersion> versions, @Nullable ArchivedState leaderState) {
        this.versions = versions;
        this.leaderState = leaderState;
    }

    /** Throws if the only record of the owner is damaged, which must not pass for a new archive. */
    public static ArchiveHead read(Archive archive) {
        List<StateVersion> versions = StateVersion.listVersions(archive);
        try {
            return new ArchiveHead(versions, ArchivedState.readIfPresent(archive, ArchivedState.KEY));
        } catch (CorruptDataException damage) {
            if (versions.isEmpty()) {
                throw new ArchiveException(ArchiveException.Kind.UNAVAILABLE, ArchivedState.KEY, damage);
            }
            return new ArchiveHead(versions, null);
        }
    }

    /** Like {@link #read}, with one listing unless the archive has no versions. */
    public static ArchiveHead readVersions(Archive archive) {
        List<StateVersion> versions = StateVersion.listVersions(archive);
        return versions.isEmpty() ? read(archive) : new ArchiveHead(versions, null);
    }

    /** Returns the ids of the logs that have written a state, of which a new or emptied archive has none. */
    public List<Long> listOwners() {
        return streamStates().map(StateVersion::logId).distinct().toList();
    }

    /**
     * Compares the states with lineage. A ledger's object after the end of the states' branch proves nothing: a ledger node
     * that has not learned the lineage, or an operator's copy, can store one of this log before the next branch's first state.
     * {@link AbandonedRecordScan} checks the content of such objects.
     */
    public BranchStatus compareLineage(LogLineage lineage) {
        if (streamStates().anyMatch(state -> lineage.isConflicting(state.position(), state.tag()))) {
            return BranchStatus.ABANDONED;
        }
        boolean isAncestor = !listOwners().isEmpty()
                && streamStates().allMatch(state -> lineage.hasBranchAfter(state.position(), state.tag()));
        return isAncestor ? BranchStatus.ANCESTOR : BranchStatus.CURRENT;
    }

    /** Returns the branches of lineage that have started since the newest state. */
    List<LogLineage.Branch> listUnarchivedBranches(LogLineage lineage) {
        return lineage.listBranchesAfter(streamStates().map(StateVersion::tag).toList());
    }

    /** Returns the position after which archive has an abandoned log, 0 if that is unknown, or Long.MAX_VALUE if it has none. */
    public long findForkPosition(Archive archive, LogLineage lineage) {
        if (compareLineage(lineage) != BranchStatus.ABANDONED) {
            AbandonedRecordScan.Conflict conflict = new AbandonedRecordScan().findConflict(archive, this, lineage);
            return conflict == null ? Long.MAX_VALUE : conflict.forkPosition();
        }
        return readNewestStates(archive).stream()
                .mapToLong(state -> lineage.findForkPosition(state.lineage()))
                .min()
                .orElse(0);
    }

    /** The leader's copy has no entry index. */
    private Stream<StateVersion> streamStates() {
        return Stream.concat(
                versions.stream(),
                Stream.ofNullable(leaderState)
                        .map(state -> new StateVersion(
                                state.position(),
                                0,
                                state.logId(),
                                state.lineage().createTag(state.position()))));
    }

    /** Returns the intact ones of the newest version and the leader's copy, either of which can be the later state. */
    List<ArchivedState> readNewestStates(Archive archive) {
        return Stream.of(
                        leaderState != null ? leaderState : ArchivedState.readIfIntact(archive, ArchivedState.KEY),
                        versions.isEmpty()
                                ? null
                                : ArchivedState.readIfIntact(
                                        archive, versions.getLast().getKey()))
                .filter(Objects::nonNull)
                .toList();
    }

    long getPosition() {
        return Math.max(versions.isEmpty() ? 0 : versions.getLast().position(), getLeaderPosition());
    }

    /** Returns the position that archive has reached. A name has no checksum, so its object must exist. */
    long verifyPosition(Archive archive) {
        if (listOwners().isEmpty()) {
            return ArchivedHistory.findLastTailPosition(archive);
        }
        if (getPosition() > getLeaderPosition()
                && archive.getSize(versions.getLast().getKey()) == Archive.ABSENT) {
            throw new ArchiveException(
                    ArchiveException.Kind.UNAVAILABLE,
                    versions.getLast().getKey(),
                    new CorruptDataException("the key is listed, but has no object"));
        }
        return getPosition();
    }

    long getLeaderPosition() {
        return leaderState == null ? 0 : leaderState.position();
    }
}
