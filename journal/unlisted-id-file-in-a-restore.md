# A damaged id file that the snapshot does not list failed `restore`

**Found by** a model's independent test of the operator's tools, as a gap in the [rebuild of partitions](damaged-id-partition-in-a-restore.md).

**How it showed.** With one flipped bit in the partition that ends at the snapshot's position, `restore` and `--resume` exited 1 and demanded `--accept-data-loss`, although nothing was lost.

**Cause.** The copy takes every id file through the snapshot's end, and counted each damaged one as lost unless it could rebuild it. A rebuild needs the layout in a summary. No summary
lists a partition that is still open in the snapshot, or another replica's variant from a rolling upgrade.

**Fix.** A damaged partition or summary counts as lost only if the snapshot's summaries list it, or cannot be read. The finder's script now passes, and at its end the restored
replicas had replaced the damaged copy with the partition that they sealed.

**Wrong guess.** A cluster that runs before the copy [did need the open partition](inherited-open-id-partition.md), which is therefore no longer inherited.

**Rejected, not built.** Deleting the damaged copy could delete the intact file that a running replica has just uploaded at that key. An unused variant therefore stays damaged in the new archive.

**Cost.** One more read of the snapshot's manifests and of the covering summaries for each damaged id file.

**Tests.** `RestoreCommandTest.damagedIdFileThatNoSummaryListsNeedsNoConsent`, with the control `damagedIdSummaryThatTheSnapshotListsNeedsConsent`.
