package com.hexmoor.server.ledger.archive;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.ledger.history.ArchiveContext;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.history.TailObjects;
import com.hexmoor.server.ledger.ids.ArchivedIdFiles;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerObjects;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeBuilder;
import com.hexmoor.server.objects.tree.TreeChanges;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.objects.tree.TreeGarbage;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Uploads what a replica has beyond a tree, and builds the successor that holds it. Methods block, and throw ArchiveException. */
final class RootProposer {
    // A step of a long backlog is bounded, so that its segments can be committed and deleted before the next.
    private static final int MAX_STEP_FILES = 256;
    private static final long MAX_STEP_BYTES = 512 << 20;

    private static final int MAX_MERGED_TAIL_BYTES = 256 << 10;
    private static final int KEPT_SNAPSHOT_COUNT = 2;
    // Of the checkpoints before the newest 64, every eighth stays.
    private static final int RECENT_CHECKPOINT_COUNT = 64;
    private static final int OLD_CHECKPOINT_STRIDE = 8;

    /**
     * @param history has the segments, id files and tails of tree, and is the start of the next proposal with the same parent
     * @param repairCount see {@link SegmentObjects#getRepairCount}
     */
    record Proposal(LedgerTree history, LedgerTree tree, long segmentCount, long repairCount, long storeId) {}

    private final ArchiveContext context;
    private final LedgerObjects objects;
    private final @Nullable ArchivedIdFiles idFiles;
    private final int maxTailBytes;
    private final long checkpointIntervalPositions;

    RootProposer(ArchiveContext context, @Nullable ArchivedIdFiles idFiles) {
        this.context = context;
        this.idFiles = idFiles;
        objects = context.objects;
        maxTailBytes = Math.clamp(context.runtime.getMemoryBytes() / 256, 1 << 10, 1 << 20);
        checkpointIntervalPositions = CommonCheckpoints.getIntervalPositions(
                context.runtime.getCluster().settings());
    }

    /**
     * @param previous this replica's last proposal with the same parent, whose objects need no upload
     * @param through a mark through which every record is decided
     * @param backups uploaded checkpoints and snapshots
     */
    Proposal proposeRoot(
            HistoryScanner scanner,
            LedgerRoots roots,
            LedgerTree parent,
            @Nullable Proposal previous,
            LogCursor through,
            List<String> idNames,
            List<TreeEntry> backups) {
        long storeId = roots.verifyStore(objects.getStore());
        roots.recordBranch(objects.getStore());

        long repairCount = context.segments.getRepairCount();
        LedgerTree start = previous != null
                        && previous.repairCount == repairCount
                        && Reconciler.isPresent(objects.getStore(), previous.tree.getRoot())
                ? previous.history
                : parent;
        TreeBuilder builder = start.toBuilder();
        TreeEntry lastSegment = addSegments(scanner, start, builder);
        long segmentCount = lastSegment == null ? 0 : lastSegment.ordinal() + 1;
        // The last deleted segment can be in no tree.
        long segmentsEnd = Math.max(
                lastSegment == null ? 0 : lastSegment.lastPosition(),
                start.findLostRoot() == null ? 0 : scanner.getLocalPosition());
        addIdFiles(start, idNames, builder);

        start.streamEntries(EntryKind.TAIL)
                .filter(tail -> tail.lastPosition() <= segmentsEnd)
                .forEach(builder::remove);
        LogCursor end = segmentsEnd > start.getEnd().position() ? new LogCursor(segmentsEnd, 0) : start.getEnd();
        boolean hasBacklog = segmentsEnd < scanner.getSealedPosition();
        if (!hasBacklog && through.position() >= end.position()) {
            addTails(scanner, start, segmentsEnd, through.position(), builder);
            end = through;
        }
        // A proposal that waits for a second zone would otherwise leave another root in each interval.
        boolean isRepeated = !start.equals(parent)
                && !builder.hasChanges()
                && end.equals(start.getEnd())
                && start.getBranch() == roots.branchId();
        LedgerTree history = isRepeated ? start : builder.build(end, roots.branchId(), parent);
        ObjectRef lostRoot = history.findLostRoot();
        if (lostRoot != null && history.coversLostRoot(lostRoot)) {
            history = history.toBuilder().clearLostRoot().build(end, roots.branchId(), parent);
        }
        LedgerTree tree = addBackups(history, backups, roots, parent);
        tree.writeNodes(objects.getStore());
        objects.getLocalTree().writeNodes(parent, tree);
        return new Proposal(history, tree, segmentCount, repairCount, storeId);
    }

