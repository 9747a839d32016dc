# Divergence in the simulator

## Problem

The only divergence that a seed drew was one altered opening on an idle cluster without other faults. No quorum ever
disagreed, so the 1,000 fixed seeds did not test the rule of two computations.

## Design

`DivergenceFaults` picks one copy of one ledger in a run with random faults. It alters that copy's state, verdicts, input or ids up to 20 times,
and sometimes crashes all of its siblings, or all but one, at that moment. Its zone counts as the one with damaged disks. The
faults have their own random source, so the regression seeds keep their draws.

## Mutations before the archive had manifests

Seeds 0 to 999, with divergence in 35% of the runs with random faults, with or without an archive:

| Code | Failed seeds | Failures |
|---|---|---|
| Unchanged | 2 | A wrong outcome in the archive |
| A last copy answers reads alone, as it did before the shadow | 11 | Those 2, and 9 wrong reads |
| `Quorum` and `VerdictQuorum` accept one computation | 54 | Wrong outcomes and reads, rebuilds of correct replicas, and stalls |
| `Inbox` ignores the input hash | 4 | 2 wrong reads, a stall, and 1 of the unchanged code's failures |
| Checkpoints commit without certification | 0 | |

## Findings at that time

- The seeds did not test certification. That needs a checkpoint of diverged state before any hash comparison, and then a copy of it while no other sibling runs. `InheritedErrorFault` now does that.
- The archive had a diverged replica's wrong outcome in seeds 254 and 939. The likely cause is that one replica alone uploaded a tail.
- In 3 of the first 60 seeds with forced divergence, a diverged replica never decided an FX transfer. Fetched outcomes that said "repeat" were ignored, so a replica that had lost the id waited forever. They are now a conflict.

## Divergence together with the archive

Divergence is now drawn with an archive too, and again in each store change, rollback and restore. A cluster has one such copy for its whole life, because its errors can stay latent.

| Failure | Seeds | Cause | Change and test |
|---|---|---|---|
| A correct replica rebuilt: "the sealed record has no outcome" | 6 of 1,000; 5 of 3,000 | A recomputing replica reads its stored outcomes as undecided, and a cold id check took that for damage. | The retry waits for its original. `RecomputedRetryTest` |
| A node stopped: "account already exists" | 6 of 3,000 | Its id file had lost an opening, whose retry it then executed. | That replica rebuilds. `InheritedErrorTest.replicaWhoseIdsLackAnOpeningRebuildsAtItsRetry` |
| Sealed segments are equal | 24 of 600 with forced divergence; two were traced | The check was wrong: a correct verifier had rejected a diverged proposer's root. | The event names the proposer, and either side may be the damaged one. |
| The same | 2 of 11,000 | The check was wrong: a replica could not read the committed tree for four intervals, and its siblings rejected its replacement. | `UnreachableTreeTest`. The replica's `archive_tree_lost` is still a false alarm. |
| The same | 3 of about 14,000 | A new leader passed on a proposal together with an older root than its parent, so correct verifiers reported a conflict. I first took this for the previous cause. | It waits for that root's announcement. `RootCollectorTest` |
| A correct replica rebuilt after it had copied a snapshot | 1 of about 15,000 | Its source had captured a checkpoint during a `VERDICT` fault. The fault then ended, and the next comparison used the present hash. | The history must now [lead from the checkpoint to the confirmed hash](certified-checkpoints.md#an-error-that-ends-before-the-comparison). `InheritedErrorTest.errorThatEndsBeforeTheComparisonIsNotCertified` |
| Replicas kept needing their previous store | 1, forced | A rollback had undone the log's record that a restore had ended. `status` asked for `restore --resume`. | The simulated operator runs it, without the old store. |
| `restore --resume` named a lost segment | 1, forced | The restored cluster had sealed it itself, the simulator had damaged it, and no replica had repaired it yet. | The operator repeats the command. An object of the source must still be copied at once. |

One forced seed of an earlier build had failed "a read reflects a prefix". It was not reproduced. Without the verifier's comparison, a seed fails in that way.

## Mutations of all four invariants

Each row removes one mechanism, and runs the seeds of `SimulationTest` from 0 on. Where a row gives the first failing seed, the run stopped there.

| Mutation | Failing seeds | Broken promise | Earlier count |
|---|---|---|---|
| `Quorum` and `VerdictQuorum` accept one computation | First: 8 | Serial equivalence | 54 of 1,000 |
| `Inbox` ignores the input hash | First: 44 | Replicas agree without rebuilding | 4 of 1,000 |
| Checkpoints commit without certification | 1 of 250 | A read reflects a prefix | 0 of 1,000 |
| `RootVerifier` compares no entry | 1 of 250 | A read reflects a prefix | |
| The publisher accepts any head | First: 81 | An abandoned store is unchanged | 7 of 250 |
| A replica writes to a store without the committed manifest | First: 14 | The same | 5 of 250 |
| No object's hash is compared | First: 14 | Among others, the archive holds the whole history | 22 of 250 |
| `RollbackCheck` reports only a fence | 2 of 250 | A cluster that is behind its archive admits nothing | |
| `RollbackCheck` ignores a fence | 11 of 250 | A fenced cluster admits nothing | |

The migration is not drawn, so only scripted tests hold the invariant of one format.
