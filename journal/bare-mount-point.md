# Commands created an archive on a bare mount point

**Found by** a model's reading of the fix for [an unmounted archive](unmounted-archive.md).

**How it showed.** `init`, `cluster start` and `restore` created the cluster's directory below a mount point without its volume. That directory then passed for the archive.

**Cause.** They took any existing `PATH` for the store.

**Fix.** For an existing cluster, whose log the volume may hold, `cluster start --set archive_url` creates the directory only inside the cluster directory, and only for a first archive
or a `PATH` that does not exist. Otherwise it fails and saves nothing. For a new cluster, the commands fail if `/etc/fstab` or a unit in `/etc/systemd/system` declares a mount point
at or above `PATH` that is not mounted.

**Cost.** An operator creates the directory when a local cluster gets another store. A stale line in `/etc/fstab` must be removed.

**Tests.** `ClusterCommandTest.existingClusterCreatesNoDirectoryOnAPossibleMountPoint` and `MountTableTest`.

## Why it stays open

The mount point of a volume that is only mounted by hand is an ordinary empty directory, and the released instructions accept such a directory for a new cluster.
No earlier log is at risk, because the cluster's id is new. `MountTableTest.undeclaredBareMountPointIsRefused` is expected to fail.
