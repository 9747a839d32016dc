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
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the roots that replicas have proposed after a published one. Only a restore uses it, because it lists the store. */
public final class ProposedRoots {
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}-[0-9a-f]{64}");

    private ProposedRoots() {}

    /**
     * Returns the intact roots of branchIds from which a chain of parent hashes leads to tree, by generation and then by end
     * position. A root with a child was committed; any other may be the computation of one replica.
     *
     * @param onLoss gets the cause and the end position of each later root that is unreadable, or whose parent is
     */
    public static List<LedgerTree> findDescendants(
            Archive store, LedgerTree tree, Set<Long> branchIds, ObjLongConsumer<String> onLoss) {
        String directory = new ObjectKeys(tree.getLedgerCode()).getDirectory(ObjectKeys.ROOTS);
        var storeReader = new ObjectReader(List.of(store));
        LedgerTree.NodeReader reader =
                tree.hasRoot() ? tree::readNode : ref -> LedgerTree.readStoredNode(storeReader, ref);
        List<String> keys = store.listConfirmed(directory).stream()
                .map(name -> name.replace(LedgerTree.COPY_SUFFIX, ""))
                .filter(NAME.asMatchPredicate())
                .map(name -> directory + name)
                .distinct()
                .toList();
        var ancestors = new HashSet<@Nullable Sha256>();
        ancestors.add(tree.findRootHash());
        var intactHashes = new HashSet<Sha256>();
        var descendants = new ArrayList<LedgerTree>();
        for (String key : keys) {
            ObjectRef root;
            try {
                root = findRef(store, key);
            } catch (CorruptDataException damage) {
                if (ObjectKeys.parseGeneration(key) > tree.getGeneration()) {
                    onLoss.accept(String.valueOf(damage.getMessage()), ObjectKeys.parseEndPosition(key));
                }
                continue;
            }
            if (root == null) {
                continue;
            }
            intactHashes.add(root.hash());
            LedgerTree candidate = LedgerTree.load(root, reader);
            if (!branchIds.contains(candidate.getBranch())
                    || !candidate.getLedgerCode().equals(tree.getLedgerCode())) {
                continue;
            }
            Sha256 parent = candidate.getParent();
            if (ancestors.contains(parent)) {
                ancestors.add(root.hash());
                descendants.add(candidate);
            } else if (parent != null
                    && !intactHashes.contains(parent)
                    && candidate.getGeneration() > tree.getGeneration()) {
                onLoss.accept(
                        "the parent of archive object " + key + ", with hash=" + parent + ", is missing or damaged",
                        candidate.getEnd().position());
            }
        }
        return descendants;
    }

    /** Returns null if neither copy exists. Throws CorruptDataException if each that exists is unreadable or lacks the hash in key. */
    private static @Nullable ObjectRef findRef(Archive store, String key) {
        CorruptDataException lastDamage = null;
        for (String copyKey : List.of(key, key + LedgerTree.COPY_SUFFIX)) {
            try {
                return ChecksummedObjects.retryIfDamaged(() -> {
                    ObjectRef ref = ObjectRef.compute(key, store.readAll(copyKey));
                    if (!key.endsWith(ref.hash().toString())) {
                        throw new CorruptDataException("archive object " + key + " has no intact copy");
                    }
                    return ref;
                });
            } catch (CorruptDataException damage) {
                lastDamage = damage;
            } catch (ArchiveException failure) {
                ArchiveException.rethrowIfUnavailable(failure);
                if (store.getSize(copyKey) != Archive.ABSENT) {
                    lastDamage = new CorruptDataException("archive object " + key + " has no readable copy");
                }
            }
        }
        if (lastDamage != null) {
            throw lastDamage;
        }
        return null;
    }
}
