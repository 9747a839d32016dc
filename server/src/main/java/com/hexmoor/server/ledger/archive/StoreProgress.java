package com.hexmoor.server.ledger.archive;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.objects.tree.TreeKey;
import com.hexmoor.server.runtime.Archive;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * How much of its tree one replica has found in a store. It is kept in that store, so an emptied store or an older copy of one
 * states what the replica must check again. It only selects objects to check: no read or deletion relies on it.
 *
 * @param generation the nodes of earlier generations were present
 * @param nextKeys for each kind, the key before which all entries were present. The kinds that a restore needs first come first.
 */
record StoreProgress(long generation, List<TreeKey> nextKeys) {
    private static final List<EntryKind> KINDS =
            List.of(EntryKind.TAIL, EntryKind.SNAPSHOT, EntryKind.SEGMENT, EntryKind.ID_FILE, EntryKind.CHECKPOINT);

    static final StoreProgress NONE = create(0, _ -> 0);

    /** Returns the progress after a check of all of tree. It blocks. */
    static StoreProgress coverTree(LedgerTree tree) {
        return create(tree.getGeneration() + 1, kind -> {
            TreeEntry last = tree.findLast(kind);
            return last == null ? 0 : last.ordinal() + 1;
        });
    }

    /** Returns {@link #NONE} if the object is missing, damaged or was written under another key. It blocks. */
    static StoreProgress readObject(Archive store, String key) {
        ByteReader in = ChecksummedObjects.read(store, key);
        try {
            return in == null || !in.readString().equals(key) ? NONE : create(in.readVarint(), _ -> in.readVarint());
        } catch (MalformedDataException otherObject) {
            return NONE;
        }
    }

    /** It blocks. */
    void writeObject(Archive store, String key) {
        ByteWriter out = new ByteWriter().writeString(key).writeVarint(generation);
        nextKeys.forEach(next -> out.writeVarint(next.ordinal()));
        ChecksummedObjects.write(store, key, out);
    }

    private static StoreProgress create(long generation, ToLongFunction<EntryKind> getOrdinal) {
        return new StoreProgress(
                generation,
                KINDS.stream()
                        .map(kind -> new TreeKey(kind, getOrdinal.applyAsLong(kind), ""))
                        .toList());
    }
}
