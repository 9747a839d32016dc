# The store of a reverted rollback is accepted (open)

**Found by** a model's independent test of the archive.

**How it showed.** All disks were rolled back, with a second `archive_url`. That branch uploaded segments, and crashed before its next state. The original disks, which were further ahead, returned while the URL stayed.
`status` reported no problem. Without a later snapshot, a restored cluster answered 90 of 208 retries and 18 of 30 past reads wrongly. The running cluster's answers stayed correct.

**Cause.** The store's states are at the fork, so `LogLineage.isConflicting` passes them. Its records precede the last branch's start, and are newer than the first batch of the branch before it, so `Branch.excludesRecord` passes those.

**Rejected, not built.** Refusing a state whose writer's branch the log lacks. A healthy store has one too: after two restarts without an operation between them, the second branch replaces the first.
`LogBranchTest.statesOfAReplacedEmptyBranchKeepTheBackup` guards that case.

**Test.** `LogBranchTest.storeOfARevertedRollbackIsRefused` is an expected failure.
