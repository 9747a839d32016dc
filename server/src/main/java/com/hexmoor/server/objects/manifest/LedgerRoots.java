package com.hexmoor.server.objects.manifest;

import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the leader has said about one ledger's tree.
 *
 * @param root the root in the committed manifest, or null if that has none
 * @param storeId the store in which two zones have read what root adds, or {@link StoreId#NONE}
 * @param candidates the latest proposal of each replica whose parent is root
 * @param branchId the current branch of the log
 * @param restorablePosition see {@link Manifests#getRestorablePosition}
 * @param restoreSourceUrls see {@link RestoreOrigins#listSourceUrls}
 */
public record LedgerRoots(
        @Nullable ObjectRef root,
        long storeId,
        List<RootReport> candidates,
        long branchId,
        long restorablePosition,
        long manifestNumber,
        Sha256 manifestHash,
        List<String> restoreSourceUrls) {
    /** Returns the id of store. Blocks, and throws ArchiveException unless store has the committed manifest, and so may be written. */
    public long verifyStore(Archive store) {
        long id = findStoreId(store);
        if (id == StoreId.NONE) {
            throw new ArchiveException(
                    ArchiveException.Kind.UNAVAILABLE,
                    ManifestStore.formatKey(manifestNumber),
                    new IllegalStateException(
                            "the store lacks this committed manifest, or another log has continued it: the nodes' archive_url values name"
                                    + " different stores, or the sequencers do not publish"));
        }
        return id;
    }

    /** Like {@link #verifyStore}, but returns {@link StoreId#NONE} if store answers without the committed manifest. */
    public long findStoreId(Archive store) {
        return ManifestStore.hasHash(store, manifestNumber, manifestHash) && !hasForeignSuccessor(store)
                ? StoreId.read(store)
                : StoreId.NONE;
    }

    /** Returns whether store may hold the only copy of an object in root's tree. Blocks, and throws like {@link #verifyStore}. */
    public boolean allowsLocalDeletion(Archive store) {
        return verifyStore(store) == storeId && store.getStoreState() == Archive.StoreState.PERMANENT;
    }

    /** The leader may have published the next manifest since its announcement. A fence has the last manifest's branch, which can precede branchId. */
    private boolean hasForeignSuccessor(Archive store) {
        return ManifestStore.hasManifest(store, manifestNumber + 1)
                && !ManifestStore.hasBranch(store, manifestNumber + 1, branchId)
                && !ManifestStore.hasFenceAfter(store, manifestNumber + 1, manifestHash);
    }

    /** Returns whether a restore has yet to copy the objects that the cluster has inherited. */
    public boolean isRestorePending() {
        return !restoreSourceUrls.isEmpty();
    }

    /** Returns whether report proposes a successor of root. */
    public boolean isParentOf(RootReport report) {
        return Objects.equals(report.parent(), root == null ? null : root.hash());
    }
}
