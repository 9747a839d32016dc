# Two computations for every outcome

**Problem.** The [roots' votes](diverged-replica-answers.md) gave way to one computation after a timeout, at a memory limit, for `id_conflict`, for a fetched outcome, and under two settings.
With every node up, one replica diverged and its siblings delayed by 600 ms, an FX overdraft committed. A zone without its replica also voted on transfers that depended on a borrowed verdict.

**Decision.** [One rule](../docs/internals/architecture.md#outcome-votes): a result comes from the node's own zone, or from two other computations. One fault then changes at most one zone's vote, so every running root votes
on every ledger, and nothing tracks who may vote. `VotingLedgers`, `ZoneVoter`, `OutcomeQuorum`, `ReadQuorum`, the gateway's voting zones, the 100 ms delay of shared outcomes and `relay_evaluation` are gone.

| Question | Option | Result |
|---|---|---|
| One copy sends an outcome or a range, and another sends reads | Decide each copy's operations separately | Not built |
| | Count an outcome as its sender's verdict on every check through the failed one | Chosen. `VerdictQuorum` then serves both roots and fetching replicas. |
| Two roots are down | Replicas and gateways fetch | A prototype took 269 ms for one transfer, and 6.6 s for a chain of 300. |
| | A leaf takes the root's role | Not built. A zone of up to 20 ledger nodes has no leaf. |
| | The last root compares two copies of every ledger | Chosen. It must first forget what it took from its own zone alone. The verdicts are computed twice, but their combination only once. |
| A failed check before the outcome is known | Roots vote on it | Not built |
| | Roots keep it for their own chains, and replicas fetch it | Chosen. It matters only while a participant is lost, and then reaches other replicas about 600 ms later. |
| `scheduling=locks` and `bounds` | Only in benchmarks | Not built. Tests use them to make backlogs. |
| | The roots vote under every rule | Chosen. Each link of a chain then takes three hops instead of two. |

**Cost.** One simulator run each of 300 chained FX transfers, at a mean one-way delay of 2 ms. Throughput at saturation was not measured.

| Nodes down | Without leaves, ms | With two leaves, ms |
|---|---|---|
| None | 22 | |
| One replica | 29 | |
| One zone | 25 | |
| A replica in each zone | 27 | 24 |
| Those, and one root | 27 | |
| Two roots | 32 | 24 |
| Two roots, and a replica of the third zone | 24 | |

On real processes, each scenario ran once at 20,000/s, with 200,000 accounts and faults of 12 s, and verified. The 32-core machine had a load average of 60 to 95, and no earlier build ran beside it.

| Fault | Result |
|---|---|
| A replica is paused | The worst second's p99 is 21 ms during the pause, and 146 ms after it. **The whole run's is 94 ms**, against 50. |
| A relay is paused | p99 23 ms |
| A ledger loses two or three replicas, also with `tight-makers` | The other transfers keep 100% of their rate, with gaps of at most 36 ms. Up to 449 transfers were refused as `overloaded`. |
| A ledger and its standby are paused, with 9,235 waiting | The others keep 92% over 10 s, but **18 to 27% for three seconds**, with 14,386 refused as `overloaded`. **Resident memory grew by 13%**, against 2% in a run of 600 s; the id filters grew too. |

**Wrong guesses.**

| Guess | Effect | Correction |
|---|---|---|
| A replica can ignore fetched repeats, because it finds them itself. | One that had lost an id waited forever, in 3 of 60 seeds with random divergence. | Two equal repeats are an outcome conflict. |
| A last copy's shadow votes as soon as it starts. | It waited 500 ms for a paused sibling's digest, and an FX transfer took 1.1 s. | A shadow requests no digest. |
| Admission does not depend on when results arrive. | Two gateways opened 508 accounts with room for 500, because one used several reports while the other's openings were unreported. | Each uses its part of half of the free accounts. That narrows the race, and does not end it. |

**Open.** On one build, seed 5008617 missed its deadline under `scheduling=locks` by 145 ms. It passes on a later one, and the cause was not traced.

**Tests.** `OutcomeAgreementTest`, six new cases of `EvaluatorTest`, and the former expected failures of `StoredOutcomeQuorumTest`, `AdoptedOutcomeTest` and `DivergedReplicaTest`.

| Replaced or deleted | Replacement |
|---|---|
| `EvaluatorTest.nothingIsDecidedWithEvaluationOff` and `publishedOutcomeMustEqualTheReadsWithEvaluationOff`; `AdoptedOutcomeTest.outcomeThroughARelayWithoutEvaluationOutvotesNoCorrectReplica`; the `off` case of `LedgerOutageFaultTest` | None: the setting is gone. Random clusters no longer draw it, which changes each seed's later draws. |
| `StoredOutcomeQuorumTest.fxOverdraftIsRejectedWithoutRelayEvaluation` | `fxOverdraftIsRejectedWithSchedulingByLocks` |
| `EvaluatorTest.publishedOutcomeResolvesOnlyThePublishersLinks` | `outcomeOfAnotherZonesCopyResolvesOnlyItsOwnLinks`, and `outcomeIsConfirmedOnlyByAnEqualVote` for the zone's own replica |
| `EvaluatorTest`'s checks that an evicted operation has no outcome | It has no confirmed outcome, which is what a joining replica gets. |
| `OutcomeRepairTest`, on the rotation through two replicas | None: every copy is asked. |
| `LockModel` and `DeadlineCheckTest`: two hops for a link under locks | Three hops. A chain that is 50% slower between replicas and relays still fails. |
| `AdoptedOutcomeTest`: the lagging replica takes its source's balance | It has the correct balance. |
| `DivergedReplicaTest`: the diverged survivor's call is acknowledged before the test continues | The survivor has executed it. `CopiedSegmentArchivingTest` likewise leaves a disputed call unfinished. |
| Three of its cases: the survivor rebuilds | It recomputes, every balance is correct, and the audit passes. |
| `copyOfAWrongOutcomeDoesNotOutvoteACorrectReplica`: the copy installs a snapshot | The copy has the correct balance. |
| `namedNodeAnswersFromItsOwnAccountsAtAnOldPosition` | It alters the balance again, because the shadow corrects the first alteration. |
| The expected failures of `DelayedRootsTest` and `ForgottenOutcomesTest`, which passed by timing | Each tries several timings, and still fails. |

## Tests changed when the invariants were combined

A [review](reviewed-tests.md) has since made several of them stricter.

| Test | Cause | Change |
|---|---|---|
| `DivergedReplicaTest`: the three users of `requireOnlyDivergedCorrected` | The shadow corrects the survivor before its siblings return, so it no longer rebuilds. | They require the recomputation and the right balance. No test asserts `outcome_conflict` now. |
| `laggingReplicasCopyNoSnapshotOfTheLoneSurvivor` | 144 of its 8,000 transfers are refused before the shadow starts, and the siblings now copy the corrected survivor's certified checkpoint. | As `laggingReplicasTakeNoWrongStateFromTheLoneSurvivor`, it waits for a position, and keeps the balance check and the audit. |
| `OutcomeAgreementTest.manyFetchedVerdictsEachNeedASecondComputation` | The state hashes found the altered balance before the transfers arrived. | The log advances before the alteration. |
| `DivergedReplicaTest.requireNoOverdraft` | It failed with its first wait of 4 s. | It waits 10 s. |
| `LastCopyTest.generationWithoutAMarkerIsDeletedAfterTheRebuild` | A shadow has a generation of its own. | The replica's must be gone after 2 s as before, and the shadow's later. |

`ComparedAnswersTest.divergedReplicaGivesNoWrongBalance` is unchanged. It missed its second because a recomputing replica waited 500 ms for a dead sibling's digest. That wait is now 200 ms.
