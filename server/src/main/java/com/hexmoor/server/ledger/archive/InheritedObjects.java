package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.ledger.checkpoint.CheckpointStore;
import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.ledger.history.SegmentIdentity;
import com.hexmoor.server.ledger.ids.ArchivedIdCheck;
import com.hexmoor.server.objects.ArchiveCache;
import com.hexmoor.server.objects.ArchiveReceipts;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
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
        Stream<String> receiptKeys = ArchiveReceipts.listReceiptKeys(key).stream();
        Stream<String> indexKeys = key.endsWith(".segment")
                ? Stream.of(".marks", ".summary").map(suffix -> key.replaceFirst("\\.segment$", suffix))
                : Stream.empty();
        return Stream.concat(receiptKeys, indexKeys).toList();
    }

    /** Returns whether key holds an intact segment that belongs at another key. It blocks, and throws ArchiveException. */
    static boolean isMisplaced(Archive archive, String key, int ledger) {
        return key.endsWith(".segment") && new SegmentIdentity(archive, key, ledger).isMisplaced();
    }

    /**
     * Returns whether the object is intact and belongs at key. A segment must follow its predecessor in reference. It reads the
     * whole object, blocks, and throws ArchiveException.
     */
    static boolean isValid(Archive archive, String key, int ledger, Archive reference) {
        return isIntact(archive, key)
                && !isMisplaced(archive, key, ledger)
                && !(key.endsWith(".segment")
                        && new SegmentIdentity(archive, key, ledger).contradictsPredecessor(reference));
    }

    private static boolean isIntact(Archive archive, String key) {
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
