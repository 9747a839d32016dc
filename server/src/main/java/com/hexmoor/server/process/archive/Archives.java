package com.hexmoor.server.process.archive;

import com.hexmoor.server.config.ArchiveUrl;
import com.hexmoor.server.config.ClusterConfig;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.storage.archive.RestoredArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Opens archives, without contacting them. Each cluster has the subdirectory named by its id, so two clusters with one
 * URL never read or overwrite each other's objects.
 */
public final class Archives {
    private Archives() {}

    /** Returns the archive of cluster, or null if it has no archive_url. A relative path starts at clusterDirectory. */
    public static @Nullable Archive openConfigured(ClusterConfig cluster, Path clusterDirectory) {
        Archive own = openOwnObjects(cluster, clusterDirectory);
        return own == null || cluster.settings().getLong("restored_position", 0) == 0 ? own : addInheritedObjects(own);
    }

    /** Like {@link #openConfigured}, without the objects that a restore has yet to copy. */
    public static @Nullable Archive openOwnObjects(ClusterConfig cluster, Path clusterDirectory) {
        String url = cluster.settings().getString("archive_url", "");
        return url.isEmpty() ? null : open(url, clusterDirectory, cluster.clusterId() + "/");
    }

    /**
     * Creates the directory of a cluster whose id or store is new, which is its nodes' proof that the store holds no earlier log.
     * Returns that directory if it could not be created from this machine, and otherwise null.
     */
    public static @Nullable Path prepareStore(ClusterConfig cluster, Path clusterDirectory) {
        if (!(openOwnObjects(cluster, clusterDirectory) instanceof DirectoryArchive archive)) {
            return null;
        }
        try {
            archive.createRoot(archive.getRoot()
                    .normalize()
                    .startsWith(clusterDirectory.toAbsolutePath().normalize()));
        } catch (IOException _) {
            return archive.getRoot();
        }
        return archive.getStoreState() == Archive.StoreState.MISSING ? archive.getRoot() : null;
    }

    /** Returns the cluster's directory in a file: archive, and null for any other archive_url. */
    public static @Nullable Path findStoreDirectory(ClusterConfig cluster, Path clusterDirectory) {
        return openOwnObjects(cluster, clusterDirectory) instanceof DirectoryArchive archive
                ? archive.getRoot().normalize()
                : null;
    }

    public static Archive openCluster(String url, UUID clusterId) {
        return addInheritedObjects(open(url, Path.of(""), clusterId + "/"));
    }

    /** Returns the archive whose subdirectories are the clusters at url. */
    public static Archive openRoot(String url) {
        return open(url, Path.of(""), "");
    }

    private static Archive addInheritedObjects(Archive own) {
        return new RestoredArchive(own, source -> openCluster(source.url(), source.clusterId()));
    }

    private static Archive open(String url, Path baseDirectory, String subdirectory) {
        return switch (ArchiveUrl.parse(url)) {
            case ArchiveUrl.Directory directory ->
                new DirectoryArchive(baseDirectory.resolve(directory.path()).toAbsolutePath(), subdirectory);
            case ArchiveUrl.Bucket bucket -> new S3Archive(bucket, subdirectory);
        };
    }
}
