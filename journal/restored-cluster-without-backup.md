# A restored cluster had no backup

**Found by** models' independent tests of the operator's tools and of restores.

**How it showed.** `restore` released the old archive, but the new one could not be restored until every ledger had uploaded a tail. Until the
next snapshot, a second restore also rewrote the whole history.

**Cause.** A restore read only segments, tails and `snapshots/`, never the image under `restore/`, and only a running leader wrote a state.

**Fix.** The image is part of the backup: its records cover the restored position, and its snapshot is the oldest candidate. The command writes
`cluster/restored-backup`, a state that counts until the first upload. It reads back each object of the image, and stores the restored tokens twice; a reading had
noted that they had one unverified copy.

**Rejected, not built.** Writing `cluster/state` would make the archive belong to a log that does not exist yet. Writing the image again as tails and a snapshot would double
the time before the cluster can start.

**Cost.** Two small objects, and one more read of the image.

**Tests.** `RestoreCommandTest.newArchiveIsRestorableFromItsSnapshotBeforeTheFirstStart`, `RestoredBackupTest.clusterStartsWithOneCopyOfItsTokens`.
