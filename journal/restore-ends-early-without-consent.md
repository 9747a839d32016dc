# `restore` ended at an earlier position without consent

**Found by** a model's reading of `ClusterBackup`, and shown with the command on simulated archives.

**How it showed.** `restore` exited 0, with only a note about the old log's end, in two cases:

- Every object under an added ledger's prefix was lost. It restored position 118 of 219.
- A restored cluster had never started, and the last object of a ledger's `restore/records/` was lost. It restored 2,414 of 2,418.

**Cause.** Both looked like a late upload. All evidence that a ledger had uploaded was under its own prefix, and only a running replica writes `end-position`.

**Fix.** Once the layout has changed, each round of uploads creates `cluster/archived-ledgers/CODE` if it is missing. A ledger with that marker and no history is lost.
A position before the old cluster's own `restored_position` is a loss too, which also covers the archives of earlier builds.

**Rejected, not built.** A flag in the sequencers' state would miss a first upload that follows the last change of an idle cluster.

**Cost and limits.** After the first change of the layout, one more request for each replica and round. An archive gets the markers in the first round after the upgrade.

**Tests.** `RestoreCommandTest.addedLedgerWithoutAnyOfItsObjectsNeedsConsent` and `lostLastRecordsOfAClusterThatNeverStartedNeedConsent`.
`ArchivedConfigurationTest.restoreEndsBeforeALedgerThatHasUploadedNothing` undoes a ledger's uploads by deleting them, so it now deletes the marker too.
