package com.hexmoor.server.ledger.checkpoint;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.ObjectKeys;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.math.BigInteger;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.collections.MutableLong;

/**
 * One ledger's accounts in the archive, exactly as they were after the positions at which every ledger takes such a
 * checkpoint. Any of them may be absent. Methods block, and throw ArchiveException.
 */
public final class CommonCheckpoints {
    private final Supplier<LedgerTree> currentTree;
    private final ObjectReader reader;
    /** The checkpoint that was read last, if that succeeded. */
    private volatile long intactPosition;

    public CommonCheckpoints(Supplier<LedgerTree> currentTree, ObjectReader reader) {
        this.currentTree = currentTree;
        this.reader = reader;
    }

    /** Returns the distance between common checkpoints, a power of two. */
    public static long getIntervalPositions(Settings settings) {
        return Long.highestOneBit(settings.get(SettingKeys.COMMON_CHECKPOINT_POSITIONS));
    }

    /**
     * Returns the distance between the common checkpoints of a ledger with accountCount accounts. It is a multiple of intervalPositions
     * that bounds the accounts written for each position, as the default interval does for a small ledger.
     */
    public static long scaleInterval(long intervalPositions, long accountCount) {
        long accountsPerInterval = Math.max(intervalPositions, SettingKeys.COMMON_CHECKPOINT_POSITIONS.defaultValue());
        return intervalPositions * Math.max(1, Long.highestOneBit(accountCount / accountsPerInterval));
    }

    /** Returns the metadata of a checkpoint's entry, which is equal on all replicas although their files list the accounts in different orders. */
    public static ByteString encodeMetadata(long accountHash, BigInteger issued) {
        return ByteString.copyFrom(new ByteWriter()
                .writeLong(accountHash)
                .writeSizedBytes(issued.toByteArray())
                .toByteArray());
    }

    /** Stores the first file of a {@link CheckpointStore}, and returns its entry. */
    public static TreeEntry storeCheckpoint(
            Archive store, ObjectKeys keys, long position, ByteString metadata, DiskFile file) {
        ObjectRef ref = Reconciler.storeObject(store, hash -> keys.formatCheckpointKey(position, hash), file);
        return createEntry(position, metadata, ref);
    }

    public static TreeEntry createEntry(long position, ByteString metadata, ObjectRef ref) {
        return new TreeEntry(EntryKind.CHECKPOINT, position, "", 0, position, 0, metadata, List.of(ref));
    }

    /** Visits the accounts of file, and returns the sum of their opening balances. Throws CorruptDataException unless they match metadata. */
    public static BigInteger readFile(DiskFile file, String key, ByteString metadata, AccountVisitor visitor) {
        var accountHash = new MutableLong();
        CheckpointStore.readFile(file, key, 1, account -> {
            accountHash.value += AccountTable.hashValues(account);
            visitor.visitAccount(account);
        });
        var in = new ByteReader(metadata.toByteArray());
        if (accountHash.value != in.readLong()) {
            throw new CorruptDataException("the accounts do not have the hash on which two zones agreed");
        }
        return new BigInteger(in.readSizedBytes());
    }

    /** Returns the position of the last checkpoint at or before position, or 0 if there is none. */
    public long findAtOrBefore(long position) {
        TreeEntry entry = currentTree.get().findFloor(EntryKind.CHECKPOINT, position);
        return entry == null ? 0 : entry.ordinal();
    }

    /** Like {@link #findAtOrBefore}, but skips each checkpoint whose object is missing or damaged, and passes its key to onDamage. */
    public long findIntactAtOrBefore(long position, Consumer<String> onDamage) {
        LedgerTree tree = currentTree.get();
        TreeEntry entry = tree.findFloor(EntryKind.CHECKPOINT, position);
        while (entry != null && entry.ordinal() != intactPosition) {
            try {
                readAccounts(entry, _ -> {});
                break;
            } catch (ArchiveException failure) {
                ArchiveException.rethrowIfUnavailable(failure);
                onDamage.accept(entry.objects().getFirst().key());
                entry = tree.findFloor(EntryKind.CHECKPOINT, entry.ordinal() - 1);
            }
        }
        return entry == null ? 0 : entry.ordinal();
    }

    /**
     * Visits every account of the checkpoint at position, in no order, and returns the sum of their opening balances.
     * If it throws, the visits so far are void. A damaged object counts as missing, because it says nothing about the caller's own files.
     */
    public BigInteger readAccounts(long position, AccountVisitor visitor) {
        if (position == 0) {
            return BigInteger.ZERO;
        }
        TreeEntry entry = currentTree.get().findEntry(EntryKind.CHECKPOINT, position);
        if (entry == null) {
            throw new ArchiveException(ArchiveException.Kind.MISSING, "checkpoint at position=" + position, null);
        }
        return readAccounts(entry, visitor);
    }

    private BigInteger readAccounts(TreeEntry entry, AccountVisitor visitor) {
        intactPosition = 0;
        ObjectRef ref = entry.objects().getFirst();
        try (DiskFile file = reader.open(ref)) {
            BigInteger issued = readFile(file, ref.key(), entry.metadata(), visitor);
            intactPosition = entry.ordinal();
            return issued;
        } catch (CorruptDataException cause) {
            throw new ArchiveException(ArchiveException.Kind.MISSING, ref.key(), cause);
        }
    }
}
