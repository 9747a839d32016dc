# An unmounted archive counted as an empty one

**Found by** models' independent tests of the archive and of storage.

**How it showed.** With `archive_url` on a bare mount point, empty nodes admitted operations and later replaced the backup's tail. A leader without
the mount stopped the backup while `status` said "no problems". Replicas uploaded segments below the mount point, and deleted their own.

**Cause.** `DirectoryArchive` took an existing base directory for a mounted one, and created the cluster's subdirectory on the first write.
`FencedArchive` checked the log's id once, and passed every call while no state existed. Only the leader uploaded the state.

**Fix.**
- The cluster's subdirectory is the proof of the store. The command that draws the cluster's id creates it, and no write does. Existing archives have it.
- A ledger node checks before each write and deletion that the archive has its own log's state.
- A follower uploads the state if the archive lacks what it had committed at its previous poll.
- If the directory disappears for two sequencers of a running log, the leader creates a provisional one. It takes uploads, but no local file is
  deleted on its word, and no log starts on it.

**Rejected, not built.** A marker file would be absent from existing archives. Refusing every empty store would break the promise that a replaced store is
filled again, and nothing tells it from a bare mount point; hence the provisional state. Handing over the leadership would cause elections in every outage.

**Cost.** One listing for each write to the archive, and one for each follower every 10 s. An idle leader renews the state every 15 s in place of 30 s.
An operator creates the directory if `init` cannot, or after a change of `archive_url`, and confirms a replaced store. A provisional store uses the disk below the mount point.

**Tests.** `ArchiveTest.bareMountPointIsUnavailableAndStaysEmpty`, `UnmountedArchiveTest`, and in `ArchiveOwnershipTest`
`archiveFaultDoesNotHideLostDisks` and `followersKeepTheBackupCurrentWhileTheLeaderLacksItsMount`.
