# The log is the archive's catalog

## Problem

The sequencers uploaded their state beside the ledgers' objects, and readers found objects by their keys. After a rollback of all disks, two logs wrote the same keys.
Each fix added evidence by which a node could recognize an abandoned store: a log id, branch tags, the times of records, a scan of every kind of object. Four tests still
showed stores with none of that evidence, whose backup mixed both logs.

## Decision

The log commits a manifest with the root of each ledger's tree, and a byte is used only if hashes lead to it from there. An abandoned object can then lie in the store without
harm, so a store needs to be refused only if its head is foreign. The tests that required an unrecognizable store to stay unchanged now require a complete and unmixed restore from it.

| Question | Options | Choice |
|---|---|---|
| What the log holds | The manifest's hash; or the whole manifest | The whole. With a hash, neither a follower nor the next leader can publish it, and a leader without its mount would stop the backup. The price is a second copy of the tokens in each snapshot. |
| How two zones agree on a root | Both build it at a cut position from the log; or one proposes and another verifies | The second. The cut was my first design, and it wrongly assumed that marks and snapshots are equal on all replicas. |
| How the head is found | Probing from the hint; listing; or both | Both. Once old manifests are deleted, a delayed publisher can recreate an old number and move the hint there, where probing stops. A listing alone can be damaged. |
| Whether an older head is an ancestor | Walk the parent hashes; or compare its branch | The branch, since the manifests between may be in no store. |
| The fence | An object of its own; or the next manifest number | The next number, so create-if-absent decides the race with the source. |
| Answers needed after a start of all sequencers | The leader's; or two sequencers' | Two, because one store can be a bare mount point. |

At first a replica wrote to any store that had the announced manifest. An abandoned store has it too, and the ported tests showed uploads there. The replica now also checks the branch of the next number.

## Garbage collection

My first rule deleted the difference between consecutive trees. It leaks every proposal that is not committed, so it was not built. The chosen rule gives each deletable key an epoch,
and deletes unreferenced keys up to the epoch of a published tree. Segments and id files are never deleted.

`model/garbage.pml` checks it with deletions that arrive arbitrarily late, and one rollback: no error in 6.2 million states for three generations. Each of its four rules is necessary.
Four generations were stopped unfinished at 166 million states and 15 GB. Safety does not depend on the grace period.

## An empty store, or a bare mount point

Claim: a node cannot tell them apart. In one execution the directory is the intended, empty store. In the other a volume will later be mounted over it. Every call returns the same in both
until that mount, so a node that ever deletes a local file in the first does so in the second.

| Attempted refutation | Why it fails |
|---|---|
| Require another device than the parent directory's | A store on the root file system is legitimate, and an NFS server can export its own bare mount point. |
| Read `fstab` and the mount units | It covers only declared volumes. |
| Let the operator write a marker | On a new cluster the operator writes it to the same bare directory. |
| Ask another zone | It works if that zone has another machine, and fails if all share the bare directory. |

The claim stands for a new cluster whose zones all see the same bare directory. Otherwise a store has a random id, and a replica deletes nothing until two zones have verified a root in the store with its id.

`BareMountPointTest` runs both cases from a cluster's first start. Writing it showed that the rule did not hold: the leader compared replica *slots*, so a standby counted as a second zone
beside its own zone's replica, and the two deleted their files after reading one private directory. It now compares zones. If a mount later hides a shared directory, queries of the deleted segments fail, `status` warns, and the bytes are still below the mount point.

I expected the id to replace `MountTable` and provisional stores. It does not: a cluster on one machine whose volume is unmounted would give the bare directory a new id, and all zones would read it. Both stay.

## Releasing a previous store

A replica forgets its previous store after a pass that has found every object in the new one. Three ways to pass without that remained:

| Gap | Fix |
|---|---|
| A mount replaced the store during some steps of a pass, and was undone before its end | Each step reads the store's id before and after its work. Another id discards the pass. |
| A pass skipped the objects that a restore had yet to copy, and the next one continued from its end | Such a pass releases nothing, and the first one after the restore's end starts again. |
| Any sequencer's store could end the restore | Only the store of the committed roots can. |

The third fix looked sufficient for the second gap, and is not: an operator's copy of a store has the same id.

On real processes I ran a store change under load, with a leader paused for two grace periods, a partial copy, and a directory that vanished during the copy. The old store was deleted as soon as `status` allowed it.
Both runs restored from the new store and verified, with 20,350 and 28,050 transfers. They also showed a false alarm: the provisional directory made the replicas report 170 objects as lost. They now report none until the store is confirmed.

