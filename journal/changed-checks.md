# Review of the changed checks

This is a model's independent review of each change since `d98f370` to a test, checker or simulator, and of the new tests. That model wrote
none of those changes. No released fixture, formal model or CI script changed.

## Weakened, and made strict again

| Check | Weakness | Now |
|---|---|---|
| `LayoutHeapTest`, the small move | A fixed wait extended its deadline from 60 s to 123 s. | 60 s |
| `PublishedLog` | It looped on a valid empty batch, and its correction accepted any checksum there. | All batch ends at one position must be equal. |
| `RestoredBackupTest` | It lost its case with no later transfer. | The case is back. |

The product passes all three.

## Accepted

| Check | Verdict |
|---|---|
| `TransferLinesTest` | The old test took a valid U+FFFD for bad UTF-8. The new one uses an invalid byte, with the same assertions. |
| `snapshotsKeepTheLowestNumbersThatFit` | Same data and final assertion, plus a memory bound. |
| `OldRetryTest` | `waitForAgreement` is back. |
| `SubmissionChecker`, `ResultChecker` | Stricter than at `d98f370`, and looser than before lookups existed, when each duplicate needed a log entry. The first compares totals of lookups, and the second requires no entry for a true repeat. |
| `ResendObserver` | It excuses a duplicate only after another attempt that was not refused, or an earlier outcome. |
| `ArchiveOutageTest` | With ordered ids the old bound fails with 0 waiting, because those retries are refused. It applies again to unordered ids. |
| `LongRunScenarios` | Stricter: it uses the id budget of `init`. That memory check and the audit's 300 s deadline keep their limits, and are known issues. |
| `RecoveryFaultTest`, `ArchiveTest` | A missing archive directory is now an outage, so they create it. Same assertions. |
| `RestoreTest.idRunsAboveTheObjectLimitAreRestored` | With the old limit of 20,000 bytes the restore is correct, but the largest run has 19,456. The lower limit splits runs again. |
| `LayoutHeapTest`, the large move | It could not both finish and fit. The budget assertion is unchanged. |
| `ArchivedSnapshotTest` | With the old workload, a restore skipped even an intact newest snapshot, so the test could not fail. |
| `RestoredBackupTest` | It dropped `id_interval_limit`, and also passes with it. |
| `LostLedgerBacklogTest` | The lost ledger got more heap, because it otherwise admits only 7,840 of the 8,000 transfers. Refusing the rest is allowed, and the healthy ledgers' limits are unchanged. With the old heap, all assertions but the counts pass. |
| `AccountFileTest`, `CongestionFaults` | Short rows are now refused, and scripted debits need funded accounts. |
| `RestoreTest.positionIsNotAfterTheSequencersLastUpload` | The state now has several objects, so it rolls back all of them. Same assertion. |
| `LeafRelayTest`, read hedges | Seed 1 reached 30 and had to stay below it. In the author's runs of 30 seeds, `d98f370` also missed that limit once, and the means were 16.3 then and 15.9 now. A mean below 21 over 20 seeds detects a smaller general increase, but bounds no single run. |
| `ClientSessionTest.slowFrameCausesOneMoveAndIsNotSilence` | Its predecessor required the client to stay on a degraded gateway. It requires exactly one move, over ten times as long. |
| `SimulationTest` | No earlier regression seed draws the new file faults or random congestion. New messages still change their schedules. |

## Replaced reproducers

Four scripts could no longer set up their fault. Each replacement keeps its verdict, and ran once on each build. The last two only add the new
checkpoint checksum, which `d98f370` lacks, so the originals ran there.

| Fault | At `d98f370` | At `7b8fff4` |
|---|---|---|
| Truncated checkpoint, then a restore | The restored cluster never becomes ready. | Correct balance |
| A page of another id run | 330 acknowledged ids are not found. | None of 2,000 |
| Move from a diverged replica | The wrong balance stays. | Both wrong copies rebuild. |
| `verify` of a diverged replica under load | It passes. | It reports the mismatch. |

## New tests

By reading, each can fail; the review did not remove the fixes to see that. Eight classes with new wall-clock timeouts passed
on one core of a loaded machine, and `HexmoorClientTest` passed 40 repetitions. Its `errorFromAListenerStopsNoOtherDeadline` has the smallest
margin: a pause of 1 s before a send would fail it.

## Second review

Another model read the changes to existing tests in `72964f4..9f98352`. It wrote none of them and ran nothing. No checker or simulator changed.

| Check | Verdict |
|---|---|
| `HexmoorClientTest.errorFromAListenerStopsNoOtherDeadline` | Accepted. A stopped deadline still fails it, after 30 s instead of 60 s, and the pause above no longer does. The result assertion is looser: any retryable code passes, even a refusal of a sent transfer. `ClientSessionTest.expiresShortTimeoutBehindLongerOne` requires `TIMEOUT` there, but has no throwing listener. |
| `ReplicaDamageTest.journalWithACatalogsContentStopsNoNode` | Stricter: it must now pass. `journalWithASegmentsContentStopsNoNode` shows the open bug, with the same assertions and expected failure. |
| `ArchiveTest.recreatedDirectoryIsProvisionalUntilItIsConfirmed` | Same assertions. It also clears the sticky bit, as the documented confirmation does. A new test requires that deleting only the marker confirms nothing. |
| `SequencerClockTest`, `OldRetryTest` | The extracted setup keeps its values, order and limits. Both gain cases. |
| `MisplacedMetadataTest.version2BaseThatContradictsASegmentRangeIsRefused` | It adds a lost catalog. The expected text is shorter because the message changed; the exception type and the segment assertion remain. The new expected failure is a separate case. |
| `AccountFileTest`, `BackfillTest`, `ClusterCommandTest`, `DependencyGraphTest`, `LogRepairTest`, `SnapshotTest` | Added cases only. |
