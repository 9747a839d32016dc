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

The vote's hop then got the latency factor of the other hops, which loosened a link's limit by about 5%. The seed passed on that commit and failed on a later one, so
that was reverted. With the looser limit, the least margins of two to four schedules were:

| Change | Margin, ms |
|---|---|
| None | -370 to -208 |
| Transfers without `data` | -603 to 341 |
| `relay_message_interval_micros=0`; a window of 262,144 positions | -196 to -60; -350 to -136 |
| `gateway_min_operations_in_flight=100000`, so that nothing is refused | 368 to 414 |
| No minimum tick for the relay's results | -393 and 115; two runs printed no margin |

Refusals and the client's backoff thus cost about 0.7 s, and no tick explains the rest. The seed is an expected failure with the original limit.

## A fence during a poll that a slow store has delayed

A seed wrote a fence 1.6 s after the archive had healed, and the cluster still committed a transfer 3 s later. All three sequencers' polls had started while the store
was slow and its manifests were damaged, and the simulator charges such calls after the task, so the polls ended 7 s after the healing. The check now
waits for one new poll before it writes the fence. Its deadline is unchanged.

That was wrong: real slow calls [delayed the stop too](fence-in-a-slow-store.md). The system was fixed, and the wait is removed.

## Two setups that depended on the schedule

| Test | Cause | Change |
|---|---|---|
| `LeafRelayTest.pausedRootMovesNoNodeToAnotherLeaf` | One leaf still had a fourth link from the cluster's start, which closed 1.5 s later without any fault. | It waits for three links before the pause. |
| `AccountScrubTest` | It found the damage at the first checkpoint, which was probably a full one after the openings. | It takes one more checkpoint before the damage. |

Their assertions are unchanged. A second model accepted both, and the changed setups of `ChunkBackpressureTest` and `DelayedRootsTest`.

## Tests that were removed with the earlier formats

A model that had written none of the tests listed every test method that commit 905586be has and the current tree lacks. It matched them by name, and read most of those
without an evident successor.

| Removed | Covered by, or why it is obsolete |
|---|---|
| `Version2IdsTest`, `IdVerificationTest`, `Version2RestoreTest`, the version 2 cases of `MisplacedMetadataTest` and `RestoredBackupTest` | The migration reads no old id file or catalog: `MigrationTest.idFilesAndCatalogsAreBuiltAgain`. The scrub's cases are in `ArchiveScrubTest`. A lost segment now stops the upgrade, which is a known issue. |
| `Version2IdsTest`: a page or file of another run or ledger | **No test was left** for the check of a page after the opening. Ported to `IdFileDamageTest`. |
| `LogBranchTest`, `LogLineageTest` | Renamed cases, `LogCatalogTest` and `ArchiveMigrationTest`. Several cases now require an unmixed backup instead of a refusal. |
| `ArchivedHistoryTest`, `HistoryArchiveTest`, `SealedIdsTest` | `ArchivedRecordsTest`, `PendingRestoreCopyTest`, `ArchivedIdFilesTest`; the input hash replaces the tip's time |
| `RestoreSourceTest`, the end position, receipts and the restore image | Deleted mechanisms. `ManifestStoreTest` and `RestoreCommandTest` damage their successors. |
| `RestoreTest.positionIsNotAfterTheSequencersLastUpload` | A restore now passes the last manifest: `UnpublishedRecordsTest` has the missing principal and the missing ledger. |
| `AccountLimitsTest` | `OpeningLimitsTest` |
| `OutcomeRepairTest` | A round now asks every replica. |
| `StaleLogSegmentTest`: a segment of format 1 | Moved to `LogMigrationTest` |
| `InboxTest`, `TokenTableTest`, `TokenCacheTest` | Moved |

It also compared each later replacement with its commit. These are not as strict, or were not:

| Test | Finding | Change |
|---|---|---|
| `ArchiveCheck` | One lost tree excused its replica's rejected roots on every ledger, at any time. | The loss must precede the rejection, on the same ledger and in an earlier generation. It has no upper bound in time. |
| `OldRetryTest.aSlowRecordDelaysNoLaterTransferOfItsConnection` | A digest answered the retry, so no record was slow. | An ordered id of an open partition, and the retry must still wait. The later transfer takes 14 ms; behind a sealed id it takes 1 s, which is a known issue. |
| `ConnectionLimitsTest` | It no longer used the default limit. | It asserts that too. |
| `IdFileDamageTest`: intervals that change in memory | It now injects only changes that lose ids. | None: only those can make a repeat fresh. |
| `SystemdUnitTest` | It follows the unit, which no longer restarts after exit code 1. A port in use or an archive outage during the migration also gives that code. | None |

