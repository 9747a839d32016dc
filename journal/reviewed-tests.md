# Review of the tests that the four invariants replaced

**Problem.** The invariants ended the setups of many tests, and their authors replaced them. A model that had written none of the changes compared each with its predecessor.

| Test | Finding | Change |
|---|---|---|
| `RestoreFaultTest`, deferred copy | It required that no common checkpoint is copied, but never that one exists. | It requires one after `restore --resume`. |
| `TokenCheckerTest` | Stricter: an unconfirmed token is refused, and use no longer extends a cached verdict. | None |
| `SequencerClockTest` | The new test covered only clocks that are ahead, and its limit had no proof. | A case for clocks that are behind, and [the proof](limits-of-lost-ledgers-and-clocks.md) |
| `LockModel` | The third hop is the roots' vote, which the design requires. `DeadlineCheckTest` still fails a slower chain. | None; see [below](#a-chain-under-locks-near-its-deadline) |
| `IsolatedSurvivorTest` | Stricter: it also gives the operator's consent, and keeps its assertions. | None |
| `LogBranchTest.alteredTimeInATailKeepsTheBackup` | Deleted with its mechanism, but its fault and its promise remain. | `alteredTailKeepsTheBackup` |
| `DivergedReplicaTest`: corrected survivors | Three cases accepted a recomputation in place of a rebuild, without the audit. | They run the audit. |
| `divergedSurvivorCommitsNoOverdraft` | It shared the longer wait that only a conserved total needs. | The outcome is due 10 s after the submission again. |
| `copyOfAWrongOutcomeDoesNotOutvoteACorrectReplica` | It no longer showed that the copy came from the diverged replica. | It requires the snapshot again. |
| `outcome_conflict` | No test asserted it. | `replicaWhoseChecksExcludeTheOutcomeOfTwoSiblingsRebuilds` |
| `HistoryLostTest`, `BareMountPointTest`, `RestoreCommandTest.lostFirstSegmentWithoutASnapshotFailsUntilItIsRecovered` | Each has its proof, and tests the safest behaviour. Two limits were not in the fault model. | The [fault model](../docs/guarantees.md#limits-that-no-design-removes) lists all. |
| `KnownIssuesTest`: transfers that depend on a lost ledger | No proof, and no passing test | Both are [added](limits-of-lost-ledgers-and-clocks.md). The correlated case is costly, not impossible, so it stays a known issue. |

## Tests that failed on some commits

A scripted test has a fixed seed, but any change to a node shifts its delays. Running it with other seeds shows whether its assertion depends on them.

| Test | Cause | Change |
|---|---|---|
| `TickIntervalsTest` | The tick follows the mean latency, and the injected delay was random: 44 to 77 chunks against a minimum of 50, and 2 failures in 40 seeds. | A constant delay of 6 ms, and the range 70 to 95 in place of 50 to 110. 100 seeds pass. A minimum computed from the measured latency still failed 2 of 100. |
| `TokenLeaseTest` | It cut the gateway off before that knew a new token, so the connection was refused in 5 of 40 seeds. | It waits for the welcome. 100 seeds pass. |
| `OldRetryTest.lookupsEndSoonAfterTheLastOldRetry` | It allowed one lookup for each opening of the setup, but a refused opening is looked up again. | One for each attempt |
| `ForeignCheckpointTest` | It failed on every run until it was ported to keys with hashes. | None |
| `PlanPipelineThreadingTest` | On a busy machine an operation stayed undecided for 300 ms. The replica then asked its shadow, and the benchmark's runtime threw. A clock that runs 100 times faster showed it in both cases. | That runtime returns a closed link. |
| `WorkerFaultTest` | Two sequencers stopped on a shadow's request for roots, because its peer index is no node's. | Already fixed in `RootCollector` |

## A chain under locks near its deadline

Seed 5008617 misses its deadline on some commits, by 205 ms on the one that was traced. It has no fault. The model allows 6.0 ms for each link, and the calls fell steadily behind it: by 0.5 s at position 231,
0.9 s at 2,344 and 1.4 s at 3,579. A frame of retries was then refused as `overloaded`, and its client's backoff used up the slack of 1.5 s.

The model gives the other hops 1.25 times the mean latency and half a tick, but the roots' vote only the mean latency, although votes have a tick of 0.5 ms.
The system was changed first: at a low rate a vote no longer waits for a tick. The seed still missed its deadline, by 55 ms for the first late call.

A second review then found the model wrong by its own rule. It gives every hop 1.25 times the mean latency, because a round waits for its slowest message, and the
vote's hop was added without that factor. The hop now has it, and no allowance for a tick. **That loosens the limit of a link by about 5%.**

## A fence during a poll that a slow store has delayed

A seed wrote a fence 1.6 s after the archive had healed, and the cluster still committed a transfer 3 s later. All three sequencers' polls had started while the store
was slow and its manifests were damaged, and the simulator charges such calls after the task, so the polls ended 7 s after the healing. The check now
waits for one new poll before it writes the fence. Its deadline is unchanged.

## Two setups that depended on the schedule

| Test | Cause | Change |
|---|---|---|
| `LeafRelayTest.pausedRootMovesNoNodeToAnotherLeaf` | One leaf still had a fourth link from the cluster's start, which closed 1.5 s later without any fault. | It waits for three links before the pause. |
| `AccountScrubTest` | It found the damage at the first checkpoint, which was probably a full one after the openings. | It takes one more checkpoint before the damage. |

Their assertions are unchanged. Neither change has had a second review.
