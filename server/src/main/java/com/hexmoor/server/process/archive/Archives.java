package com.hexmoor.server.process.archive;

import com.hexmoor.server.cluster.ArchiveUrl;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.runtime.Archive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Opens archives, without contacting them. Each cluster has the subdirectory named by its id, so two clusters with one
 * URL never read or overwrite each other's objects.
 */
public final class Archives {
    private static final Pattern URL_WITH_CLUSTER_ID = Pattern.compile("(.+)#([0-9a-f-]{36})");

    private Archives() {}

    /** Returns the archive of cluster, or null if it has no archive_url. A relative path starts at clusterDirectory. */
    public static @Nullable Archive openConfigured(ClusterConfig cluster, Path clusterDirectory) {

        String url = cluster.settings().get(SettingKeys.ARCHIVE_URL);
        return url.isEmpty() ? null : openStore(url, cluster.clusterId(), clusterDirectory);
    }

    /** Like {@link #openConfigured}, for a command that writes objects and may run as another user than the nodes. */
    public static @Nullable Archive openAsOperator(ClusterConfig cluster, Path clusterDirectory) {
        Archive archive = openConfigured(cluster, clusterDirectory);
        return archive == null ? null : addRootAccess(archive);
    }

    /** Like {@link #openCluster}, for a command that writes objects and may run as another user than the nodes. */
    public static Archive openAsOperator(String url, UUID clusterId) {
        return addRootAccess(openCluster(url, clusterId));
    }

    private static Archive addRootAccess(Archive archive) {
        return archive instanceof DirectoryArchive directory ? directory.withRootAccess() : archive;
    }

    /**
     * Creates the directory of a cluster whose id or store is new, which is its nodes' proof that the store holds no earlier log.
     * Returns that directory if it could not be created from this machine, and otherwise null. Throws
     * IllegalArgumentException if it would be below a mount point whose volume is not mounted.
     */
    public static @Nullable Path prepareStore(ClusterConfig cluster, Path clusterDirectory) {
        return prepareStore(cluster, clusterDirectory, MountTable.SYSTEM);
    }

    static @Nullable Path prepareStore(ClusterConfig cluster, Path clusterDirectory, MountTable mounts) {
        if (!(openConfigured(cluster, clusterDirectory) instanceof DirectoryArchive archive)) {
            return null;
        }
        try {
            Path mountPoint = mounts.findBareMountPoint(archive.getRoot(), clusterDirectory);
            if (mountPoint != null) {
                throw new IllegalArgumentException("archive_url is on the volume " + mountPoint
                        + ", which /etc/fstab or a mount unit declares, but which is not mounted");
            }
            archive.createRoot(archive.getRoot()
                    .normalize()
                    .startsWith(clusterDirectory.toAbsolutePath().normalize()));
        } catch (IOException _) {
            return archive.getRoot();
        }
        return archive.getStoreState() == Archive.StoreState.MISSING ? archive.getRoot() : null;
    }

    /**
     * Prepares the store of an existing cluster whose configuration changes from previous to updated. A volume that is not
     * mounted may hold that cluster's log, so it throws IllegalArgumentException if only the operator can tell that it is new.
     */
    public static void prepareChangedStore(ClusterConfig previous, ClusterConfig updated, Path clusterDirectory) {
        Path root = findStoreDirectory(updated, clusterDirectory);
        if (root == null || root.equals(findStoreDirectory(previous, clusterDirectory)) || Files.isDirectory(root)) {
            return;
        }
        // A mount point exists even without its volume.
        boolean isNew = previous.settings().get(SettingKeys.ARCHIVE_URL).isEmpty()
                || Files.notExists(Objects.requireNonNull(root.getParent()), LinkOption.NOFOLLOW_LINKS);
        if (!isNew
                || !root.startsWith(clusterDirectory.toAbsolutePath().normalize())
                || prepareStore(updated, clusterDirectory) != null) {
            throw new IllegalArgumentException("the new archive_url needs the directory " + root
                    + "; mount its volume, and create that directory if the store is new");
        }
    }

    /** Returns the cluster's directory in a file: archive, and null for any other archive_url. */
    private static @Nullable Path findStoreDirectory(ClusterConfig cluster, Path clusterDirectory) {
        return openConfigured(cluster, clusterDirectory) instanceof DirectoryArchive archive
                ? archive.getRoot().normalize()
                : null;
    }

    /**
     * Returns the objects of clusterId in the store at url, or those of the cluster whose id is the URL's fragment. A relative
     * path starts at clusterDirectory.
     */
    public static Archive openStore(String url, UUID clusterId, Path clusterDirectory) {
        Matcher parts = URL_WITH_CLUSTER_ID.matcher(url);
        return parts.matches()
                ? open(parts.group(1), clusterDirectory, parts.group(2) + "/")
                : open(url, clusterDirectory, clusterId + "/");
    }

    public static Archive openCluster(String url, UUID clusterId) {
        return openStore(url, clusterId, Path.of(""));
    }

    /** Returns the archive whose subdirectories are the clusters at url. */
    public static Archive openRoot(String url) {
        return open(url, Path.of(""), "");
    }

    private static Archive open(String url, Path baseDirectory, String subdirectory) {
        return switch (ArchiveUrl.parse(url)) {
            case ArchiveUrl.Directory directory ->
                new DirectoryArchive(baseDirectory.resolve(directory.path()).toAbsolutePath(), subdirectory);
            case ArchiveUrl.Bucket bucket -> new ProbedArchive(new S3Archive(bucket, subdirectory));
        };
    }
}
