# The rollback check missed history that was ahead of the archived state

**Found by** a model's reading of `RollbackCheck`.

**How it showed.** Every disk was rolled back to the position of the sequencers' archived state, while the archive had later tails, segments, common checkpoints or snapshots.
The cluster admitted transfers at those positions, with the same log id, so one archive would hold objects of two logs. On real processes, with one segment ahead, a new transfer committed and `status` printed `no problems`.

**Cause.** Replicas upload independently of the sequencers. The check read their tails only if the archive had no state.

**Fix.** Until the log has passed the check, a sequencer's answer from the archive includes the last position of each of those objects (`LedgerObjectScan`). A position in a name counts once a second listing
reaches it. After a failed request, the scan continues with that ledger.

**A mistake in the first version.** It listed a restored cluster's inherited segments, so that cluster could not start without the old archive. `RestoredBackupTest` showed it.

**Cost.** After a start of two or three sequencers, admission waits for about ten more requests for each ledger, one at a time. That is a count from the code; the delay with many ledgers on S3 has not been measured.
A rolling restart waits for none.

**Tests.** `LedgerObjectsRollbackTest`.
