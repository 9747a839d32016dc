# `restore --resume` omitted an id partition that the running cluster needed

**Found by** a model's independent test of the archive. One of its three cases was a regression of the [fix for unlisted id files](unlisted-id-file-in-a-restore.md).

**How it showed.** After `restore --defer-copy` and some load, one damaged listing, a flipped bit or a deleted object kept a partition out of the new archive.
`--resume` exited 0 and released the old archive, and up to 1,000 of 1,000 retries were then refused.

**Cause.** The cluster inherited every id file through the snapshot's end. Its replicas sealed the partition that was open in the snapshot, found it confirmed in the old archive, and
deleted their files without an upload. The copy guarded only the files that the snapshot lists as archived. The sealed files inside the snapshot had the same gap.

**Fix.** A ledger inherits no id file after the last one that its snapshot has started to upload, so the replicas upload the later ones to their own store.
The copy also requests the inherited files inside the snapshot by name, and takes them from there if the old archive has lost them.

A copy that an earlier build has deferred keeps its wider range, because the replicas may have deleted those files. For that range, `--resume` repeats the listing until two agree, requests the files that the
restored cluster's own snapshots list, and rebuilds them with those snapshots' layouts. A damaged one that it cannot rebuild counts as lost.

**Limit.** In such a copy, a partition that is deleted from the old archive cannot be noticed until a snapshot of the restored cluster lists it, so `--resume` [fails until then](resume-without-the-image.md).

**Other objects.** Segments are inherited only before the snapshot's first one, and each is requested by name. Readers tolerate the loss of marks, segment summaries and common checkpoints.

**Rejected, not built.** The lower position alone leaves out the unconfirmed files before it, and the deferred copies of earlier builds. Replicas that confirm only in their own store do not help once the files are deleted.

**Cost.** The replicas upload a few id files that `restore` used to copy.

**Tests.** `RestoredBackupTest.copyIncludesIdFilesThatTheSnapshotDoesNotListAsArchived`, `RestoreCommandTest.damagedPartitionThatIsOpenInTheSnapshotNeedsConsentIfInherited`.
