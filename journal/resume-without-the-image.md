# After a change of `archive_url`, `restore --resume` checked no id file

**Found by** a model's independent test of restores, as a gap in the [fix for inherited id files](inherited-open-id-partition.md).

**How it showed.** After `restore --defer-copy`, the nodes moved to an empty store, and the old archive lost one id partition. `--resume` exited 0 and released the old archive, and 432 of 900 retries were then refused.

**Cause.** The replicas copy `cluster/restore-source` to a new store, but not the restore's image. The copy took a missing or damaged manifest of that image for a ledger without inherited id files.

**Fix.** Without the image, the copy uses the cluster's own snapshots and the id files inside them. If no intact snapshot has sealed every inherited partition, `--resume` copies what it can, names the ledger, and fails unless it has `--accept-data-loss`.
That also covers a copy that an earlier build has deferred, in which a deleted partition went unnoticed until the cluster's next snapshot.

**Wrong guess.** The first version compared only the snapshot's sealed position with the inherited one. That also refused a position inside a partition, which is not inherited.

**Cost.** `--resume` can fail although nothing is lost. The operator then copies `ledgers/*/restore/` from the previous store, or waits for a snapshot. In an earlier build's copy, an idle ledger first needs an operation, because it seals nothing without one.

**Tests.** `RestoreCommandTest.storeWithoutASnapshotNeedsTheImageOrConsent`, `earlierBuildsCopyKeepsTheOldArchiveWhileNoSnapshotListsADeletedPartition`, and `RestoredBackupTest.newStoreWithoutTheImageRebuildsAPartitionThatItsOwnSnapshotLists`.

## A regression

A model's independent test of the fix damaged the image's `history-journal`, and `--resume` then failed even with `--accept-data-loss`. The new check always read that file.
Without it, the check now assumes that records follow the checkpoint. The test is `RestoredBackupTest.copyNeedsNoHistoryJournalInTheImage`.