    /** Returns the last segment of the new tree, or null. */
    private @Nullable TreeEntry addSegments(HistoryScanner scanner, LedgerTree start, TreeBuilder builder) {
        TreeEntry last = start.findLast(EntryKind.SEGMENT);
        LedgerTree ownTree = objects.getTree();
        // A migration or a rolled-back log leaves the replica with archived files that the committed tree lacks.
        for (TreeEntry retained : TreeChanges.listDroppedEntries(ownTree, start)) {
            builder.put(retained);
            last = retained.kind() == EntryKind.SEGMENT ? selectLater(last, retained) : last;
        }
        long maxCount = Math.clamp(MAX_STEP_BYTES / scanner.getSegmentBytes(), 1, MAX_STEP_FILES);
        // The successor of a lost tree omits the segments that its proposer had deleted, and this replica may have
        // those.
        long number = start.findLostRoot() != null
                ? context.segments.getDeletedCount()
                : last == null ? 0 : last.ordinal() + 1;
        for (int count = 0; count < maxCount && number < scanner.getSealedCount(); number++) {
            if (start.findEntry(EntryKind.SEGMENT, number) == null
                    && ownTree.findEntry(EntryKind.SEGMENT, number) == null) {
                TreeEntry entry = context.segments.storeSegment(scanner, number);
                builder.put(entry);
                last = selectLater(last, entry);
                count++;
            }
        }
        return last;
    }

    private static TreeEntry selectLater(@Nullable TreeEntry first, TreeEntry second) {
        return first != null && first.ordinal() > second.ordinal() ? first : second;
    }

    private void addIdFiles(LedgerTree start, List<String> names, TreeBuilder builder) {
        if (idFiles == null) {
            return;
        }
        long byteCount = 0;
        // Only an unconfirmed file is offered again, so no other is left to a later step.
        Set<String> unconfirmedNames = Set.copyOf(idFiles.listUnconfirmedFiles());
        for (String name : names) {
            TreeEntry entry = byteCount < MAX_STEP_BYTES || !unconfirmedNames.contains(name)
                    ? idFiles.storeFileIfAbsent(name, start)
                    : null;
            if (entry != null) {
                builder.put(entry);
                byteCount += entry.objects().getFirst().size();
            }
        }
    }

    /** A small last tail is replaced by a longer one, so that a quiet ledger has few objects. */
    private void addTails(
            HistoryScanner scanner, LedgerTree start, long segmentsEnd, long throughPosition, TreeBuilder builder) {
        long startEnd = Math.max(segmentsEnd, start.getEnd().position());
        long afterPosition = startEnd;
        TreeEntry last = start.findLast(EntryKind.TAIL);
        if (startEnd < throughPosition
                && last != null
                && last.objects().getFirst().size() < Math.min(MAX_MERGED_TAIL_BYTES, maxTailBytes / 2)) {
            builder.remove(last);
            afterPosition = Math.max(segmentsEnd, last.afterPosition());
        }
        var records = new ByteWriter();
        while (afterPosition < throughPosition) {
            long lastPosition = TailObjects.encodeTail(
                    scanner, afterPosition, startEnd, throughPosition, maxTailBytes, records.clear());
            builder.put(TailObjects.storeEncodedTail(
                    objects.getStore(), start.getKeys(), afterPosition, lastPosition, records));
            afterPosition = lastPosition;
        }
    }

    private LedgerTree addBackups(LedgerTree history, List<TreeEntry> backups, LedgerRoots roots, LedgerTree parent) {
        List<TreeEntry> added = backups.stream()
                .filter(entry -> TreeGarbage.isAddable(parent, entry))
                .filter(entry ->
                        entry.objects().stream().allMatch(ref -> Reconciler.isPresent(objects.getStore(), ref)))
                .toList();
        if (added.isEmpty()) {
            return history;
        }
        TreeBuilder builder = history.toBuilder();
        added.forEach(builder::put);
        long recentPositions = RECENT_CHECKPOINT_COUNT * checkpointIntervalPositions;
        long newestPosition = added.stream()
                .filter(entry -> entry.kind() == EntryKind.CHECKPOINT)
                .mapToLong(TreeEntry::ordinal)
                .max()
                .orElse(0);
        history.streamEntries(EntryKind.CHECKPOINT, history.getLastPosition(EntryKind.CHECKPOINT) - recentPositions)
                .takeWhile(entry -> entry.ordinal() <= newestPosition - recentPositions)
                .filter(entry -> entry.ordinal() / checkpointIntervalPositions % OLD_CHECKPOINT_STRIDE != 0)
                .forEach(builder::remove);
        List<TreeEntry> snapshots = Stream.concat(history.streamEntries(EntryKind.SNAPSHOT), added.stream())
                .filter(entry -> entry.kind() == EntryKind.SNAPSHOT)
                .toList();
        removeOldSnapshots(snapshots, roots.restorablePosition(), builder);
        return builder.build(history.getEnd(), roots.branchId(), parent);
    }

    /** A stopped ledger holds the restorable position back, and a restore needs a snapshot before that. */
    private static void removeOldSnapshots(List<TreeEntry> snapshots, long restorablePosition, TreeBuilder builder) {
        var removable = new TreeMap<Long, TreeEntry>();
        snapshots.forEach(entry -> removable.put(entry.ordinal(), entry));
        Long restorable = removable.lowerKey(restorablePosition);
        removable.descendingMap().values().stream()
                .skip(KEPT_SNAPSHOT_COUNT)
                .filter(entry -> restorable == null || entry.ordinal() != restorable)
                .forEach(builder::remove);
    }
}
