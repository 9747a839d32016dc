package com.hexmoor.server.storage.archive;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.storage.CheckpointStore;
import com.hexmoor.server.storage.history.ArchivedHistory;
import com.hexmoor.server.storage.ids.ArchivedIdCheck;
import java.util.List;
import java.util.stream.Stream;

/** Checks the objects that a restore copies. */
final class InheritedObjects {
    private InheritedObjects() {}

    /** Returns false for the objects whose loss readers tolerate. */
    static boolean isRequired(String key) {
        return key.endsWith(".segment") || ArchivedIdCheck.isIdFile(key);
    }

    /** Returns the keys of the receipts, marks and summary that the object at key may have. */
    static List<String> listAccompanyingKeys(String key) {
        Stream<String> receiptKeys = Stream.of(key + ".receipt", key + ".confirmation");
        Stream<String> indexKeys = key.endsWith(".segment")
                ? Stream.of(".marks", ".summary").map(suffix -> key.replaceFirst("\\.segment$", suffix))
                : Stream.empty();
        return Stream.concat(receiptKeys, indexKeys).toList();
    }

    /** Returns whether key holds another intact segment than its receipt names. It blocks, and throws ArchiveException. */
    static boolean isMisplaced(Archive archive, String key) {
        try {
            return key.endsWith(".segment")
                    && ChecksummedObjects.retryIfDamaged(() -> {
                        ArchivedHistory.verifySegmentIdentity(archive, key);
                        return false;
                    });
        } catch (CorruptDataException mismatch) {
            return true;
        }
    }

    /** Reads the whole object. It blocks, and throws ArchiveException. */
    static boolean isIntact(Archive archive, String key) {
        if (ArchivedIdCheck.isIdFile(key)) {
            return ArchivedIdCheck.matchesName(archive, key);
        }
        try {
            switch (key.substring(key.lastIndexOf('.') + 1)) {
                case "segment" -> ArchivedHistory.verifySegment(archive, key);
                case "accounts" -> {
                    try (DiskFile file = ArchiveCache.openSequential(archive, key)) {
                        CheckpointStore.readFile(file, key, 1, (_, _, _, _) -> {});
                    }
                }
                case "receipt", "confirmation", "marks" -> ChecksummedObjects.readIfPresent(archive, key);
                // A reader checks each block of a segment's summary, and writes a damaged one again.
                default -> {}
            }
            return true;
        } catch (CorruptDataException damage) {
            return false;
        }
    }
}
