package com.hexmoor.server.sequencer;

import com.hexmoor.server.runtime.Archive;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The key of one upload of the {@link ArchivedState}. Readers take the highest, so a writer that was paused or deposed
 * cannot hide a newer state. The key also names the archive's owner and position while the object is damaged.
 *
 * @param entryIndex the index of the last log entry that the state includes
 */
record StateVersion(long position, long entryIndex, long logId) {
    private static final String DIRECTORY = "cluster/states/";
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}(-[0-9a-f]{16}){2}");

    /** Returns the versions in archive, the oldest first. Blocks, and throws ArchiveException. */
    static List<StateVersion> listVersions(Archive archive) {
        return archive.list(DIRECTORY, "", Integer.MAX_VALUE).stream()
                .filter(NAME.asMatchPredicate())
                .map(name -> new StateVersion(parseField(name, 0), parseField(name, 1), parseField(name, 2)))
                .toList();
    }

    String getKey() {
        return "%s%016x-%016x-%016x".formatted(DIRECTORY, position, entryIndex, logId);
    }

    boolean isBefore(StateVersion other) {
        return position != other.position ? position < other.position : entryIndex < other.entryIndex;
    }

    private static long parseField(String name, int index) {
        return HexFormat.fromHexDigitsToLong(name.split("-", -1)[index]);
    }
}
