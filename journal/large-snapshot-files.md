# An id run above 5 GB stopped its replica

**Found by** a model's independent test of the archive, with a run that it had extended artificially.

**How it showed.** Each replica stopped with `IllegalArgumentException` at its turn to upload a snapshot.

**Cause.** Merges do not limit a run's size, and a snapshot stored each file as one object.

**Fix.** `SplitObject` stores a snapshot's file in numbered parts of the store's maximum size. A smaller file is one object, as before. Any other oversized object fails its upload, and not the node.

Reading the uploader showed a second obstacle: it first deleted every incomplete snapshot, including the one that a sibling was still uploading, so none that took longer than the interval
could finish. A snapshot's directory now names its uploader, and a sibling's is deleted only once two newer ones are complete.

**Cost.** The earlier release cannot read a split file, which it could not write either.

**Tests.** `RestoreTest.idRunsAboveTheObjectLimitAreRestored`, with real runs and a limit of 20,000 bytes; `ArchivedSnapshotTest.uploaderDeletesAbandonedSnapshotsButNotASiblingsUpload`.
