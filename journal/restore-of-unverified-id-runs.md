# A cluster restored from a snapshot of format version 2 needs its old history to become ready

**Found by** a model's independent test of the operator's tools.

**How it showed.** After `restore --defer-copy` of such a snapshot, with the old archive unreachable, no replica became ready and fresh UUIDv4 ids were refused as `overloaded`. Both
ended when the archive returned. The finder also saw one sequenced operation wait; a later run had none, and its cause is unknown.

**Cause.** Runs of format version 2 prove an id absent only after their [comparison with the history](misplaced-id-page.md). In a rolling upgrade a sibling answers meanwhile, but all
restored replicas start from the same unverified runs.

## Why it stays open

A page of such a run does not identify its file, and it may have been misplaced before the upload. The snapshot is one replica's copy, so the records are the only other source
of its keys. Without them, an intact run and one that hides a used id look alike, and admitting the id could pay twice. Refusing it is the only exact answer.

These were rejected by reasoning, and not built:

| Option | Reason |
|---|---|
| Verify, or copy the needed segments, before `restore` writes the cluster | It needs the same reads, and every ledger, read and ordered id would wait for them too. |
| Report the replicas as ready | The ids would still be refused. |
| Upload a snapshot as soon as an upgraded replica has verified its runs | It does not help an archive that only format version 2 has written. A snapshot also follows a common checkpoint whose accounts another replica has confirmed, and this one would not. |

An upgraded cluster's backup therefore has this limit until its next regular snapshot, up to 67 million positions later.

**Tests.** In `Version2RestoreTest`, `snapshotWithUnverifiedRunsBecomesReadyWithoutTheOldArchive` is the expected failure. `unverifiedRunsAdmitOrderedIdsAndAreVerifiedFromTheCopiedHistory`
shows that ordered ids commit meanwhile, and that the copy ends the wait.
