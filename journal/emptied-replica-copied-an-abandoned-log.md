# An emptied replica installed a snapshot of an abandoned log

**Found by** a model testing the replicas on real processes.

**How it showed.** After `recover --accept-data-loss`, an emptied replica copied the snapshot of a standby with the abandoned log, because its healthy siblings were paused.
It then refused to follow the log, beside two healthy replicas.

**Cause.** A contradicted copy still served snapshots and history, and the first manifest defines the copy.

**Fix.** The [branch check](branch-check.md) covers those requests too, and an unconfirmed copy tells its siblings that it has no history.

**Test.** `StaleCopyTest.emptiedReplicaCopiesOnlyTheCurrentBranch`.
