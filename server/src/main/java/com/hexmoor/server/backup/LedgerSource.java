package com.hexmoor.server.backup;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.history.ArchivedRecords;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.proto.LedgerRoot;
import com.hexmoor.server.objects.proto.Manifest;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.ProposedRoots;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One ledger of a {@link Backup}.
 *
 * @param tree the tree in the manifest
 * @param committedPosition tree has every record through this position, which can be after its end
 * @param proposals the descendants of tree that reach further, the furthest first; only their records are used
 */
record LedgerSource(
        int ledger, LedgerTree tree, long committedPosition, List<LedgerTree> proposals, ObjectReader reader) {
    private static final int SCAN_PIECE_BYTES = 1 << 20;

    @FunctionalInterface
    interface PieceConsumer {
        /** records has all of the ledger's records in (afterPosition, lastPosition], with id results and marks. */
        void acceptPiece(long afterPosition, long lastPosition, byte[] records);
    }

    /** If the manifest's root is lost, it takes that of an earlier manifest, and passes a description to onDamage. */
    static LedgerSource load(Backup backup, int ledger, String code, Consumer<String> onDamage) {
        var reader = new ObjectReader(backup.stores());

        Archive store = backup.stores().getFirst();
        for (Manifest manifest = backup.manifest(); ; ) {
            LedgerRoot root = Manifests.getLedgerRoot(manifest, ledger);
            try {
                LedgerTree tree = root.hasRoot() ? loadWholeTree(root, reader) : LedgerTree.createEmpty(code);

                List<LedgerTree> proposals =
                        ProposedRoots.findDescendants(
                                        store, tree, backup.manifest().getBranchId())
                                .stream()
                                .filter(proposal -> getEndPosition(proposal) > root.getCompletePosition())
                                .sorted(Comparator.<LedgerTree>comparingLong(LedgerSource::getEndPosition)
                                        .reversed())
                                .toList();
                return new LedgerSource(ledger, tree, root.getCompletePosition(), proposals, reader);
            } catch (ArchiveException | CorruptDataException failure) {
                ArchiveException.rethrowIfUnavailable(failure);
                if (manifest.getNumber() == backup.manifest().getNumber()) {
                    onDamage.accept("the tree of ledger " + code + " is unreadable: " + failure.getMessage());
                }
                Manifest parent = ManifestStore.readManifest(store, manifest.getNumber() - 1);
                if (parent == null || !Manifests.computeHash(parent).bytes().equals(manifest.getParentHash())) {
                    return ofTree(ledger, LedgerTree.createEmpty(code), reader);
                }

                manifest = parent;
            }
        }
    }

    /** Returns a tree whose nodes are all in memory. */
    static LedgerTree loadWholeTree(LedgerRoot root, ObjectReader reader) {
        var nodesByRef = new ConcurrentHashMap<ObjectRef, byte[]>();
        LedgerTree tree = LedgerTree.load(
                ObjectRef.fromProto(root.getRoot()),
                ref -> nodesByRef.computeIfAbsent(ref, _ -> LedgerTree.readStoredNode(reader, ref)));
        tree.streamNodes().forEach(tree::readNode);
        return tree;
    }

    static LedgerSource ofTree(int ledger, LedgerTree tree, ObjectReader reader) {
        return new LedgerSource(ledger, tree, getEndPosition(tree), List.of(), reader);
    }

    String getCode() {
        return tree.getLedgerCode();
    }

    boolean hasHistory() {
        return tree.hasRoot() || !proposals.isEmpty();
    }

    long getReachablePosition() {
        return proposals.isEmpty() ? committedPosition : getEndPosition(proposals.getFirst());
    }

    /** Returns whether the ledger's first record, which is its creation, is at or before position. */
    boolean existsAt(long position) {
        if (tree.streamEntries(EntryKind.SEGMENT).limit(1).anyMatch(segment -> segment.lastPosition() <= position)) {
            return true;
        }
        var hasRecord = new AtomicBoolean();
        visitRecords(0, position, _ -> hasRecord.setPlain(true));
        return hasRecord.getPlain();
    }

    /** Visits the records and id results in (afterPosition, throughPosition]. Throws LostHistoryException. */
    void visitRecords(long afterPosition, long throughPosition, Consumer<HistoryRecord> visitor) {
        var record = new HistoryRecord();
        readPieces(afterPosition, throughPosition, SCAN_PIECE_BYTES, (_, _, records) -> {
            for (int offset = 0; offset < records.length; ) {
                offset = record.parse(records, offset);
                if (!record.isMark() || record.isIdResult()) {
                    visitor.accept(record);
                }
            }
        });
    }

    /** Reads (afterPosition, throughPosition] in consecutive pieces of about pieceBytes. Throws LostHistoryException. */
    void readPieces(long afterPosition, long throughPosition, int pieceBytes, PieceConsumer consumer) {
        var readersByTree = new HashMap<LedgerTree, ArchivedRecords>();
        var records = new ByteWriter();
        for (long position = afterPosition; position < throughPosition; ) {
            long reachedPosition = readPiece(readersByTree, position, throughPosition, pieceBytes, records.clear());
            consumer.acceptPiece(position, reachedPosition, records.toByteArray());
            position = reachedPosition;
        }
    }

    private long readPiece(
            Map<LedgerTree, ArchivedRecords> readersByTree,
            long afterPosition,
            long throughPosition,
            int maxBytes,
            ByteWriter out) {
        if (afterPosition >= getEndPosition(tree) && afterPosition < committedPosition) {
            return Math.min(committedPosition, throughPosition);
        }
        RuntimeException firstFailure = null;
        for (LedgerTree candidate :
                Stream.concat(Stream.of(tree), proposals.stream()).toList()) {
            long endPosition = Math.min(getEndPosition(candidate), throughPosition);
            try {
                if (endPosition > afterPosition) {
                    return readersByTree
                            .computeIfAbsent(candidate, _ -> new ArchivedRecords(candidate, reader))
                            .readRecords(afterPosition, new LogCursor(endPosition, 0), maxBytes, out.clear());
                }
            } catch (ArchiveException | CorruptDataException failure) {
                ArchiveException.rethrowIfUnavailable(failure);
                firstFailure = Objects.requireNonNullElse(firstFailure, failure);
            }
        }
        throw new LostHistoryException(
                this,
                afterPosition,
                Objects.requireNonNull(firstFailure, "throughPosition is after the reachable position"));
    }

    private static long getEndPosition(LedgerTree tree) {
        return tree.getEnd().position();
    }
}
