# The old nodes could not read a fence that root wrote

**Found by** a model testing the restore.

**How it showed.** With a `file:` archive, nodes of a service user, and root's umask 077, the fence had mode 0600. The old sequencers took the failed reads for an outage, and kept paying.

**Cause.** Only the new cluster's store was opened so that new files get the directory's owner and mode.

**Fix.** `ArchivedCluster.open`, through which every fence is written, does the same.

**Test.** `RestoreCommandTest.fenceGetsTheOldStoresPermissions`.
