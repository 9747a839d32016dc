package com.hexmoor.server.objects.tree;

import com.hexmoor.server.runtime.Archive;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads positions from the keys of a ledger's objects, committed or not. They are evidence of a rollback, and never data. */
public final class UploadedPositions {
    private static final Pattern FIRST_FIELD = Pattern.compile("([0-7][0-9a-f]{15})-");
    private static final Pattern SECOND_FIELD = Pattern.compile("[0-9a-f]{16}-([0-7][0-9a-f]{15})");

    /** By directory, the prefix of a name that has the object's last position. */
    private static final List<Map.Entry<String, Pattern>> POSITION_FIELDS = List.of(
            Map.entry(ObjectKeys.ROOTS, SECOND_FIELD),
            Map.entry(ObjectKeys.TAILS, SECOND_FIELD),
            Map.entry(ObjectKeys.CHECKPOINTS, FIRST_FIELD),
            Map.entry(ObjectKeys.SNAPSHOTS, FIRST_FIELD));

    private UploadedPositions() {}

    /** Returns 0 if there is no such object. A name has no checksum, so it counts only if its object exists. It blocks. */
    public static long findHighestPosition(Archive store, String ledgerCode) {
        long highestPosition = 0;
        for (Map.Entry<String, Pattern> field : POSITION_FIELDS) {
            String directory = new ObjectKeys(ledgerCode).getDirectory(field.getKey());
            for (String name : store.listConfirmed(directory).reversed()) {
                long position = parsePosition(field.getValue(), name);
                if (position > highestPosition && store.getSize(directory + name) != Archive.ABSENT) {
                    highestPosition = position;
                }
            }
        }
        return highestPosition;
    }

    /** Deletes the objects from which {@link #findHighestPosition} would read a position above maxPosition. It blocks. */
    public static void deleteObjectsAfter(Archive store, String ledgerCode, long maxPosition) {
        for (Map.Entry<String, Pattern> field : POSITION_FIELDS) {
            String directory = new ObjectKeys(ledgerCode).getDirectory(field.getKey());
            store.listConfirmed(directory).stream()
                    .filter(name -> parsePosition(field.getValue(), name) > maxPosition)
                    .forEach(name -> store.delete(directory + name));
        }
    }

    private static long parsePosition(Pattern field, String name) {
        Matcher matcher = field.matcher(name);
        return matcher.lookingAt() ? HexFormat.fromHexDigitsToLong(matcher.group(1)) : 0;
    }
}
