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

The first replacement was not kept, so it was written again, without an independent check. The original stops if a later full checkpoint exists, which is now the repair. The replacement
accepts one only after the node has logged `checkpoint_damaged`, and is otherwise equal. The restored balance is correct.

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

## Third review

A third model read the changes to existing tests, helpers and the simulator in `0d0b077..1b315c26`. It wrote none of them.

| Made strict again | Weakness | Now |
|---|---|---|
| `statusWarnsForTheLengthOfAnArchiveOutage` | The old times asserted the late warning. The new ones allowed a warning after 50 s, and dropped the check at 130 s. | None at 58 s; one at 62 s and at 130 s |
| `lookupsEndSoonAfterTheLastOldRetry` | It excused any number of lookups during the setup. | At most one for each call of the setup |
| `LostLogTest` | Reports from every zone are right, but it would also pass if the leader admitted nothing. | The new log must grow. |

The product passes all three.

| Accepted | Verdict |
|---|---|
| `EmptyIdCovers` | The five cases need sequenced retries, which gateways now prevent. Their limits are unchanged, and new cases without it require that none is sequenced. |
| `chainGivesEntriesOnlyToTheLegsOfItsAccount` | It subtracts exactly the 672 bytes by which a queue's charge grew. The entry count is unchanged. |
| The balance injectors | A changed total no longer reaches a vote, so the voting tests conserve it. The two former expected failures keep the old fault, and their conserved variants are known issues. |
| `followsJumpOfFiveOfTheNineClocks` | Its predecessor required what `twoWrongClocksExpireNoTransfer` forbids. Same assertions. |
| `OnDemandFileTest` | The mode that held a descriptor is gone; `SnapshotSegmentTest` covers the hard links that replace it. |
| `RestoreTest` | It takes over the check that `completeCopy` no longer makes. |
| `TokenTableTest` | It now starts a term before each measurement, as the upgrade does. The growth must still be 0. |
| `TokenCheckerTest` | The old outage cut off the sequencers too. That exact case is still an expected failure, as `isolatedNodeRefusesATokenRevokedJustBefore`. |
| The other removals of `@ExpectedFailure` | Their assertions and workloads are unchanged. Some fixes cover only part of the promise, such as account pages but not balance reads in `divergedReplicaGivesNoWrongAnswer`; the rest has new expected failures. |
| `Supervisor`, `SimulatedProcess` | Stricter: an imbalance fails a seed, and `Membership.doWork` runs. The simulator's new faults are off by default. |
| `LateOutcomeFault` | It skips the new marker files when it parses generation numbers. |

**A test that failed by chance.** `siblingsTakeTheResultsOfTheReplicaThatAnsweredTheLookups` failed at `3e19a721`, although all replicas agreed. With a probability of 0.2, `FinalAudit`
also waits until no node reports a problem, and any change to the schedule can alter that draw. The test waits during an archive outage, which the leader rightly reports.
It now always allows that problem, and no other. This review made that change, so it has had no independent check.

A model that did not write it checked the change to `FinalAudit.waitForAgreement`. Other callers behave as before, and the one test allows only the archive problem that it injects.

## A restore test that assumed where the snapshot ends

`RestoreCommandTest.damagedSegmentAfterTheSnapshotNeedsConsent` failed after unrelated commits had changed the simulated schedule. It damaged the first block of the segment with
positions 2,095 to 2,254, but the newest snapshot was now decided through 2,218 and held its own copy of that segment. `restore` read neither that block nor inherited the object, and was right to succeed:
in a simulation of the same case, the restored cluster served the whole log and archived the segment again, byte for byte.

The test now first removes each snapshot that is decided past the segment's start, and requires that another remains. Its workload, damage and assertions are unchanged.

## Fourth review

A fourth model read the changes to existing tests and helpers since `1b315c26`, commit by commit, and the new tests. It wrote none of them. No fixture, formal model or CI script changed.

