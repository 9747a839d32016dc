package com.hexmoor.migration;

import com.google.protobuf.ByteString;
import com.hexmoor.migration.legacy.ArchivedSegments;
import com.hexmoor.migration.legacy.Blocks;
import com.hexmoor.migration.legacy.LegacySegment;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.LocalTree;
import com.hexmoor.server.objects.tree.ObjectKeys;
import com.hexmoor.server.objects.tree.TreeBuilder;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.schema.ObjectRefProto;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The tree entries of a replica's shared segments. The earlier release may delete a segment long after its replay, so each entry
 * waits in a file with slots of a fixed size until then.
 */
final class SegmentEntries {
    private static final int SLOT_BYTES = 512;

    private final Disk disk;
    private final String code;
    private final String path;

    SegmentEntries(Disk disk, String code) {
        this.disk = disk;
        this.code = code;
        path = FileOwner.ofLedger(code).root() + "/migration-segments";
    }

    /** Returns an entry with the key that segment has in an old archive. */
    static TreeEntry createEntry(String ledgerCode, LegacySegment segment) {
        return createEntry(
                segment.number(),
                segment.readFooter(),
                List.of(ObjectRef.compute(ArchivedSegments.formatKey(ledgerCode, segment.number()), segment.file())));
    }

    /** Durably stores the entry of segment. The first statement that needs the summary builds and uploads it. */
    void addSegment(LegacySegment segment, DiskFile summary) {
        TreeEntry entry = createEntry(code, segment);
        var out = new ByteWriter();
        int offset = ChecksummedBlock.begin(out);
        out.writeVarint(entry.afterPosition()).writeVarint(entry.lastPosition()).writeVarint(entry.timeMillis());
        out.writeSizedBytes(entry.objects().getFirst().toProto().toByteArray());
        ObjectRef summaryRef = ObjectRef.compute(
                hash -> new ObjectKeys(code).formatSegmentKey(segment.number(), hash, ".summary"), summary);
        out.writeSizedBytes(summaryRef.toProto().toByteArray());
        ChecksummedBlock.seal(out, offset, segment.number() * SLOT_BYTES);
        try (DiskFile file = disk.open(path)) {
            file.write(segment.number() * SLOT_BYTES, out.getArray(), 0, out.getLength());
            file.sync();
        }
        disk.syncDirectory(FileOwner.ofLedger(code).root());
    }

    /** Extends the tree in historyDirectory to the first segmentCount segments, and adds checkpoints. The upgraded replicas commit its entries. */
    void extendTree(String historyDirectory, long segmentCount, List<TreeEntry> checkpoints) {
        var local = new LocalTree(disk, historyDirectory);
        ObjectRef root = local.readRoot();
        LedgerTree empty = LedgerTree.createEmpty(code);
        LedgerTree current = root == null ? empty : LedgerTree.load(root, ref -> readNode(local, ref));
        if (current.getSegmentCount() >= segmentCount && checkpoints.isEmpty()) {
            return;
        }
        try (DiskFile file = disk.open(path)) {
            TreeBuilder builder = current.toBuilder();
            LongStream.range(current.getSegmentCount(), segmentCount)
                    .forEach(number -> builder.put(readEntry(file, number)));
            checkpoints.forEach(builder::put);
            LogCursor end = segmentCount > current.getSegmentCount()
                    ? new LogCursor(readEntry(file, segmentCount - 1).lastPosition(), 0)
                    : current.getEnd();
            LedgerTree extended = builder.build(end, 0, empty);
            local.writeNodes(current, extended);
            local.writeRoot(extended.getRoot());
        }
    }

    void deleteFile() {
        disk.delete(path);
    }

    private TreeEntry readEntry(DiskFile file, long number) {
        ByteReader in = Blocks.readPayload(file, path, number * SLOT_BYTES);
        var footer = new LegacySegment.Footer(in.readVarint(), in.readVarint(), in.readVarint());
        return createEntry(number, footer, List.of(decodeRef(in), decodeRef(in)));
    }

    private static ObjectRef decodeRef(ByteReader in) {
        return ObjectRef.fromProto(SchemaMessages.parseBody(ObjectRefProto.parser(), in.readSection()));
    }

    private static TreeEntry createEntry(long number, LegacySegment.Footer footer, List<ObjectRef> objects) {
        return new TreeEntry(
                EntryKind.SEGMENT,
                number,
                "",
                footer.afterPosition(),
                footer.lastPosition(),
                footer.lastTimeMillis(),
                ByteString.EMPTY,
                objects);
    }

    private static byte[] readNode(LocalTree local, ObjectRef ref) {
        byte[] node = local.findNode(ref);
        if (node == null) {
            throw new ReplayMismatchException("the file of the tree node " + ref.key() + " is missing or damaged");
        }
        return node;
    }
}
