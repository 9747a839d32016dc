package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.sequencer.state.LogLineage;
import com.hexmoor.server.sequencer.state.SequencerState;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The key of one upload of the {@link ArchivedState}. Readers take the highest, so a writer that was paused or deposed
 * cannot hide a newer state. The key also names the archive's owner and position while the object is damaged.
 *
 * @param entryIndex the index of the last log entry that the state includes
 * @param tag the key omits it if it is unknown
 */
record StateVersion(long position, long entryIndex, long logId, LogLineage.Tag tag) {
    private static final String DIRECTORY = "cluster/states/";
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}((-[0-9a-f]{16}){2}){1,2}");

    StateVersion(SequencerState state, long entryIndex) {
        this(
                state.getPosition(),
                entryIndex,
                state.getLogId(),
                state.getLineage().createTag(state.getPosition()));
    }

    /** Returns the versions in archive, the oldest first. Blocks, and throws ArchiveException. */
    static List<StateVersion> listVersions(Archive archive) {
        return archive.list(DIRECTORY, "", Integer.MAX_VALUE).stream()
                .filter(NAME.asMatchPredicate())
                .map(StateVersion::parseName)
                .toList();
    }

    String getKey() {
        String key = "%s%016x-%016x-%016x".formatted(DIRECTORY, position, entryIndex, logId);
        return tag.equals(LogLineage.Tag.UNKNOWN)
                ? key
                : "%s-%016x-%016x".formatted(key, tag.positionBranchId(), tag.writerBranchId());
    }

    boolean isBefore(StateVersion other) {
        return position != other.position ? position < other.position : entryIndex < other.entryIndex;
    }

    private static StateVersion parseName(String name) {
        long[] fields = Arrays.stream(name.split("-", -1))
                .mapToLong(HexFormat::fromHexDigitsToLong)
                .toArray();
        return new StateVersion(
                fields[0],
                fields[1],
                fields[2],
                fields.length > 3 ? new LogLineage.Tag(fields[3], fields[4]) : LogLineage.Tag.UNKNOWN);
    }
}
