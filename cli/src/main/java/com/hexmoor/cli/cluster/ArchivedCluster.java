package com.hexmoor.cli.cluster;

import com.hexmoor.migration.LegacyArchive;
import com.hexmoor.server.backup.Backup;
import com.hexmoor.server.backup.ItemMapper;
import com.hexmoor.server.backup.Restore;
import com.hexmoor.server.cluster.ArchiveUrl;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.objects.manifest.FenceObjects;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.manifest.RestoreOrigins;
import com.hexmoor.server.objects.tree.UploadedPositions;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.FenceAcknowledgement;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.schema.RestoreOrigin;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One cluster's directory in the store at url. */
record ArchivedCluster(String url, UUID id, Archive store) {
    static ArchivedCluster open(String url, UUID id) {
        return new ArchivedCluster(url, id, Archives.openAsOperator(url, id));
    }

    /** Returns whether the directory has a manifest or an earlier release's state, intact or not. */
    boolean isPresent() {
        return hasDirectory() && (ManifestStore.findHead(store) != null || needsMigration());
    }

    /**
     * If a restore has written objects here but no manifest, takes the number of that manifest, so that the restore cannot finish.
     * sourceFence is the fence which that restore has written.
     */
    void fenceUnfinishedRestore(Manifest sourceFence, UUID successorId) {
        if (hasDirectory() && !isPresent() && !store.listConfirmed("").isEmpty()) {
            // With this origin, a later restore skips the cluster as an unused copy.
            var _ = ManifestStore.publish(
                    store,
                    sourceFence.toBuilder()
                            .setClusterId(id.toString())
                            .setNumber(Manifests.FIRST_NUMBER)
                            .setSuccessorClusterId(successorId.toString())
                            .setOrigin(RestoreOrigin.newBuilder()
                                    .setClusterId(sourceFence.getClusterId())
                                    .setPosition(sourceFence.getPosition())
                                    .setTokenVersion(
                                            Manifests.decodeTokens(sourceFence).getVersion()))
                            .build());
        }
    }

    private boolean hasDirectory() {
        return !(ArchiveUrl.parse(url) instanceof ArchiveUrl.Directory directory)
                || Files.exists(Path.of(directory.path(), id.toString()));
    }

    boolean needsMigration() {
        return LegacyArchive.isRequired(store);
    }

    ClusterConfig readConfiguration() {
        return (needsMigration() ? new Backup(LegacyArchive.readManifest(store), List.of(), List.of()) : readBackup())
                .parseConfiguration();
    }

    Backup readBackup() {
        return Backup.readHead(store, sourceUrl -> Archives.openCluster(sourceUrl, id));
    }

    /** Returns the id of the restored cluster that has fenced this one, or null. */
    @Nullable
    UUID findSuccessorId() {
        Manifest manifest = findManifest();
        return manifest != null && Manifests.isFence(manifest)
                ? UUID.fromString(manifest.getSuccessorClusterId())
                : null;
    }

    /** Returns whether this cluster was restored from one of ids, certainly has the position and the tokens of that restore, and has dropped nothing that another would bring back. */
    boolean isUnusedCopy(Set<UUID> ids) {
        ManifestStore.Head head = ManifestStore.findHead(store);
        Manifest manifest = head == null || head.isDamaged() ? null : head.manifest();
        if (manifest == null || !manifest.hasOrigin()) {
            return false;
        }
        RestoreOrigin origin = manifest.getOrigin();
        return ids.contains(UUID.fromString(origin.getClusterId()))
                // The first leader adds the token of client.toml.
                && Manifests.decodeTokens(manifest).getVersion() <= origin.getTokenVersion() + 1
                && !hasNewOperations(manifest)
                && !hasDroppedOperations(manifest);
    }

    /** Returns whether this restored cluster's manifest, uploads or acknowledged fence show an operation after its restore. */
    boolean hasNewOperations(Manifest manifest) {
        long restoredPosition = manifest.getOrigin().getPosition();
        FenceAcknowledgement acknowledgement = FenceObjects.readAcknowledgement(store);
        return !isUnfinished(manifest)
                && (manifest.getPosition() > restoredPosition
                        || (acknowledgement != null && acknowledgement.getPosition() > restoredPosition)
                        || Manifests.decodeLayout(manifest).ledgers().stream()
                                .anyMatch(
                                        code -> UploadedPositions.findHighestPosition(store, code) > restoredPosition));
    }

    /** See {@link #fenceUnfinishedRestore}. */
    private static boolean isUnfinished(Manifest manifest) {
        return manifest.getNumber() == Manifests.FIRST_NUMBER && Manifests.isFence(manifest);
    }

    /** A rehearsal and an unfinished restore have never replaced their source. The position of an earlier format needs a conversion. */
    private boolean hasDroppedOperations(Manifest manifest) {
        RestoreOrigin origin = manifest.getOrigin();
        if (isUnfinished(manifest) || !RestoreOrigins.hasFencedSource(origin)) {
            return false;
        }
        ArchivedCluster source = open(url, UUID.fromString(origin.getClusterId()));
        return source.needsMigration()
                || source.findManifest() == null
                || Restore.findReachablePosition(source.readBackup(), ItemMapper::mapSerially) != origin.getPosition();
    }

    String describeCluster() {
        if (needsMigration()) {
            return id + " (of an earlier release, at position "
                    + LegacyArchive.readManifest(store).getPosition() + ")";
        }
        Manifest manifest = findManifest();
        if (manifest == null) {
            return id + " (without an intact manifest)";
        }
        RestoreOrigin origin = manifest.getOrigin();
        return id + " (at position " + manifest.getPosition()
                + (manifest.hasOrigin()
                        ? ", restored from " + origin.getClusterId() + " at position " + origin.getPosition()
                        : "")
                + (Manifests.isFence(manifest) ? ", replaced by " + manifest.getSuccessorClusterId() : "")
                + ")";
    }

    private @Nullable Manifest findManifest() {
        ManifestStore.Head head = ManifestStore.findHead(store);
        return head == null ? null : head.manifest();
    }
}
