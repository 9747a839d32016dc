package com.hexmoor.server.objects.tree;

import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.objects.ObjectReader;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the roots that replicas have proposed after a published one. Only a restore uses it, because it lists the store. */
public final class ProposedRoots {
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}-[0-9a-f]{64}");

    private ProposedRoots() {}

    /**
     * Returns the intact roots of branch from which a chain of parent hashes leads to tree, by generation and then by end
     * position. A root with a child was committed; any other may be the computation of one replica.
     */
    public static List<LedgerTree> findDescendants(Archive store, LedgerTree tree, long branch) {
        String directory = new ObjectKeys(tree.getLedgerCode()).getDirectory(ObjectKeys.ROOTS);
        var storeReader = new ObjectReader(List.of(store));
        LedgerTree.NodeReader reader = tree.hasRoot() ? tree::readNode : storeReader::readAll;
        var ancestors = new HashSet<@Nullable Sha256>();
        ancestors.add(tree.findRootHash());
        var descendants = new ArrayList<LedgerTree>();
        for (String name : store.listConfirmed(directory)) {
            ObjectRef root = NAME.matcher(name).matches() ? findRef(store, directory + name) : null;
            LedgerTree candidate = root == null ? null : LedgerTree.load(root, reader);
            if (candidate != null
                    && candidate.getBranch() == branch
                    && candidate.getLedgerCode().equals(tree.getLedgerCode())
                    && ancestors.contains(candidate.getParent())) {
                ancestors.add(candidate.findRootHash());
                descendants.add(candidate);
            }
        }
        return descendants;
    }

    /** Returns null if the object is missing, or does not have the hash in its key. */
    private static @Nullable ObjectRef findRef(Archive store, String key) {
        try {
            return ChecksummedObjects.retryIfDamaged(() -> {
                ObjectRef ref = ObjectRef.compute(key, store.readAll(key));
                if (!key.endsWith(ref.hash().toString())) {
                    throw new CorruptDataException("archive object " + key + " is damaged");
                }
                return ref;
            });
        } catch (ArchiveException | CorruptDataException failure) {
            ArchiveException.rethrowIfUnavailable(failure);
            return null;
        }
    }
}
