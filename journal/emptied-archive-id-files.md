# An emptied archive did not get its id files back

**Found by** a model's independent test of the operator's tools.

**How it showed.** After the store was replaced, the replicas uploaded their segments again, but not their id files. A restore succeeded, and the new cluster refused old retries for good.

**Cause.** Only the scrub replaced an archived id file, at one partition every 30 s. Snapshots omit archived files, and `restore` did not look for them.

**Fix.** `IdArchiveRefill` looks for two files every `archive_interval_millis`. If one is missing, and after each start, it checks all local ones, 32 a second, and uploads those that are missing.
`restore` walks the snapshot's summaries with `ArchivedIdCheck`. If a file is lost, it takes an older snapshot or the whole history, and fails if segments are lost too.
With `--accept-data-loss` it keeps the snapshot, because replaying a long history can take days.

**Rejected, not built.** Marking the files as unconfirmed again would put all of them into every snapshot, and a file that the siblings have deleted would never be confirmed.

**Cost.** Two requests for each replica and interval. Before the new cluster can start, `restore` lists the id files, reads their summaries, and reads the checkpoint once more. It does not read the partitions then.

**Tests.** `SealedIdsTest.anEmptiedArchiveGetsEveryLocalFileBack`, `ArchivedSnapshotTest.restoreUsesTheOlderSnapshotIfTheNewerNeedsALostIdFile`.
