# An abandoned store passed if none of its states conflicted

**Found by** the model that built the [lineage](election-cleared-a-rollback.md) and [narrowed it](own-store-refused-as-abandoned.md), as two expected failures.

**How it showed.** After a rollback, the log passed the abandoned position and returned to the abandoned store. That store had no state past the fork, no state at all, or only an earlier build's.
On real processes, in the first case, a restored cluster answered 43 of 202 retries and 12 of 30 past reads wrongly.

**Cause.** Only the states' keys named a branch. The ledgers' objects were judged by their names, which both logs share.

**Fix.** The lineage records the time of each branch's first batch. Batch time never decreases, so a record after the branch's start with an earlier time is another log's, whatever the clocks did.
`AbandonedRecordScan` checks each ledger's newest record in the tails, the last segment and the last common checkpoint. It covers only the branches of which the store has no state.
The sequencers run it before a branch's first state, `FencedArchive` before reads and writes, and `PreviousStoreCopier` on its source. While a branch has no batch, any later record delays its first state.

A ledger that was idle after the fork has no such record. Its small last tail is rewritten by the next upload, but its snapshot stayed, and a restore from it lost the new log's transfers.
`restore` now skips a snapshot if the history has a record between the snapshot's last one and its end.

**Rejected, not built.**

| Design | Why not |
|---|---|
| A replica compares objects with its history, and reports a mismatch | One diverged replica could condemn a healthy store. Its own copy may be deleted, and the sequencers would have to wait for every ledger before their first state. |
| The sequencers compare the tails' marks with their log | They may have dropped those batches. |
| A restore checks that the checksums chain | A checksum covers whole batches with their sessions, which the history does not keep. |

**Wrong guess.** That a read on a replica without a catalog would show the store without states. It failed even without the fix, because it needed segments that the abandoned store lacked. The test now gives both logs one length.

**Cost.** The lineage grows by 6 bytes a branch, which earlier builds ignore, and each batch takes one more comparison on a sequencer.
After an ordinary restart the sequencers reuse the rollback check's scan. Otherwise a node that finds no state of the last branch makes several listings and reads for each ledger.
A faulty replica that lowered the times of all of a ledger's records in its last tail and segment could get such a store refused; `status` names the object. One altered record among correct ones of its branch cannot.

**Tests.** In `LogBranchTest`, these fail without the fix: both `RUNNING_COPY_WITHOUT_LATER_STATE` cases that were expected failures, `abandonedStoreWithoutAnyStateIsRefused`, `abandonedStoreWithTheStatesOfAnEarlierBuildIsRefused`,
`eachKindOfObjectShowsTheAbandonedLog`, `returnBeforeTheFirstOperationIsRefused`, `replicaWithoutACatalogReadsNothingFromAnAbandonedStoreWithoutStates` and `abandonedSnapshotOfAnIdleLedgerIsNotRestored`.
Its tests that keep the backup guard against false verdicts. On real processes, all three kinds of store are refused.

## What stays open

Each case also needs a store without a conflicting state.

| Case | Why the times prove nothing | Expected failure in `LogBranchTest` |
|---|---|---|
| The abandoned records are not older than the continuation, because the clocks were wrong | The log could have records with those times. | `abandonedRecordsThatAreNewerThanTheRollbackAreRefused` |
| An earlier build continued the log, or 256 branches have followed | No branch starts at the fork. | `storeThatWasAbandonedBeforeTheUpgradeIsRefused` |
| The disks were rolled back together with a downgrade, and upgraded again later. A model's independent test of the archive found it, and it repeats on real processes with this fix. | The states name a branch that the log lacks. So do a healthy store's after an earlier build's leader has emptied the lineage, and refusing those would be worse. | `storeThatWasAbandonedWithADowngradeIsRefused` |
| No tail, segment or common checkpoint has a record past the fork | An idle ledger's tail has only a mark there, which has no time. A restore omits that ledger's transfers until the tail is replaced. | `abandonedTailOfAnIdleLedgerIsNotRestoredBeforeItsReplacement` |

The known issues on a [lost catalog](segments-of-an-abandoned-log.md) and an [earlier build's checkpoint](checkpoints-of-an-abandoned-log.md) still fail with this fix: the first has no branch at its fork, and the second names no record.