## Tests that had shrunk, read line by line

A model that had written none of them compared each with its text at 905586be.

| Test | Finding | Change |
|---|---|---|
| `DivergedReplicaTest`, nine cases | **Weaker.** The survivor's shadow corrected it before a sibling returned, so nothing wrong was left to copy. The three cases with a copy passed without certification. `copyOfAWrongOutcomeDoesNotOutvoteACorrectReplica` also failed its precondition on 5 of 25 seeds, on which the survivor had rebuilt. | The setup disables the shadow, and requires the wrong balance. Five cases require the rebuild again. All nine pass on 8 seeds, and those three fail without certification. A new case keeps the shadow. |
| `DivergencePropagationTest`, three cases with a snapshot | The same setup, although they did fail without certification | The same |
| `DivergencePropagationTest`, the others | Stricter: the altered record is refused. Two cases went with the relays' checksum file. | None |
| `LostOriginalRestoreTest` | It no longer required the lost segment's name. With the id files lost too, the restore now reaches the end, which is stricter. | The copy must report exactly that segment. |
| `ArchiveMigrationTest`: another log's common checkpoint | It passed without the migration's check, because no read used a checkpoint. | The tree must omit that object. |
| `ArchiveMigrationTest`: another ledger's segment | It altered times instead of omitting a record, which [hid a loss](attacking-the-invariants.md#where-later-features-meet-the-invariants). | The fix has its own case. |
| `FormatVersionTest` | As strict. The power loss moved to `MigrationTest`, with three formats. Neither version retried an id after the restore of an old archive. | `ArchiveMigrationTest.retriesGetTheirFirstResultsAfterARestore` |
| `MisplacedSegmentTest` | Stricter: a segment with another range is repaired, not only reported. The other case went with the receipts. | None |
| `UndetectedRollbackTest` | As strict. Its expected failure became `HistoryLostTest`. | None |
| `LogBranchTest` | A store with a manifest from after the fork is still refused and unchanged. Without one, the log continues there, and a restore must equal its whole log. That overwrites the abandoned log's backup, which the manual says. | None |
| `Greetings` | Its only user was an expected failure with link protocol 2. `MembershipTest` refuses a peer without a common protocol, and the case with the current protocol remains. | None |

### Without their fixes

A scratch build removed one mechanism at a time.

| Removed | Tests that failed |
|---|---|
| The second vote in `Quorum` | 25 methods of `StoredOutcomeQuorumTest`, `OutcomeAgreementTest`, `AdoptedOutcomeTest` and `DivergedReplicaTest` |
| The input hash's comparison | 6 of `DivergencePropagationTest` |
| Certification | 7 of `DivergedReplicaTest` and `DivergencePropagationTest` |
| The comparison of an object's hash | 2 of `ReconcilerTest`. `AbandonedStoreTest`, `ForeignCheckpointTest` and `MisplacedSegmentTest` still passed. |
| The head's lineage | 2 of `LogBranchTest` |
| The comparison of the last record without a hash | 1 of `UnhashedHistoryCheckTest` |
| The check of an inherited common checkpoint | 1 of `ArchiveMigrationTest`, after the change above |
| `LostDiskRule` | 3 of `LostMajorityTest` |
| The fence | 4 of `FencedLogTest` |
| A restore's use of proposed roots | 6 of `UnpublishedRecordsTest` |
| The end of a cached token verdict | 2 of `TokenCheckerTest` |
| The replacement of a replica's refusal text | 1 of `HungArchiveTest` |

### The last replacements

