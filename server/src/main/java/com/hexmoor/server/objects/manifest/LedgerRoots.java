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
 * @param unpublishedParentHash the hash of the previous manifest, or null unless the store may still lack the committed one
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
        @Nullable Sha256 unpublishedParentHash,
        List<String> restoreSourceUrls) {
    /** Returns the id of store. Blocks, and throws ArchiveException unless store has the committed manifest or awaits it, and so may be written. */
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
        if (isHead(store, manifestNumber, manifestHash)) {
            return StoreId.read(store);
        }
        // The proposals are the only backup while the sequencers cannot publish.
        boolean awaitsManifest =
                unpublishedParentHash != null && isHead(store, manifestNumber - 1, unpublishedParentHash);
        long id = awaitsManifest ? StoreId.read(store) : StoreId.NONE;
        return storeId == StoreId.NONE || id == storeId ? id : StoreId.NONE;
    }

    /** Lets a restore find the roots that are proposed in this branch. It blocks, and must follow {@link #verifyStore}. */
    public void recordBranch(Archive store) {
        if (!ManifestStore.hasBranch(store, manifestNumber, branchId)) {
            LaterBranches.recordBranch(store, manifestNumber - (isPublished(store) ? 0 : 1), branchId);
        }
    }

    /** Returns whether store may hold the only copy of an object in root's tree. Blocks, and throws like {@link #verifyStore}. */
    public boolean allowsLocalDeletion(Archive store) {
        return verifyStore(store) == storeId
                && isPublished(store)
                && store.getStoreState() == Archive.StoreState.PERMANENT;
    }

    /** store must have passed {@link #verifyStore}. */
    private boolean isPublished(Archive store) {
        return unpublishedParentHash == null || ManifestStore.hasHash(store, manifestNumber, manifestHash);
    }

    /**
     * Returns whether number has hash, and no other log has continued it. The leader may have published the next manifest since its
     * announcement. A fence has the last manifest's branch, which can precede branchId.
     */
    private boolean isHead(Archive store, long number, Sha256 hash) {
        return ManifestStore.hasHash(store, number, hash)
                && (!ManifestStore.hasManifest(store, number + 1)
                        || ManifestStore.hasBranch(store, number + 1, branchId)
                        || ManifestStore.hasFenceAfter(store, number + 1, hash));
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
