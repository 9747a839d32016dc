package com.hexmoor.server.backup;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.objects.manifest.LaterBranches;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.manifest.RestoreOrigins;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.objects.tree.ObjectKeys;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.schema.RestoreOrigin;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The source of a restore.
 *
 * @param stores the stores that may have the objects of manifest; the first has the roots that were proposed after it
 * @param damage describes the missing and damaged objects without which manifest would be newer
 */
public record Backup(Manifest manifest, List<Archive> stores, List<String> damage) {
    public Backup {
        String conflict =
                ClusterVersion.findConflict(Manifests.decodeLayout(manifest).clusterVersion());
        if (conflict != null) {
            throw new IllegalArgumentException("the archive's " + conflict);
        }
    }

    /** Reads the head of store, with the final state of an acknowledged fence. openStore takes the URL of a store from which that cluster still inherits objects. */
    public static Backup readHead(Archive store, Function<String, Archive> openStore) {
        ManifestStore.Head head = ManifestStore.findHead(store);
        Manifest manifest = head == null ? null : head.manifest();
        if (head == null || manifest == null) {
            throw new IllegalArgumentException("the archive has no intact manifest in " + ManifestStore.DIRECTORY);
        }
        // The origin is refreshed from the store, because the copy may have ended after the last manifest.
        RestoreOrigin origin = RestoreOrigins.refreshOrigin(manifest.getOrigin(), store);
        Stream<Archive> inheritedStores =
                RestoreOrigins.listSourceUrls(origin).stream().map(openStore);
        return new Backup(
                FinalStates.applyFinalState(manifest, store).toBuilder()
                        .setOrigin(origin)
                        .build(),
                Stream.concat(Stream.of(store), inheritedStores).toList(),
                head.isDamaged()
                        ? List.of("archive object " + ManifestStore.formatKey(head.number())
                                + ", the newest manifest, is damaged")
                        : List.of());
    }

    /** Returns the branches whose proposed roots continue manifest. */
    Set<Long> readBranchIds() {
        long number = manifest.getNumber() - (Manifests.isFence(manifest) ? 1 : 0);
        return Stream.concat(Stream.of(manifest.getBranchId()), LaterBranches.readBranchIds(stores.getFirst(), number))
                .collect(Collectors.toSet());
    }

    /** Returns the codes of the ledgers whose objects were uploaded elsewhere, and which no replica has finished copying to the first store. */
    List<String> listUncopiedLedgers() {
        Archive store = stores.getFirst();
        long storeId = StoreId.read(store);
        List<String> codes = Manifests.decodeLayout(manifest).ledgers();
        return codes.stream()
                .filter(code -> {
                    long uploadStoreId = Manifests.getLedgerRoot(manifest, codes.indexOf(code))
                            .getStoreId();
                    String progressDirectory = new ObjectKeys(code).getProgressDirectory();
                    return uploadStoreId != StoreId.NONE
                            && (uploadStoreId != storeId
                                    || store.list(progressDirectory, "", 1).isEmpty());
                })
                .toList();
    }

    /** Returns the old cluster's configuration, which may list ledgers that were added after the restored position. */
    public ClusterConfig parseConfiguration() {
        return parseConfiguration(manifest);
    }

    static ClusterConfig parseConfiguration(Manifest manifest) {
        return ClusterToml.parseUnvalidated(manifest.getConfiguration(), ManifestStore.formatKey(manifest.getNumber()));
    }
}
