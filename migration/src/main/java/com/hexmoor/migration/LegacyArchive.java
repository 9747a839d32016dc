package com.hexmoor.migration;

import com.hexmoor.migration.legacy.ArchivedTails;
import com.hexmoor.migration.legacy.LegacyState;
import com.hexmoor.server.backup.Backup;
import com.hexmoor.server.backup.ItemMapper;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.LedgerRoot;
import com.hexmoor.server.schema.Manifest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/** Presents an archive of format version 2 or 3 to a restore. Only a fence changes it. Methods throw ArchiveException. */
public final class LegacyArchive {
    private LegacyArchive() {}

    /**
     * Returns whether a restore must read source through this class. That includes an upgraded cluster's archive until its manifest
     * has a root for every ledger of the old state, and reaches the position of the old objects. The first roots can end before that,
     * because they cover a long history in several steps.
     */
    public static boolean isRequired(Archive source) {
        if (!LegacyState.isPresent(source)) {
            return false;
        }
        ManifestStore.Head head = ManifestStore.findHead(source);
        if (head == null) {
            return true;
        }
        Manifest manifest = head.manifest();
        if (manifest == null) {
            return false;
        }
        List<LedgerRoot> roots = manifest.getRootsList();
        int ledgerCount = roots.stream().allMatch(LedgerRoot::hasRoot)
                ? roots.size()
                : LegacyState.read(source, _ -> {}).layout().ledgers().size();
        long oldPosition =
                findEndPosition(source, Manifests.decodeLayout(manifest).ledgers());
        return roots.stream()
                .limit(ledgerCount)
                .anyMatch(root -> !root.hasRoot() || root.getCompletePosition() < oldPosition);
    }

    /** Returns the position through which the old objects have every ledger that has a tail or an end position, or 0. */
    private static long findEndPosition(Archive source, List<String> ledgerCodes) {
        return ledgerCodes.stream()
                .map(code -> new ArchivedTails(source, code))
                .mapToLong(tails -> tails.listTails().stream()
                        .mapToLong(ArchivedTails.Tail::lastPosition)
                        .reduce(tails.readEndPosition(), Math::max))
                .filter(position -> position > 0)
                .min()
                .orElse(0);
    }

    /** Returns the fields of {@link #convert}'s manifest that need no history. */
    public static Manifest readManifest(Archive source) {
        LegacyState state = LegacyState.read(source, _ -> {});
        return createBuilder(state)
                .addAllRoots(Collections.nCopies(state.layout().ledgers().size(), LedgerRoot.getDefaultInstance()))
                .build();
    }

    /**
     * Fences the earlier release, and by a first manifest also a later upgrade of that cluster. Returns whether it has written the
     * former, in which case the caller must call it again; see {@link LegacyState#writeFence}.
     */
    public static boolean publishFence(Archive source, UUID successorId) {
        if (ManifestStore.findHead(source) == null) {
            var _ = ManifestStore.publish(
                    source,
                    readManifest(source).toBuilder()
                            .setNumber(Manifests.FIRST_NUMBER)
                            .setSuccessorClusterId(successorId.toString())
                            .build());
        }
        return LegacyState.writeFence(source);
    }

    /**
     * Reads all of source's history, and writes a tree for each ledger to treeStore, which must be no cluster's archive.
     * The manifest has number 0, because no log has committed it.
     */
    public static Backup convert(Archive source, Archive treeStore, ItemMapper mapper) {
        List<String> damage = Collections.synchronizedList(new ArrayList<>());
        LegacyState state = LegacyState.read(source, damage::add);
        Manifest.Builder manifest = createBuilder(state);
        // An upgraded cluster publishes its tokens long before its trees have reached the old objects.
        ManifestStore.Head head = ManifestStore.findHead(source);
        Manifest upgraded = head == null ? null : head.manifest();
        if (upgraded != null
                && Manifests.decodeTokens(upgraded).getVersion()
                        > state.tokens().getVersion()) {
            manifest.setTokens(upgraded.getTokens())
                    .clearAdminTokenHashes()
                    .addAllAdminTokenHashes(upgraded.getAdminTokenHashesList());
        }
        boolean hasEndPositions = state.layout().ledgers().stream()
                .anyMatch(code -> new ArchivedTails(source, code).readEndPosition() > 0);
        List<LedgerTree> trees = mapper.mapItems(
                state.layout().ledgers(),
                code -> new LedgerConversion(source, treeStore, code)
                        .writeTree(state.position(), hasEndPositions, damage::add));
        for (LedgerTree tree : trees) {
            long position = tree.getEnd().position();
            manifest.addRoots(LedgerRoot.newBuilder()
                    .setRoot(tree.getRoot().toProto())
                    .setPosition(position)
                    .setCompletePosition(position));
        }
        return new Backup(manifest.build(), List.of(treeStore, source), List.copyOf(damage));
    }

    private static Manifest.Builder createBuilder(LegacyState state) {
        // An operator cannot delete the removed setting from an archive.
        String configuration = state.configuration().replaceAll("(?m)^relay_evaluation *=.*$", "");
        ClusterConfig cluster = ClusterToml.parseUnvalidated(configuration, LegacyState.KEY);
        return Manifests.createBuilder(cluster.withLayout(state.layout()), state.tokens(), state.adminTokenHashes())
                .setConfiguration(configuration)
                .setPosition(state.position());
    }
}