| Made strict again | Weakness | Now |
|---|---|---|
| `StalledCaptureTest` | Its named queries no longer waited, so it no longer showed that a waiting one blocks no page. | A case at the latest position has the old assertions. |
| `readsOfAStalledAccountDoNotAccumulateOnReplicas` | It counted attempts, and allowed any number of answers to each. | At most one for each replica |
| `damagedSegmentAfterTheSnapshotNeedsConsent` | The correction is right, but also dropped the valid case of a snapshot that ends inside the segment, before the damage. | Two cases keep such a snapshot. |
| `damagedListingsOfThePreviousStoreHideNoObject` | Every object could arrive after the previous store was released. | Only the newest partition may. |
| `copyAndItsSourceConfirmNoAlteredSegment` | A fixed wait replaced the wait for readiness. The correct replica now stays unready, because it has fetched records into the disputed segment. | It must catch up, and report only the dispute. |

The product passes all five. These additions have had no independent check.

**`statusWarnsForTheLengthOfAnArchiveOutage` was wrong, and the product did not regress.** The lag counts from the oldest record that the archive lacks. The test started its outage 3 s after
the setup, whose first upload comes at a random time within 15 s, so the warning rightly came after 58 s. Of 12 seeds, only one avoided that, both at `f4cebf5b` and at `c7d5ed3b`. It was the test's seed until `d872c913`
changed the schedule. With the added wait the lag starts at 0, and the warning comes after 61 or 62 s in all 12 seeds, at those three commits and at `29f72e21`.

| Accepted | Verdict |
|---|---|
| `divergedUploaderIsOverruledAndDeletesOnlyRepairedSegments` | Keeping wrong files was the bug. It requires a repair of each deleted segment, and none on a correct replica. |
| `DivergencePropagationTest` | The restart case must now pass, unchanged. The tie needs relays that have lost their disks, and keeps its assertions and an expected failure. |
| `retryAtTheStartOfAnOutageDuringAnUpgradeStallsNoFreshTransfer` | Its replies now have the format of `d98f370`. It fails if the gateway trusts them. |
| `LibraryConnection` | It waives the order after the same refusal as at `d98f370`, a documented exception. Since `3f035b87` the old text had matched nothing. The refusal now also covers slow replicas. |
| `restoreEndsBeforeALedgerThatHasUploadedNothing` | Such a ledger has no upload marker either. The old setup is now a loss, in `addedLedgerWithoutAnyOfItsObjectsNeedsConsent`. |
| `ComparedAnswersTest` | The former expected failures keep their faults. The outcome must now be `INSUFFICIENT_FUNDS`, not just uncommitted. |
| `AlteredSegmentTest` | It has more USD transfers, so that a copy takes a snapshot. The former expected failure also passes with the old workload. |
| `LostLedgerBacklogTest`, `SequencerClockTest`, `StoppedCopyTest`, `WideBoundsTest`, `SequencerGroup`, `SimulatedRestores` | The extracted helpers keep their values, order and limits. |
| `ModelReplica`, `IdIndexFixture` | They follow the product's captures and scans. The expected answers are unchanged. |
| `stoppedVoterWithTheSmallestCreditKeepsNoCharges` | It can fail: it does if `findCreditSource` ignores the lag. It misses a stopped voter that supplies only the credit's size, or only its position; `LedgerMonitorTest` covers the position. |
| The replacement of the truncated-checkpoint reproducer | By reading: only its setup check differs, and only after `checkpoint_damaged`, which is logged when a snapshot meets the damage. The fault and the verdict are unchanged. |
| `DivergedReplicaTest`, `SimulationTest` and the rest | Added cases, or a removed `@ExpectedFailure`. |

By reading, each new test can fail. With the old `PreviousStoreCopier`, three of the four damaged-listing cases fail; the one on summaries passes. `LogCommandTest`, `AccountOpenerTest` and
`followerFailsOnAnUntrustedCertificate` run a real client, and none asserts a duration; the last has a timeout of 60 s.

