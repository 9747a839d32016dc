# Certified checkpoints

**Problem.** A snapshot or fetched history could carry a sibling's error, so a copy was *unconfirmed* until hashes or two audits cleared it. That took over 1,000 lines
of rules, and a tie still needed an operator.

## Where to checkpoint

| Option | Verdict |
|---|---|
| Write checkpoints at common positions, and keep the last certified one beside the newest | The plan; not built. A common position lies inside a slice, where there is no cursor to resume from, and two checkpoints need two sets of id files. |
| Write at the replica's own cursor, and delay the rename until a later hash of the same execution matches a sibling's | Chosen. Every committed checkpoint is certified, and the stores did not change. |

The second is sound because execution is deterministic and the hash covers all earlier outcomes. A wrong checkpoint leads to a wrong hash, unless a second
error undoes the first, or a later update overwrites the wrong limit before any outcome depends on it.

Multiples of a position would leave a quiet cluster without common positions for hours, so they follow batch time. The existing account hash waits for every earlier
outcome, and so never completes on a stalled ledger. The new one omits undecided operations, and adds each when it is decided.

## Outcomes in fetched history

| Option | Verdict |
|---|---|
| Always drop them | Not built. Every catch-up would repeat the cold id checks, and fetch each FX outcome. |
| Fetch each piece twice | Not built. It doubles the bytes. |
| Ask the siblings for a digest, and drop the outcomes without two equal ones | Chosen |

The source is asked too. Otherwise a copy that has not yet verified its snapshot would count beside the replica that it came from.

## On real processes

Eleven nodes with 4 ledgers ran `tight-makers` at 30,000/s for 60 s, twice, on a machine that other work overloaded. Both runs verified, and each USD replica that stayed up committed 11 checkpoints.
In the second, one ledger node was killed for 10 s, and its ledgers were ready 11 to 13 s after the command to start it. No earlier build was timed beside it.

## Wrong guesses

- A tied balance read first waited 5 to 10 s for a third hash. `ComparedAnswersTest` requires the right balance within 1 s, so such a tie recomputes at once.
- Letting every copy vote is not enough by itself: five `AdoptedOutcomeTest` cases failed while one sibling's outcome could still arrive through a relay or a direct request.

## Ids and stored records

At first the state hash read no id file and no record. A file that a defect had written wrongly, with valid checksums, reached every copy of that snapshot.

| Option | Verdict |
|---|---|
| Put the keyed hash of each id in the state hash | Not built. Replicas may have different values of `hash_secret`. |
| Hash the claims alone | Not built. Cold checks end at different times, so the sums would differ at a common position. Operations that have claimed nothing are summed too. |
| Read each run back after it is written | Not built. It would repeat every merge's read. A merge passes a wrong input on to the next checkpoint's comparison. |
| Store a segment's digest in its footer | Not built. Migrated segments could no longer keep their bytes. |
| Store it in each prefix of segments | Not built. A repair needs the digest of one segment, and a backfill would have to read each segment again. |
| One file of cumulative digests | Chosen. With it a replica finds an altered segment alone, so the votes on segments were deleted. |

No seed needed certification until `InheritedErrorFault` left the wrong replica as the only source of a copy. Without certification, 2 of the first 24 `NO_FAULTS` seeds then failed.

The id intervals and the evicted domains depend on when buffers were flushed, so replicas cannot compare them. They first had checksums in memory, and each step checked the endpoints of its
input. An interval that was wrong with a valid checksum then reached a snapshot, and its copy agreed that a retry was fresh. One check now replaces those: each encoded manifest must cover the previous one and the ids flushed since.

| Option that was not built | Why |
|---|---|
| Make the intervals a function of the log, and certify them | They depend on flush times and on each node's memory, and sealing has no position at which two replicas could compare them. |
| Check them against the records of a snapshot | It would miss the deleted segments. |
| Take the union of two siblings' intervals | The summaries that route a search would still come from one. |

## An error that ends before the comparison

A sibling confirms a hash at the checkpoint's cursor or later. That assumed that the replica executes correctly in between. A random seed made an overdraft limit wrong
during a capture and right again before the comparison, and the wrong checkpoint was certified.

| Option | Result |
|---|---|
| Checkpoint only at common positions | Complete, but relays would have to end slices there, and a checkpoint whose position the siblings have forgotten would have to be abandoned. Not built. |
| Check each checkpoint against the previous one and the history | It decodes every record once more on every copy. Not built. |
| Check the checkpoint against the matched hash and the history between them | Chosen. The account hash is a sum, so `DecidedAccounts` adds the terms of the operations that committed in between, normally for under a second of traffic. Its cost is not measured. |

The stored amounts, intervals and verdicts of undecided operations had the same gap: the compared hash came from the live graph.

| Option | Result |
|---|---|
| A load derives them from the records | An interval depends on the account's terms at that position, and a later update may have replaced those. Not built. |
| Decode the bytes into a second graph, and let it follow the first | It doubles the heap of a backlog. Not built. |
| One pass over the stored bytes, given the confirmed verdicts and outcomes | Chosen, as `StoredGraphCheck`. With all verdicts known, each queue is independent. It runs in the background, and its cost is not measured. |

## Replaced tests

| Test | Replacement |
|---|---|
| Setups that asserted that a copy has its source's wrong balance, in `DivergencePropagationTest` and `DivergedReplicaTest` | They assert the correct balance |
| `relaysConfirmFetchedHistoryWhileTheThirdReplicaIsDown` | `replicaWithFetchedHistoryCertifiesWhileTheThirdIsDown` |
| `fetchedRecordOutvotesNobodyAfterTheRelaysHaveLostTheirDisks` | No operator acts; the altered replica may rebuild |
| `oneReplicaThatReceivesAWrongOutcomeKeepsItsStateUntilTheThirdReturns` | `oneReplicaThatFetchesAWrongOutcomeNeedsNoThirdToCorrectItsSource` |
| `divergedReplicaThatReceivesTheRightOutcomeRebuilds` | `divergedSurvivorRestartsFromItsCertifiedCheckpoint`: the error no longer reaches the disk |
| `restartsDuringAnOutcomeConflictLeaveNoTie` expected a conflict | It expects the correct balance at that point |
| `ComparedAnswersTest.balancesThatNoThirdCopyDecidesAreRefused` | `balancesThatNoThirdCopyDecidesAreComputedAgain` |
| `CopiedSegmentArchivingTest.statusNamesTheMissingConfirmationOfACopyOfTheOnlySibling` | `replicaThatFetchedFromItsOnlySiblingConfirmsItsSegments`; `UnconfirmedReceiptsTest` checks the warning |
| `AlteredSegmentTest` cases whose copy had the altered segment | `snapshotOfAnAlteredSegmentIsRefused` |
| Assertions on the events `snapshot_confirmed` and `fetched_history_confirmed` | Removed with the events |
| `RestoredBackupTest.copyIncludesIdFilesThatTheSnapshotDoesNotListAsArchived` | Same assertions. Its setup needed a checkpoint to fall before a partition's upload by chance; the archive is now full for that time. It passed with 20 shifted start times. |
