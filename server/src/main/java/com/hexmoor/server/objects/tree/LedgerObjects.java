package com.hexmoor.server.objects.tree;

import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.ObjectSource;
import com.hexmoor.server.objects.Reconciler;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * One replica's access to its ledger's archived objects, which it finds only through its current tree. That is the last committed
 * tree that it has adopted, with any segments and id files of an earlier one or of a migration that the committed one lacks.
 */
public final class LedgerObjects {
    private final Archive store;
    private final LocalTree localTree;
    private final ObjectReader reader;

    private volatile LedgerTree tree;
    private volatile List<Archive> fallbackStores = List.of();
    private volatile BooleanSupplier allowsWrites = () -> false;
    private volatile BooleanSupplier allowsLocalDeletion = () -> false;

    /** Reads only the local disk. */
    public LedgerObjects(Archive store, String ledgerCode, LocalTree localTree) {
        this.store = store;
        this.localTree = localTree;
        reader = new ObjectReader(
                () -> Stream.concat(Stream.of(store), fallbackStores.stream()).toList());
        ObjectRef root = localTree.readRoot();
        tree = root != null
                        && root.key().startsWith(new ObjectKeys(ledgerCode).getDirectory(ObjectKeys.ROOTS))
                        && localTree.findNode(root) != null
                ? loadTree(root)
                : LedgerTree.createEmpty(ledgerCode);
    }

    public Archive getStore() {
        return store;
    }

    public ObjectKeys getKeys() {
        return tree.getKeys();
    }

    public LocalTree getLocalTree() {
        return localTree;
    }

    public ObjectReader getReader() {
        return reader;
    }

    public LedgerTree getTree() {
        return tree;
    }

    /** Sets the stores that are read if the current one has no intact copy. */
    public void setFallbackStores(List<Archive> stores) {
        fallbackStores = List.copyOf(stores);
    }

    /** Sets the blocking test of whether two zones have read the store, so that it may hold an only copy. */
    public void setDeletionCheck(BooleanSupplier check) {
        allowsLocalDeletion = check;
    }

    /** Sets the blocking test of whether the store has the committed manifest. */
    public void setWriteCheck(BooleanSupplier check) {
        allowsWrites = check;
    }

    /** Returns whether this log may write to the store. It blocks, and is false until a leader has named the manifest. */
    public boolean isStoreWritable() {
        return allowsWrites.getAsBoolean();
    }

    /** Returns a tree that prefers the local copies of its nodes. */
    public LedgerTree loadTree(ObjectRef root) {
        return LedgerTree.load(
                root, ref -> Objects.requireNonNullElseGet(localTree.findNode(ref), () -> reader.readAll(ref)));
    }

    /** Durably replaces the current tree. Calls must not overlap. */
    public void replaceTree(LedgerTree next) {
        localTree.writeNodes(tree, next);
        localTree.writeRoot(next.getRoot());
        tree = loadTree(next.getRoot());
    }

    /** Returns an entry that the replica knows to be archived. It is unavailable until a rebuilt replica has learned a root. */
    public TreeEntry getEntry(TreeKey key) {
        TreeEntry entry = tree.findEntry(key);
        if (entry == null) {
            throw createRefusal("the replica has learned no committed root with entry=" + key);
        }
        return entry;
    }

    /**
     * Reads an object back before the deletion of its local file, from which it repairs the object. Returns false if neither is
     * intact, and throws ArchiveException if the store must not hold an only copy.
     */
    public boolean verifyOnlyCopy(ObjectRef ref, DiskFile localFile) {
        return !isLost(ref, List.of(ObjectSource.ofFile(localFile)));
    }

    /** Reads a whole object, and returns whether no store has an intact copy. It throws like {@link #verifyOnlyCopy}. */
    public boolean isLost(ObjectRef ref) {
        return isLost(ref, fallbackStores.stream().map(ObjectSource::ofStore).toList());
    }

    private boolean isLost(ObjectRef ref, List<ObjectSource> sources) {
        requireVerifiedStore();
        Reconciler.Result result = new Reconciler(store, sources).reconcileObject(ref);
        // The store is verified again, because a mount can have replaced the store meanwhile.
        requireVerifiedStore();
        return result == Reconciler.Result.LOST;
    }

    private void requireVerifiedStore() {
        if (!allowsLocalDeletion.getAsBoolean()) {
            throw createRefusal("no local file is deleted until the store is permanent, and two zones have read it");
        }
    }

    private ArchiveException createRefusal(String cause) {
        return new ArchiveException(
                ArchiveException.Kind.UNAVAILABLE,
                getKeys().getDirectory(ObjectKeys.ROOTS),
                new IllegalStateException(cause));
    }
}
