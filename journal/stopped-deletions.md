# A replica stopped deleting archived files

**Found by** models' independent tests of storage and of restores, in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| After 5 s of damaged responses, one replica's history only grew, with no warning | It replaced confirmed receipts with unconfirmed ones, and its siblings had deleted those segments | A confirmation has a second copy, which no uploader writes. A replica repeats alone a confirmation that it has seen. `status` warns if waiting segments get none for two minutes. |
| A replica that started on a nearly full disk never became ready | It knew its archived segments only as one prefix, which ended after its checkpoint, so none was deletable | After a start it finds the archived segments before the checkpoint |
| After a restart, a replica kept 97 id partitions, and warned that the archive lags | It forgot which ids it had found to be random, and sealed partitions that no sibling built | The id manifest stores that. An uploaded partition that waits only for a sibling is no lag. |

**Limits.** A replica that restarts while it refills an emptied store forgets which segments it had seen confirmed; a sibling's scrub then confirms them, and `status` warns meanwhile.
A manifest of format version 2 lacks the random ids, so after the upgrade a replica can keep up to 256 partitions of its own.

**Cost.** One more small object for each segment and id partition, and a field in the id manifest of format version 3.

**Tests.** In `HistoryArchiveTest`: `replicaConfirmsAloneWhatItsSiblingsHaveDeleted`, `laggingReplicaDoesNotUndoConfirmationsAfterDamagedResponses`, `restartedReplicaDeletesTheSegmentsBeforeItsCheckpoint`.
In `SealedIdsTest`: `aRestartDoesNotChangeWhichPartitionsAreSealed`, `anUploadedPartitionThatNoSiblingHasBuiltIsNoLag`.
