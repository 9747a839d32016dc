# The store of a reverted rollback is accepted (open)

**Found by** a model's independent test of the archive.

**How it showed.** All disks were rolled back, with a second `archive_url`. That branch uploaded segments, and crashed before its next state. The original disks, which were further ahead, returned while the URL stayed.
`status` reported no problem. Without a later snapshot, a restored cluster answered 90 of 208 retries and 18 of 30 past reads wrongly. The running cluster's answers stayed correct.

**Cause.** The store's states are at the fork, so `LogLineage.isConflicting` passes them. Its records precede the last branch's start, and are newer than the first batch of the branch before it, so `Branch.excludesRecord` passes those.

**Rejected, not built.** Refusing a state whose writer's branch the log lacks. A healthy store has one too: after two restarts without an operation between them, the second branch replaces the first.
`LogBranchTest.statesOfAReplacedEmptyBranchKeepTheBackup` guards that case.

**Test.** `LogBranchTest.storeOfARevertedRollbackIsRefused` is an expected failure.

## A failed fix

**Built.** Each branch also recorded the log's time at its start, in an optional suffix of the lineage's encoding. A record at or before the branch's start with a later time counted as abandoned.
`AbandonedRecordScan` checked every branch without a state whenever a state named a writer's branch that the log lacked.

**What passed.** The expected failure's store was refused, and so was the finder's on real processes (one run, without a snapshot). The rest of `LogBranchTest`, `LogLineageTest`, `AbandonedStoreTest`, the rollback tests and 600 seeds passed.

**How it failed.** It could refuse a cluster's own store without a rollback. In the scenario of `statesOfAReplacedEmptyBranchKeepTheBackup`, one record's time in the last tail was raised by an hour, with a valid checksum, as a faulty replica could write it.
`status` then reported another history, and the archived state stayed at position 318 of 1518. Without the change, that backup is complete. The scan selects each ledger's newest record, which tolerates a lowered time but not a raised one.

**Left to try.** Require several records to contradict the branch. First check that no restored or upgraded log starts a branch with a time before its own last record.
