package com.hexmoor.cli.cluster;

import com.hexmoor.server.ledger.archive.RestoreSource;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.sequencer.archive.ArchivedState;
import com.hexmoor.server.sequencer.archive.RestoredState;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects the cluster to restore among those in the store at url. */
record ArchivedClusters(String url) {
    /** Without requestedId, it skips a restored cluster that adds nothing to another one, and tells onSkipped. */
    UUID selectCluster(@Nullable UUID requestedId, Consumer<String> onSkipped) {
        return selectCluster(Archives.openRoot(url), requestedId, onSkipped);
    }

    /** root is the store at url. */
    UUID selectCluster(Archive root, @Nullable UUID requestedId, Consumer<String> onSkipped) {
        List<UUID> ids = root.listConfirmed("").stream()
                .filter(name -> name.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}/"))
                .map(name -> UUID.fromString(name.substring(0, name.length() - 1)))
                .filter(id -> (requestedId == null || id.equals(requestedId))
                        && ArchivedState.isPresent(Archives.openCluster(url, id)))
                .toList();
        if (ids.isEmpty()) {
            throw new IllegalArgumentException("the archive " + url + " holds no cluster"
                    + (requestedId == null ? "" : " with id " + requestedId));
        }
        List<UUID> candidates = ids.size() == 1
                ? ids
                : ids.stream().filter(id -> !isUnusedCopy(id, ids)).toList();
        if (candidates.size() != 1) {
            throw new IllegalArgumentException("the archive " + url + " holds the clusters "
                    + ids.stream().map(this::describeCluster).collect(Collectors.joining(", "))
                    + "; choose one with --cluster");
        }
        ids.stream()
                .filter(id -> !candidates.contains(id))
                .forEach(id -> onSkipped.accept(
                        "skipping cluster " + describeCluster(id) + ", which has archived no change since"));
        return candidates.getFirst();
    }

    private boolean isUnusedCopy(UUID id, List<UUID> ids) {
        Archive archive = Archives.openCluster(url, id);
        RestoreSource source = RestoreSource.read(archive);
        return source != null && ids.contains(source.clusterId()) && RestoredState.isUnchanged(archive);
    }

    private String describeCluster(UUID id) {
        Archive archive = Archives.openCluster(url, id);
        RestoreSource source = RestoreSource.read(archive);
        String origin =
                source == null ? "" : ", restored from " + source.clusterId() + " at position " + source.position();
        try {
            return id + " (at position " + ArchivedState.read(archive).position() + origin + ")";
        } catch (CorruptDataException damage) {
            return id + " (with a damaged state" + origin + ")";
        }
    }
}
