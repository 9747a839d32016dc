# A cluster without a rollback refused its own store as abandoned

**Found by** a model's independent test of the archive. It is a regression of the [lineage](election-cleared-a-rollback.md).

**How it showed.** After a restart of the sequencers, `status` reported another history for good. Old retries, statements and past reads failed, and a restore stayed at position 6014 of 7264.

**Cause.** A ledger's object after the end of the states' branch counted as abandoned. The log's own object gets there if a ledger node is cut off from the sequencers or runs an earlier build,
or if the sequencers restart while an operator copies the store. After that verdict no sequencer wrote the state that would have cleared it.

**Fix.** `ArchiveHead.compareLineage` calls a store abandoned only if a state's position is in another branch. `PreviousStoreCopier` takes its fork position from the same verdict.

**Wrong guess.** That only an earlier build's node could upload too early, and that another `archive_url` would always recover.

**Not built.** A limit on the replicas' uploads would not cover the operator's copy.

**Cost: one case was open again.** An abandoned store passed if only ledgers' objects, and no state, were past the fork. A [check of their records](abandoned-store-without-a-later-state.md) now refuses it.

**Tests.** `LogBranchTest.restartDuringTheOperatorsCopyKeepsTheNewStore` and `ledgerObjectsBeforeTheFirstStateOfTheirBranchKeepTheBackup` fail without the fix. The four reported triggers pass on real processes.
