package com.hexmoor.cli.cluster;

import com.hexmoor.server.cluster.ArchiveUrl;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.runtime.Archive;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects the cluster to restore among those in the store at url. */
record ArchivedClusters(String url) {
    private static final int ID_LENGTH = 36;
    private static final Pattern DIRECTORY_NAME = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}/");

    /** Without requestedId, it skips a restored cluster that adds nothing to another one, and tells onSkipped. */
    ArchivedCluster selectCluster(@Nullable UUID requestedId, Consumer<String> onSkipped) {
        if (ArchiveUrl.parse(url) instanceof ArchiveUrl.Directory store && !Files.isDirectory(Path.of(store.path()))) {
            throw new IllegalArgumentException(
                    "the archive " + url + " is not a directory; check the path, or mount its volume");
        }
        return selectCluster(Archives.openRoot(url), requestedId, onSkipped);
    }

    /** root is the store at url. */
    ArchivedCluster selectCluster(Archive root, @Nullable UUID requestedId, Consumer<String> onSkipped) {
        var clustersById = new TreeMap<UUID, ArchivedCluster>();
        var pendingIds = new ArrayDeque<>(requestedId == null ? listIds(root) : List.of(requestedId));
        while (!pendingIds.isEmpty()) {
            var cluster = ArchivedCluster.open(url, pendingIds.remove());
            if (cluster.isPresent() && clustersById.putIfAbsent(cluster.id(), cluster) == null && requestedId == null) {
                // A fence names its successor, so no listing can hide that.
                Optional.ofNullable(cluster.findSuccessorId()).ifPresent(pendingIds::add);
            }
        }
        if (clustersById.isEmpty()) {
            throw new IllegalArgumentException("the archive " + url + " holds no cluster"
                    + (requestedId == null ? "" : " with id " + requestedId));
        }
        List<ArchivedCluster> candidates = clustersById.values().stream()
                .filter(cluster -> !cluster.isUnusedCopy(clustersById.keySet()))
                .toList();
        if (candidates.size() != 1) {
            throw new IllegalArgumentException("the archive " + url + " holds the clusters "
                    + clustersById.values().stream()
                            .map(ArchivedCluster::describeCluster)
                            .collect(Collectors.joining(", "))
                    + "; choose one with --cluster");
        }
        clustersById.values().stream()
                .filter(cluster -> !candidates.contains(cluster))
                .forEach(cluster -> onSkipped.accept(
                        "skipping cluster " + cluster.describeCluster() + ", which has archived no change since"));
        return candidates.getFirst();
    }

    /** A name has no checksum, but a damaged one names nothing. So a listing counts only if each name that may be a cluster's exists. */
    private List<UUID> listIds(Archive root) {
        List<String> absentNames = List.of();
        for (int count = 0; count < Archive.MAX_LISTING_COUNT; count++) {
            List<String> names = root.listConfirmed("");
            absentNames = names.stream()
                    .filter(name -> name.length() == ID_LENGTH + 1 && !hasEntry(root, name))
                    .toList();
            if (absentNames.isEmpty()) {
                return names.stream()
                        .filter(DIRECTORY_NAME.asMatchPredicate())
                        .map(name -> UUID.fromString(name.substring(0, ID_LENGTH)))
                        .toList();
            }
        }
        throw new IllegalArgumentException("the archive " + url + " lists the names " + absentNames
                + ", which do not exist, so it may hide a cluster; choose one with --cluster");
    }

    private boolean hasEntry(Archive root, String name) {
        if (ArchiveUrl.parse(url) instanceof ArchiveUrl.Directory directory) {
            return new File(directory.path(), name).exists();
        }
        return name.endsWith("/") ? !root.list(name, "", 1).isEmpty() : root.getSize(name) != Archive.ABSENT;
    }
}
