package com.hexmoor.server.backup;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.ledger.history.ArchivedRecords;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.ProposedRoots;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.schema.LedgerRoot;
import com.hexmoor.server.schema.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * One ledger of a {@link Backup}.
 *
 * @param tree the tree in the manifest
 * @param committedPosition tree has every record through this position, which can be after its end
 * @param proposals the descendants of tree that reach further, the furthest first; only their records are used
 * @param hiddenEnds the positions that proposals would reach if no object were lost
 */
record LedgerSource(
        int ledger,
        LedgerTree tree,
        long committedPosition,
        List<Proposal> proposals,
        List<HiddenEnd> hiddenEnds,
        ObjectReader reader) {
    private static final int SCAN_PIECE_BYTES = 1 << 20;

    /** A tree that may be one copy's computation, and the last cursor through which it has every record. */
    record Proposal(LedgerTree tree, LogCursor end) {}

    /** cause names the lost object. */
    record HiddenEnd(String cause, long position) {}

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
                if (manifest.getNumber() < Manifests.FIRST_NUMBER) {
                    // No log has committed the tree of a migrated archive. It has a root even without a record.
                    return getEndPosition(tree) == 0
                            ? ofTree(ledger, LedgerTree.createEmpty(code), reader)
                            : new LedgerSource(
                                    ledger, tree, 0, List.of(new Proposal(tree, tree.getEnd())), List.of(), reader);
                }
                var hiddenEnds = new ArrayList<HiddenEnd>();
                ObjLongConsumer<String> onLoss = (cause, position) -> hiddenEnds.add(new HiddenEnd(cause, position));
                List<Proposal> proposals =
                        ProposedRoots.findDescendants(store, tree, backup.readBranchIds(), onLoss).stream()
                                .map(proposed -> new Proposal(
                                        proposed,
                                        findLastMark(proposed, reader, onLoss)
                                                .filter(mark -> mark.checksum() != 0)
                                                .orElse(LogCursor.START)))
                                .filter(proposal -> proposal.end.position() > root.getCompletePosition())
                                .sorted(Comparator.comparingLong(proposal -> -proposal.end.position()))
                                .toList();
                return new LedgerSource(ledger, tree, root.getCompletePosition(), proposals, hiddenEnds, reader);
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
        return new LedgerSource(ledger, tree, getEndPosition(tree), List.of(), List.of(), reader);
    }

    String getCode() {
        return tree.getLedgerCode();
    }

    boolean hasHistory() {
        return tree.hasRoot() || !proposals.isEmpty();
    }

    long getReachablePosition() {
        return proposals.isEmpty()
                ? committedPosition
                : proposals.getFirst().end.position();
    }

    /** Describes the lost objects without which this ledger cannot pass position. */
    Stream<String> streamLossesAfter(long position) {
        return hasHistory() && getReachablePosition() > position
                ? Stream.empty()
                : hiddenEnds.stream()
                        .filter(end -> end.position > position)
                        .map(end -> "%s, which hides the history of ledger %s through position %d"
                                .formatted(end.cause, getCode(), end.position));
    }

    /** Returns the last cursor of tree. A migration and a restore leave none, and the input hash starts after their records. */
    LogCursor findCommittedMark(long restoredPosition) {
        LogCursor mark =
                findLastMark(tree, reader, (_, _) -> {}).orElseGet(() -> new LogCursor(getEndPosition(tree), 0));
        return mark.position() > restoredPosition ? mark : new LogCursor(restoredPosition, 0);
    }

    /** Returns the nearest end of a proposal at or after position, which must be reachable and not committed. */
    LogCursor findProposedMark(long position) {
        return proposals.reversed().stream()
                .map(Proposal::end)
                .filter(end -> end.position() >= position)
                .findFirst()
                .orElseThrow();
    }

    /** Returns whether a cursor shows that the log had only the revocations of tokens through position. */
    boolean excludesRevocation(TokenTable tokens, long position) {
        return proposals.stream()
                .map(Proposal::end)
                .anyMatch(end -> end.position() >= position
                        && end.checksum() != 0
                        && end.hasRevocationCount(tokens.getRevocationCount()));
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
        readPieces(afterPosition, throughPosition, SCAN_PIECE_BYTES, (_, _, records) -> visitPiece(records, visitor));
    }

    /** Visits the records and id results of a piece from {@link #readPieces}. */
    static void visitPiece(byte[] records, Consumer<HistoryRecord> visitor) {
        var record = new HistoryRecord();
        for (int offset = 0; offset < records.length; ) {
            offset = record.parse(records, offset);
            if (!record.isMark() || record.isIdResult()) {
                visitor.accept(record);
            }
        }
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
        for (LedgerTree candidate : Stream.concat(
                        Stream.of(tree), proposals.stream().map(Proposal::tree))
                .toList()) {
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

    private static Optional<LogCursor> findLastMark(
            LedgerTree tree, ObjectReader reader, ObjLongConsumer<String> onLoss) {
        try {
            return Optional.ofNullable(new ArchivedRecords(tree, reader).searchLastMark(onLoss));
        } catch (ArchiveException | CorruptDataException lostNode) {
            ArchiveException.rethrowIfUnavailable(lostNode);
            onLoss.accept(String.valueOf(lostNode.getMessage()), getEndPosition(tree));
            return Optional.empty();
        }
    }

    private static long getEndPosition(LedgerTree tree) {
        return tree.getEnd().position();
    }
}
