package com.hexmoor.server.sequencer;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.history.ArchivedHistory;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which log owns an archive, and how far that log had committed. Methods that take an archive block, and throw ArchiveException. */
public final class ArchiveHead {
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
        return LongStream.concat(
                        versions.stream().mapToLong(StateVersion::logId),
                        leaderState == null ? LongStream.empty() : LongStream.of(leaderState.logId()))
                .distinct()
                .boxed()
                .toList();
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
