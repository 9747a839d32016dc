# Two computations for reads

**Problem.** Balances, queries and looked-up retries each compared two answers, and each fell back to one: after 500 ms, after half of
the timeout, or when the siblings refused. A replica also took an id result from any one sibling. `SingleComputationReadTest` moves one
unit between two accounts of one replica, stops the third replica, and delays the second by 1.5 s. The old code returned a wrong
balance, page, statement, lookup, log page or retry in 10 of its 12 cases. `OldRetryTest.oneSiblingsWrongIdResultIsNotTaken` failed too.

**Decision.** `Quorum` counts agreeing computations, and has no clock. `ReplicaCall` keeps as many attempts active as the quorum lacks
answers, so a timeout only adds a route. A cut-off from the sequencers' log needs two sequencers. A query that names a node stays
uncompared, because `verify` uses it to compare the copies.

| Option | Result |
|---|---|
| Identify a computation by its zone, with the standby as a fourth | Built first, and replaced: a ledger can have two standbys, a move target and shadows. The peer index identifies each. |
| Count a retry's originals across its ledgers, as before | Rejected by reasoning: replicas of two ledgers can have stored the same computation's outcome. |
| Ask every replica at once | Rejected by reasoning: a scan of all accounts would run on three or four nodes instead of two. |
| Keep the relay's timer for a balance with one answer | Deleted. The gateway already repeats an unanswered read. |

**What failed.**

- Requiring two siblings for an id result ends the old way to finish a transfer whose archive fails between its lookup and its execution.
  Only the one replica that answered the lookup had the result. A lookup that needs the archive now runs on two replicas
  before the operation is admitted. Any other fresh id is still looked up on one.
- A sibling that only the relays can hear used to be ignored after 500 ms. Queries now reach it through its relay, as lookups did. A
  query that waits for its position is silent too, and would be sent to each replica twice, so a replica acknowledges it once.
- A last copy's reads wait for its shadow. After a sibling's pause they first took up to 1,221 ms in the simulator, because the shadow
  waited 500 ms for that sibling's digest of the outcomes. A shadow now skips that check.
- With two zones down, no relay follows the log, so the shadow stopped and `LeaderlessReadTest` got no answer. Any reporting relay now keeps it running.

**Cost.** Data that only one replica can read, as when the others need an archive that is down, is now refused with a retryable error.

## Replaced tests

| Test | Replacement | Why |
|---|---|---|
| `QueryFaultsTest.pausedAndCrashedReplicasAreBypassedAndThenAvoided` | `pausedOrCrashedReplicaIsBypassedAndThenAvoided`, with the same limits, and `singleAnswerIsNeverReturned` | It required an answer from one replica. |
| `QueryFaultsTest.slowQueryRunsOnOneReplica` | `slowQueryRunsOnOnlyTwoReplicas` | The same |
| `QueryFaultsTest.laggingReplicaGivesNoStaleAnswer`, `lookupWaitsForItsOwnOutcome` | They advance a second replica. | The same |
| `HungArchiveTest.hedgedConfirmationAwaitsTheOnlySiblingThatCanAnswer` | The third replica stops after the setup's retry. | That retry had one readable replica. |
| `AnswerComparisonTest.earlierReleaseThatIgnoresTheEndPositionFailsNoEmptyPage` | None | No node of an earlier release joins a cluster. |

## Budgets and queues

`FairBudget` has the rule that an owner may use half of what the others leave. `FairQueue` serves query permits, large balance reads,
large requests and HTTP uploads. `FairExecutor` and the submission queues keep their own order, by time used and by cost in flight.
