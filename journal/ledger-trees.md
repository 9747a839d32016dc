# Ledger trees

## Problem

An object's key had only its ledger and number, so another log's or ledger's object could have the same key and valid checksums. Each such case had its own
check: receipts, owner marks, history tips, a fence and repeated listings. Four expected failures remained, in which an abandoned tail, segment or checkpoint,
or another ledger's segment, passed all of them.

## How two zones get the same root

| Option | Result |
|---|---|
| The leader names a position, and every replica computes the root for it | Not built. Marks, snapshots, the order of accounts in a checkpoint and id summaries differ between replicas, so each would need a canonical form or stay outside the tree. |
| One replica proposes a root, and another zone verifies it | Chosen. The verifier reads the proposal from the store, so a commit also proves that two zones see that store. |

The verifier recomputes segments, summaries and tails, so each summary is now built twice. For the other kinds it checks less:

| Kind | What protects its reader |
|---|---|
| Checkpoint | The verifier compares the account hash, and the reader computes it again |
| Snapshot | Its checkpoint is certified. The verifier only checks that the files exist, since reading them would delay the tails. |
| Id file | Only a replica whose own index names that hash reads it. So a partition no longer waits for an equal one of a sibling. |
| Marks | The log refuses a wrong cursor |

## The tree

A copy-on-write B-tree with 32 entries a node. Its shape may depend on its history, because only one replica builds each root. With 100,000 entries, `LedgerTreeTest` bounds
an append at 7 new nodes, and the append with its comparison at 6 node reads. Larger trees, the CPU cost of SHA-256 and the request rate were not measured.

Each deletable key has a generation or position, and a successor adds only later ones. A delayed deletion therefore cannot remove an object of a later tree.
Segments and id files are never deleted, at the cost of keeping those of rejected proposals.

## What failed

- A progress object for each replica, kept in the store, was to replace all probing: an emptied store or an older copy states what to check again. Three tests of partial copies failed, because such a copy can have the progress
  without the segments. Each replica now also samples eight segments an interval.
- The first version released a previous store once every object was copied or lost. A partly moved store answers that objects are missing, so it would have been released too early. It now stays while any only copy is lost.
- A rebuilt replica started its backfill before it knew a root, took every segment from its siblings, and so got no marks. It now waits up to 5 s for a root.
- A root whose nodes were lost from the store and from every replica could have no successor, which stopped the archive for good. Such a root now counts as an empty tree.
- The comparison of segments between siblings was to be deleted. It stays: a cluster without an archive has no tree, and no certified hash covers the outcomes in segments that a snapshot has copied.

## Replaced tests

| Test | Replacement |
|---|---|
| `ArchivedHistoryTest`, 5 cases | `ArchivedRecordsTest`. The two races with listings became `treeStaysReadableAfterItsTailIsReplaced`. |
| `HistoryArchiveTest.scrubReportsAMissingSegmentUnlessItsCopyWasPending` | Removed with its flag. `ArchiveUrlChangeTest.objectsThatAwaitTheirCopyDoNotCountAsDamaged` has the promise. |
| `ArchiveLagTest.tailsResumeWhileOldSegmentsAreConfirmedAgain` | `tailsResumeAndSegmentsStayArchivedAfterDamagedResponses`: nothing is confirmed again |
| `SealedIdsTest`: the emptied archive, the provisional archive and the scrub | `ArchivedIdFilesTest`, on a whole cluster |
| `SealedIdsTest.anUploadedPartitionThatNoSiblingHasBuiltIsNoLag` | `partitionsCountAsLagUntilATreeHasThem` |
| `SealedIdsTest.snapshotKeepsTheFilesThatAreArchivedAndDeletedMeanwhile` | Its last read uses an unread file, since the cache now keeps the others |
| `ForeignCheckpointTest.checkpointOfAnEarlierBuildIsCheckedToo` | `pastAccountsFollowTheReplicasOwnLog`: no checkpoint names a record now |
| `AbandonedStoreTest.outvotedSegmentIsNotReplacedByTheAbandonedLogs` | It expects the problem "different stores" in place of the lag warning |
| `ArchiveUrlChangeTest`: the partly moved store, and that of another log | They remove or replace a segment, in place of the cluster's state |
| `ArchiveUrlChangeTest.checkpointsAfterTheLastArchivedSegmentAreNotCopied` | `checkpointOfAnotherLogIsNotCopied` |
