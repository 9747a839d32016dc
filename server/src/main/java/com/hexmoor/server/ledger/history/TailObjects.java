package com.hexmoor.server.ledger.history;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.objects.ByteArrayFile;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.ObjectKeys;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.DiskFile;
import java.util.List;

/**
 * A tail is an object with the decided records of a range of positions, in the format of {@link History#fetchAfter} with id
 * results. It has no marks, so it is equal on every replica.
 */
public final class TailObjects {
    /** Covers the tails that replicas upload, and bounds what the size in an unverified entry allocates. */
    private static final int MAX_INITIAL_BYTES = 2 << 20;

    private TailObjects() {}

    /** Stores records, which are all of the ledger's in (afterPosition, lastPosition], without their marks. It blocks. */
    public static TreeEntry storeTail(
            Archive store, String ledgerCode, long afterPosition, long lastPosition, byte[] records) {
        var content = new ByteWriter(records.length);
        copyRecords(records, afterPosition, lastPosition, content);
        return storeEncodedTail(store, new ObjectKeys(ledgerCode), afterPosition, lastPosition, content);
    }

    /** Like {@link #storeTail} for the output of {@link #encodeTail}. */
    public static TreeEntry storeEncodedTail(
            Archive store, ObjectKeys keys, long afterPosition, long lastPosition, ByteWriter content) {
        ObjectRef ref = Reconciler.storeObject(
                store,
                hash -> keys.formatTailKey(afterPosition, lastPosition, hash),
                new ByteArrayFile(content.getArray(), content.getLength()));
        return new TreeEntry(
                EntryKind.TAIL, lastPosition, "", afterPosition, lastPosition, 0, ByteString.EMPTY, List.of(ref));
    }

    /**
     * Appends the tail that follows afterPosition to out, and returns the position that it reaches. That is throughPosition, or that
     * of the first record after minPosition with which out has maxBytes. The records must be decided.
     */
    public static long encodeTail(
            HistoryScanner scanner,
            long afterPosition,
            long minPosition,
            long throughPosition,
            int maxBytes,
            ByteWriter out) {
        HistoryRecord record = scanner.record;
        for (boolean hasRecord = scanner.seekPosition(afterPosition + 1);
                hasRecord && record.position <= throughPosition;
                hasRecord = scanner.next()) {
            record.encodeWithIdResult(out);
            if (out.getLength() >= maxBytes && record.position > minPosition) {
                return record.position;
            }
        }
        return throughPosition;
    }

    /** Returns this replica's content for the range of tail, which must be decided. */
    public static DiskFile encodeTail(HistoryScanner scanner, TreeEntry tail) {
        var out = new ByteWriter((int) Math.min(tail.objects().getFirst().size(), MAX_INITIAL_BYTES));
        encodeTail(scanner, tail.afterPosition(), 0, tail.lastPosition(), Integer.MAX_VALUE, out);
        return new ByteArrayFile(out.getArray(), out.getLength());
    }

    /** Appends those records and id results that are in (afterPosition, throughPosition]. */
    public static void copyRecords(byte[] records, long afterPosition, long throughPosition, ByteWriter out) {
        var record = new HistoryRecord();
        for (int offset = 0; offset < records.length; ) {
            offset = record.parse(records, offset);
            if ((!record.isMark() || record.isIdResult())
                    && record.position > afterPosition
                    && record.position <= throughPosition) {
                record.encode(out);
            }
        }
    }
}
