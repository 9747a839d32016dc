# After a rolling upgrade the log had no branch, so its abandoned store passed

**Found by** a model's independent test of the archive.

**How it showed.** A cluster was upgraded from format version 2 by a rolling restart, rolled back to a disk snapshot, moved to a temporary store, and returned to the first one.
`status` had no problems. After a restore, 43 of 202 retries and 12 of 30 past reads were wrong.

**Cause.** Only a new log or a joint restart of the sequencers started a [branch](election-cleared-a-rollback.md). Until then the states named none, and so conflicted with nothing.

**Fix.** A leader whose lineage is empty starts a branch. `Proposer` decides after it has applied the uncommitted entries, which may have one.

**Cost: availability.** Once in an upgrade, the ledger nodes' uploads wait for that leader's first state.

**Test.** `LogBranchTest.abandonedStoreIsRefusedAfterARollingUpgrade` fails without the fix. It clears the lineage in memory, because rewritten disks would need a joint restart.
On real processes, the reported case now refuses the store.