## Fifth review

A fifth model read the changes to existing tests in `dd8b443d..0f30a9b6`. It wrote none of them. No simulator check, seed, fixture or CI script changed.

Undoing [the correction of short clock jumps](clock-source-jump.md) deleted five tests of `SequencerClockTest`. The review ran all five unchanged at `0f30a9b6`.

| Deleted test | Result | Now |
|---|---|---|
| `schedulingJitterDelaysNoBatchBeyondThePause`, `ignoresJumpOfAGatewaysClockSource` | They pass without the correction, so deleting them weakened the suite. | Restored, with their limit of 2 ms |
| `cutoffAfterAShortJumpDoesNotAdvanceTheTime`, `ignoresShortJumpJustBeforeAGatewayConnects` | They show the open bug through a cut-off and a new connection. The second also failed with the correction. | Restored as expected failures |
| `everyBatchAfterAShortJumpIsWithinTheRoundingError` | All six cases fail. | Not restored: `@ExpectedFailure` takes no parameterized test, and `ignoresShortJumpOfTheLeadersClockSource` shows the same path. A fix should take it from `dd8b443d`. |

| Accepted | Verdict |
|---|---|
| `ignoresShortJumpOfTheLeadersClockSource` | It is an expected failure and a known issue again, with the same jump and limit. |
| `AnswerComparisonTest`, `ComparedSearchesTest` | Stricter: three expected failures must now pass, with their faults and assertions. |
| `AdoptedOutcomeTest`, `AlteredSegmentTest`, `ForeignCheckpointTest`, `LeaderlessReadTest`, `LostLedgerBacklogTest`, `RestoredBackupTest` | The extracted methods keep their values, order and limits. Each class gains cases. |

## Sixth review

A sixth model read the changes to existing tests in `8985caef..31a1203d`, and two replaced reproducers. It wrote none of them. Its own added tests have had no independent check.

| Made strict again | Weakness | Now |
|---|---|---|
| `damagedObjectKeepsTheOldArchiveUntilItIsRecovered`, `idFileThatIsLostBeforeTheCopyNeedsConsent` | They had required a failure that was the bug, so they had to change. But the segment that they now damage fails the command by itself. With a `restore` altered to ignore a loss of only partitions, all 32 cases of `RestoreCommandTest` passed. | In `lostIdPartitionAloneNeedsConsent` only the partition is lost. Both its cases fail with that alteration. It relies on the rebuild reading only the old archive's segments. |
| `rejectedFxTransferChangesNoOtherLedgerWhileARelayIsDown` | Since `94bd7e08`, this expected failure also excuses a wrong outcome at the client, which no test or known issue named. | `overdraftIsRejectedWhileARelayIsDown` must pass in 16 schedules. Its FX variant is an expected failure and a known issue. |

The product did not regress there: the old assertion had passed by chance. In the simulator, the client got the wrong FX outcome in 13 of 30 seeds at `5f96458b` and at `e2f7a976`, and in 14 at `c2f37d1c`. The review tried no fix.

| Accepted | Verdict |
|---|---|
| `AdoptedOutcomeTest` | Stricter: an expected failure must now pass, with its fault and assertions. |
| `CopiedSegmentArchivingTest` | Stricter: the archived position must exceed the starting position, not just 0. |
| `UnconfirmedReceiptsTest` | It requires the new, more exact warning at the same time and on the same nodes. |
| `RestoredBackupTest` | The simulated new store gets the fallback that `Archives` gives a real one. The assertions still read the store without it. |
| `ArchiveUrlChangeTest`, `CapacityWarningsTest`, `DamageCluster`, `EmptySequencersTest`, `ReplicaBenchmark` | New parameters; the existing cases keep their values. |
| `ArchiveOwnershipTest.damagedListingsDoNotHaltTheLog` | Its pattern also matches the new, longer names, which would otherwise escape the damage. |
| The rest | Added cases only. |