| Test | Finding |
|---|---|
| `SystemdUnitTest`, `SettingConflictTest`, `RollingUpgradeTest` | Only the exit code changed, and three cases were added. |
| `SerialHistory`, `LogEntryParser` | Stricter: a duplicate must equal its original. |
| `LedgerTreeTest`: garbage after a lost tree | Stricter: all three kinds of object, two losses, and a delayed deletion in `LostTreeTest` |
| `ApprovalTraffic` | Accepted, but wider than needed: after one unanswered rotation, it excuses every refusal for a rotated key until the run ends. It excuses no acceptance. |
| `HoldTraffic` | A listing may get `not_found` only if it was sent before the openings had ended. |
| `PagePacerTest` | It follows the new minimum interval. |

## The changes after 00e4098e

A model that had written none of them read each change of an existing test, simulator check and scenario. Three lost strictness:

| Test | Finding | Change |
|---|---|---|
| `DebitReservationTest`: the long pause, and the lowered overdraft limit | **Weaker.** Two expected failures that required a refusal became tests that require the wait. The debit is still admitted, so the known issues had not ended. | Both expected failures are back, beside the new tests. |
| `LostLedgerBacklogTest.fxTransferThatNoLedgerClearsReservesNoFunds` | No probe refuses its transfer any more, so the remaining expected failure had no control. | `fxTransferThatNoLedgerClearsReservesNoFundsOfASaturatedAccount` |
| `SequencerReplacementTest.waitUntilChanged` | **Narrower.** It no longer crashes voters between a follower's commit of the last step and the leader's. By its author's account, two crashes then leave the leader's group of four without a majority, although a node already reports five voters. Without a fault, that interval is half a round trip. | None: the change has not ended then, and the deadline of 1 s is the same. No test covers that interval. |

The others:

| Test | Finding |
|---|---|
| `LostLedgerBacklogTest`, the other cases | As strict: an unfunded transfer must get `insufficient_funds` in place of `overloaded`, and each required commit stays. |
| `WaitProbeTest`, `WideBoundsTest` | The same amounts, on accounts with a stalled operation. The assertions about other accounts went with the strict predictor. |
| `DebitReservationTest.deferredRepeatDoesNotReleaseItsAdmittedOriginal` | Its assertions are unchanged. It passes because nothing is deferred any more. |
| The expected failures that ended in `MemberAdminTest`, `QuoteRejectionTest`, `EvictionTest`, `FencedLogTest`, `SaturatedExpiryTest` and `StalledRecoveryTest` | They keep their setups and assertions. |
| `ClaimDigestsTest.copyDoesNotInheritAWrongDigest` | It now marks the inherited files itself. `UncertifiedIdStateTest.rebuiltReplicaDerivesItsOwnDigests` requires that a snapshot's installation does so. |
| `SlowLookupTest`, `RetryFloodTest` | As strict. An empty page cache restores the cold checks that they delay or count, and the limits are the same. `CachedRetryTest` covers cached retries. |
| `MigrationTest.migratedReplicaOfAnotherLogDoesNotFollowThisOne` | It requires what the manual states: the replica keeps its files and answers nothing. The order after its rebuild is still compared. |
| `Supervisor`, `SupervisorTest` | Stricter: a disk of an abandoned log excuses one cause, once, and not after a snapshot. |
| `ClusterGenerator`, `Outage` | More faults and no new excuse. The seeds of `LEDGER_LOST` draw other values. |
| `SimulatedDisk` | An eviction now makes the whole file miss the page cache, which is more than a kernel does. |
| `HoldExecutionTest` | Stricter. The stored graph's check is skipped only after the evicted operations have changed, and that mode took no checkpoint before. |
| `RestoreCommandTest.unknownPrincipalIsNamedWithoutAdviceToRetry` | The same assertions, on an acknowledgement of cluster version 4. A new case requires the complete restore. |
| `AdmissionControlTest.repeatedIdsRaiseTheCostOfTheirPrincipalsOperations` | The same limit, for repeats that are 2 s old. Recent ones no longer raise the cost, which a new case requires. |
| `InitCommandTest` | The older cases keep their assertions. The new one has exact counts, which followed the planner. |
| `ScratchTrafficTest`, `LedgerMonitorTest`, `DataDirectoryTest` | Stricter; every role is still replayed. |
| `TokenHeapTest` | The same 8 ancestors and limit, although a token can now have 128. They are stored as the bytes that the limit counts. |
| `JvmOptionsTest`, `TokenTableTest`, `StaleCopyTest`, `StalledLedgerTest`, and the fixtures and fakes | Extracted setups and new parameters keep their values. |