## The check before a write

A replica read the announced manifest and its successor before each write, including up to 2 MiB of tokens in each. A cache would still have read each manifest once on each node, several times an interval.
The object now starts with its hash and its branch, and the check reads under 200 bytes (`LedgerRootsTest`).

## A tree that is lost everywhere

If every copy of a node is lost, the hashes of the deleted segments are gone. The replicas then archived nothing more, and their disks filled.

| Option | Result |
|---|---|
| Keep waiting | No backup of new history. But nodes that return, as after a late copy to a new store, repair everything. |
| List the store, and adopt the objects by their keys | An abandoned log's segment can have the same number and range. |
| Commit a tree with a gap | Archiving resumes, and a loss of a minute becomes permanent. |
| Commit a gap, and keep the lost root's reference in each successor | Chosen. The chain of hashes still leads to the lost nodes, garbage collection spares them, and the replicas merge them if they return (`LostTreeTest`). |

A replica that still has a segment of the gap adds it. A verifier that has neither the file nor its hash reads the object, and compares it with the digest that it has kept.

## An undecided operation

Roots ended at a mark that was known to be decided. After a restart during a stall the last mark never becomes decided, so nothing was archived, not even the sealed segments before the stalled operation. They now need only the decided position.

The segments *after* that operation still stay on disk (`UndecidedHistoryTest`). Sealing, the id partitions, the checkpoint's replay and the gateways' lookups all treat the deleted history as one prefix, and an undecided record is not equal on all replicas.

## No votes on segments

Replicas used to exchange the hashes of their sealed files, and to track which were copies without a vote. Certified digests and the committed tree answer the same question locally, so those five classes are gone,
with the tie that only an operator could end. One of their rules was still needed: a snapshot can hold sealed segments after its checkpoint, and its receiver proposes none until it has computed their outcomes.

## Replaced tests

| Removed | Replacement |
|---|---|
| `LogBranchTest`: `abandonedStoreWithoutAnyStateIsRefused`, `eachKindOfObjectShowsTheAbandonedLog`, `returnBeforeTheFirstOperationIsRefused`, `abandonedRecordsThatAreNewerThanTheRollbackAreRefused` | The same faults, after which a restore must equal the continued log: `abandonedStoreWithoutAnyManifestGetsAnUnmixedBackup`, `noKindOfAbandonedObjectEntersTheBackup`, `returnBeforeTheFirstOperationGetsAnUnmixedBackup`, `abandonedRecordsThatAreNewerThanTheRollbackDoNotEnterTheBackup` |
| `LogBranchTest`: `abandonedStoreIsRefusedAfterARollingUpgrade`, `abandonedStoreWithTheStatesOfAnEarlierBuildIsRefused`, `storeThatWasAbandonedBeforeTheUpgradeIsRefused`, `storeThatWasAbandonedWithADowngradeIsRefused`, `ownStoreWithTheStatesOfAnEarlierBuildKeepsTheBackup` | An earlier build's store has no manifest: `abandonedStoreWithoutAnyManifestGetsAnUnmixedBackup`, `ownRecordsKeepTheBackupWhateverTheClocks` |
| `LogBranchTest`: the case without a later manifest, in the three tests that require an unchanged store | The case stays, and requires that a restore from that store gives exactly one of the two logs. |
| `LogBranchTest.abandonedTailOfAnIdleLedgerIsNotRestoredBeforeItsReplacement` expected a correct restore while that ledger's replicas still use another store | It requires a refusal that names the ledger, and a correct restore once they have moved. |
| `LogBranchTest.alteredTimeInATailKeepsTheBackup` | `alteredTailKeepsTheBackup` |
| `LedgerObjectsRollbackTest`: a segment alone shows a rollback | A root alone shows it. A segment's key has no position. |
| `ArchiveOwnershipTest`: another log's store is not read | `AbandonedStoreTest`; every read is verified by its hash. |
| `LogLineageTest`: tags, fork positions and record times | `LogCatalogTest` |
| `MountTableTest.undeclaredBareMountPointIsRefused`, an expected failure | `BareMountPointTest` |
| `HistoryArchiveTest.scrubReportsAMissingSegmentUnlessItsCopyWasPending` | `PendingRestoreCopyTest.scrubReportsAMissingSegmentOnlyOnceItsCopyHasEnded`; `ArchiveUrlChangeTest.objectsThatAwaitTheirCopyDoNotCountAsDamaged` |
| `IdVerificationTest`: the scrub reports a damaged segment, or another ledger's | `ArchiveScrubTest` |