Both original reproducers are wrong in a setup check, and both replacements keep the fault, the limits and the verdict. Each cell is one run.

| Fault | Original at `c2f37d1c` | Replacement at `d98f370` | Replacement at `c2f37d1c` |
|---|---|---|---|
| A lost ledger with 8,000 waiting transfers | Only 2,955 are admitted, and the rest refused. All 27 rounds of probes succeed. | EUR commits nothing for 15 s. | 8,000 wait, and all 27 rounds succeed. |
| Truncated checkpoint, then a restore | A later full checkpoint stops the setup. | The restored cluster never becomes ready. | Correct balance |

Nothing promises to admit transfers on a ledger that has stopped. The first replacement gives more heap only to the nodes that it pauses, and checks that the healthy ones keep 256 MiB.
In the second, the later checkpoint is the repair, and is accepted only after `checkpoint_damaged`.

## A restore test that assumed a sequenced retry

A model that did not write the change checked the final assertions of `RestoredBackupTest.snapshotAtTheRestoredPositionNeedsNoEarlierSegment`. **Accepted.**

The old assertions required a `duplicate` log entry for the retry. Nothing promises one: a retry that a [lookup](../docs/ids.md#old-retries) answers gets none. The new assertions require 2,348 original entries and exactly one duplicate, from the log or from a lookup. They also check the client's result, which the old ones did not: a duplicate of position 2,048. The fault, workload, timing and seed are unchanged.

Each row is one run of a copy of the test.

| Alteration | Log entries | Duplicates from lookups | New assertions |
|---|---|---|---|
| None | 2,348 | 1 | Pass |
| No retry | 2,348 | 0 | Fail |
| A fresh transfer replaces the retry, as if it had executed again | 2,349 | 0 | Fail |
| The transfer at 2,047 is retried | 2,348 | 1 | Fail |
| A restarted gateway gets empty id intervals, and so sequences the retry | 2,349 | 0 | Pass, as do the old ones |

The last row shows that the change hides no defect of the sequenced retry. The committed test accepts that path, but its schedule no longer takes it.

## Seventh review

A seventh model read the changes to existing tests in `31a1203d..d412b002`, and compared ten more files with `d98f370`. It wrote none of them. Its own changes have had no independent check.

| Made strict again | Weakness | Now |
|---|---|---|
| `AbsentCopyHeapTest`, settings | `d71ca25d` gave the whole class the settings of one new test. In `inputStopsAtTheHeapsLimitAndResumesWithALargerHeap`, and in one case of `nodeServesAccountsAboveTheirShareOfTheHeap`, a snapshot then replaced the execution of openings. | Only the new test has those settings. No other case installs a snapshot. |
| `AbsentCopyHeapTest`, expected failures | Both are known issues since [the node's limit was removed](account-limit-stopped-upgrades.md), with the message that one asserted. But they stopped before the restart with a larger heap, which is the documented remedy. | The recovery is asserted first, and must pass. |
| `QueryAnswersTest` | Since `d98f370`, the test of 200,000 accounts built a snapshot for each page, so each page started at the first row. The other changes are stricter, or new cases. | `oneSnapshotAnswersEveryPage` |

The product passes all three.

**`LogBranchTest` is weaker.** Two cases became expected failures and a known issue in `daba7bcc`. They keep their faults, but stop at the first assertion. The review ran their final steps once, and passed the results to the model that was changing that class.

| Expected failure | Its skipped final steps at `d412b002` |
|---|---|
| `electionsDoNotClearARollbackWithoutALaterState` | They pass: a new store gets a complete backup. That check was lost without need. |
| `abandonedStoreWithoutALaterStateIsRefused` | They fail: the running cluster does not answer a read of its log, although no node reports a problem. The cause was not investigated. |

| Accepted | Verdict |
|---|---|
| `LostLedgerBacklogTest` | `submitFrames` seemed to miss a duplicate result, which was a wrong guess: an injected one fails in `FrameConnection`, before any callback. It now counts the results again, so that it does not depend on that. |
| `LogLineageTest` | `findSharedEnd` is gone. Its five assertions keep their inputs, and require the equivalent result of `hasBranchAfter`. |
| `ComparedAnswersTest`, `OldRetryTest`, `SnapshotTest` | The extracted methods keep their values and order. Both new expected failures are separate cases, and known issues. |
| `RestoredBackupTest` | One new case, and the change that the previous section accepts |
| `CopiedSegmentArchivingTest` | Stricter: it also checks the metric. |
| `AccountFileTest`, `IdVerificationTest`, `RestoreCommandTest`, `alerts-test.yml` | Added cases only |
| `AdoptedOutcomeTest`, `ReplicaBenchmark` | A method's visibility, and a removed parameter |

| Accepted against `d98f370` | Verdict |
|---|---|
| `StalledLedgerTest` | A read now goes to several replicas. The old bounds apply to attempts, and an attempt has no more answers than there are replicas. |
| `EngineHarness` | Visibility, and a new parameter |
| `AccountTableTest`, `IdIntervalsTest` | They pass a fixed hash key. Their seeds, sizes and assertions are unchanged; the first gains cases. |
| `DataDirectoryTest` | The refused format is still the next one. The upgrade case covers both older formats. The rest is added. |
| `HttpScenarios`, `OverloadScenarios` | Another overload creates the same unscoped token. |
| `HistoryArchiveTest` | The diverged replica may delete its segments, but must have repaired all ten. The snapshot case resolves `WHOLE_FILE`, with the same assertions. The rest is added. |
| `SimulatedArchive` | Its new faults are off by default, and it enforces the maximum object size. |

## Eighth review

Models that had not written these changes checked them, by reading unless stated.

| Test | Verdict |
|---|---|
| `StatementPermitsTest` | It counted all answers as concurrent, and failed with 14 for a limit of 13 once the [clock rounds](clock-rounds.md) had changed the schedule. It now pauses the gateways until every request has arrived, with the same requests and limit. |
| `LogBranchTest`, `ReplicaDamageTest`, `ComparedAnswersTest`, `StoredOutcomeQuorumTest` | Stricter: eight expected failures must now pass. |
| `Version2RestoreTest` | It calls a method that could also copy from the image. An instrumented run still rebuilt all 11 partitions from history. |
| `RestoreCommandTest.segmentThatContradictsItsReceiptIsRefused` | Its fault is now [accepted on purpose](recovered-segment-with-foreign-receipts.md). It has a wrong hash in the segment's own receipts instead, and the same assertion. |
| `RestoredBackupTest.copyIncludesIdFilesThatTheSnapshotDoesNotListAsArchived` | Three cases of an earlier build's restore now expect exactly the [unverified directories](resume-without-the-image.md), instead of none. |
| `LostLedgerBacklogTest.heldDebitDoesNotRefuseALargeFrameOfOtherAccounts` | Weaker: an expected failure, because [its fix was undone](held-debit-refused-a-large-frame.md). |
| The seventh review's own changes | As strict, or stricter |

## The logged account quota

| Check | Change |
|---|---|
| `StoppedCopyTest.nearlyFullCopyThatHasStoppedRefusesNoOpenings` | It asserted that a stopped copy limits no openings, which could exceed its heap. Its replacement requires that each opening commits or is `forbidden`, and that the copy resumes within its [quota's reserve](large-ledgers.md#the-account-quota). |
| `AdmissionControlTest.openingsThroughAllGatewaysStopAtTheLoggedQuota` | The capacity comes from the sequencers. The assertions are the same. |
| `AccountLimitsTest` | Its class is gone. `OpeningLimitsTest` covers the cancelled move. |
| `AbsentCopyHeapTest` | Stricter: three expected failures must now pass. |
