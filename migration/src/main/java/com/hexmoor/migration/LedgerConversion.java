package com.hexmoor.migration;

import com.hexmoor.migration.legacy.ArchivedSegments;
import com.hexmoor.migration.legacy.ArchivedTails;
import com.hexmoor.migration.legacy.LegacySegment;
import com.hexmoor.migration.legacy.SegmentChecksum;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.TailObjects;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ByteArrayFile;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeBuilder;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Builds the tree of one ledger of an old archive. Segments keep their keys, and tails are written again. */
final class LedgerConversion {
    private final Archive target;
    private final String code;
    private final ArchivedSegments segments;
    private final ArchivedTails tails;
    private final TreeBuilder builder;
    private final List<String> failures = new ArrayList<>();
    private long position;

    LedgerConversion(Archive source, Archive target, String code) {
        this.target = target;
        this.code = code;
        segments = new ArchivedSegments(source, code);
        tails = new ArchivedTails(source, code);
        builder = LedgerTree.createEmpty(code).toBuilder();
    }

    /**
     * Stores the tree of the longest intact history. If lost objects may have ended that early, it passes a description to onDamage.
     *
     * @param hasEndPositions whether the archive records how far its ledgers have uploaded; otherwise lost tails leave no trace
     */
    LedgerTree writeTree(long statePosition, boolean hasEndPositions, Consumer<String> onDamage) {
        // A running cluster records the position after its upload, and deletes a tail after the upload of its segment.
        long listedPosition = tails.readEndPosition();
        long segmentCount = 0;
        while (addSegment(segmentCount)) {
            segmentCount++;
        }
        boolean hasLostSegment = segments.hasObjectsFrom(segmentCount);
        long segmentsEndPosition = position;
        for (List<ArchivedTails.Tail> listed = new ArrayList<>(tails.listTails()); !listed.isEmpty(); ) {
            listedPosition = Math.max(listedPosition, listed.getFirst().lastPosition());
            Optional<ArchivedTails.Tail> next = listed.stream()
                    .filter(tail -> tail.afterPosition() <= position && position < tail.lastPosition())
                    .findFirst();
            if (next.isEmpty()) {
                break;
            }
            listed.remove(next.get());
            addTail(next.get());
        }
        boolean mayLackTails = !hasEndPositions && position == segmentsEndPosition && position < statePosition;
        if (position < listedPosition || hasLostSegment || mayLackTails) {
            onDamage.accept("ledger %s ends at position %d, because %s"
                    .formatted(
                            code,
                            position,
                            failures.isEmpty()
                                    ? "neither " + segments.getKey(segmentCount) + " nor a tail follows it"
                                    : String.join(", and ", failures)));
        }
        LedgerTree tree = builder.build(new LogCursor(position, 0), 0, LedgerTree.createEmpty(code));
        tree.writeNodes(target);
        return tree;
    }

    private boolean addSegment(long number) {
        if (segments.archive().getSize(segments.getKey(number)) == Archive.ABSENT) {
            return false;
        }
        try {
            TreeEntry entry = ChecksummedObjects.retryIfDamaged(() -> readEntry(number));
            builder.put(entry);
            position = entry.lastPosition();
            return true;
        } catch (CorruptDataException | MalformedDataException damage) {
            failures.add(String.valueOf(damage.getMessage()));
            return false;
        }
    }

    /** Reads the object once, so that its hash is that of the verified bytes. */
    private TreeEntry readEntry(long number) {
        String key = segments.getKey(number);
        var segment =
                new LegacySegment(number, new ByteArrayFile(segments.archive().readAll(key)), "archive object " + key);
        SegmentChecksum confirmed = segments.findConfirmedChecksum(number);
        if (confirmed != null && !confirmed.equals(SegmentChecksum.compute(segment.file(), key))) {
            throw new CorruptDataException(segment.path() + " differs from its confirmed receipt");
        }
        TreeEntry entry = SegmentEntries.createEntry(code, segment);
        if (entry.afterPosition() != position
                || !segment.visitRecords(
                        position, entry.lastPosition(), record -> record.outcome != Outcome.UNDECIDED)) {
            throw new CorruptDataException(
                    segment.path() + " lacks an outcome, or does not continue position=" + position);
        }
        return entry;
    }

    private void addTail(ArchivedTails.Tail tail) {
        byte[] records = tails.readRecords(tail);
        if (records == null) {
            failures.add("archive object " + tail.key() + " is missing or damaged");
        } else {
            builder.put(TailObjects.storeTail(target, code, position, tail.lastPosition(), records));
            position = tail.lastPosition();
        }
    }
}
