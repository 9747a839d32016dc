# Closed leads

Suspected bugs that a test or a closer reading ruled out.

| Where | Lead | Evidence |
|---|---|---|
| `OutcomeConflicts` | Restarts during a conflict leave a tie, because the votes are in memory. | The conflict recurs after a start. With each replica and relay restarted during one, only the diverged replica rebuilds (`DivergedReplicaTest.restartsDuringAnOutcomeConflictLeaveNoTie`). |
| `DependencyGraph` | Each publication with a new chain can rescan the stalled backlog. | It does, once for all of its new chains, and that is no hang: with 100,000 waiting transfers, 900 such publications took about 2 ms each on a busy machine. |
| The previous release's `restore` | It does not carry `hash_secret`. | An id index keeps its own key. After that command restored an archive that both releases had written, 2,400 of 2,400 retries returned their first result on this release, and `verify` passed. |
| `Membership` | A node starts from an older stored layout after the upgrade. | It does, and adopts a peer's before it handles that peer's messages (`MembershipTest.nodeWithAnOlderStoredLayoutGetsThatOfItsFileBeforeAnyMessage`). By reading, it deletes no replica until two sequencers have answered. |
| `MoveAdmission` | A move reserves no heap if the siblings run the previous release. | The upgrade steps allow no layout change until every node is upgraded. |
| `hash_secret` | Nodes do not compare it. | An id index keeps its key, a snapshot carries it, and id files are named by their content. With different and changed values, every retry is a duplicate (`HashSecretTest`). A comparison would split a cluster during a rolling change of `admin_token_hash`, its default. |
| `Proposer` | A leader's pause refuses a time cut-off. | The gateway retries it, and the read succeeds (`StaleClockCutoffTest`). |
| `ArchivedHistory.recordEndPosition` | An outdated, lost or damaged record hides a lost last tail from `restore`. | The next round of any replica rewrites it (`RestoredBackupTest.outdatedLostOrDamagedEndPositionIsRewrittenOnAnIdleCluster`). If both objects are lost with the cluster, `restore` needs no consent, as after a late upload, but prints the shortfall (`RestoreCommandTest.lostLastTailIsReportedWithoutTheEndPosition`). |
| `LedgerMonitor.findCreditSource` | A voter that reports but no longer executes keeps heap charges from being released. | The credit's position comes from a copy within 100 ms of the second voter (`LedgerMonitorTest`). With the smallest voter's disk full, 7,930 waiting transfers were admitted and independent ones committed (`LostLedgerBacklogTest.stoppedVoterWithTheSmallestCreditKeepsNoCharges`). If the stopped voter is itself the second, the ledger has lost two. |
| `LedgerMonitor.describeLoad` | A nearly full copy that has stopped still limits openings. | Its free accounts limit the openings between two reports, but not their total (`StoppedCopyTest.nearlyFullCopyThatHasStoppedRefusesNoOpenings`). If it ran, it would take only that many in all, and it must execute them when it resumes. |
| `MoveAdmission` | One ledger that cannot open blocks moves of others to its node. | Files that fail to load are replaced by an empty generation, which counts as loaded even without a sibling (`LayoutHeapTest.ledgerWithDamagedFilesAndNoSiblingBlocksNoMoveToItsNode`). A move waits only while a load is running, and reports that. |
| Nodes without `archive_url` | After history is deleted, `status` reports no problem while old retries stall. | The retries stall, and each replica reports the undecided operations and a cold id check that waits for the archive, without naming the setting (`OldRetryTest.replicaReportsStalledRetriesOnceNoNodeHasAnArchiveUrl`). |
| `InputChecksumFile` | A failed fsync after the creation of its directory exits with 74. | It does, like every failed fsync (`DataDirectoryTest.failedSyncOfANewDirectoryIsFatal`). The manual's "continues" meant a failed write, and now says so. |
| Relays | With a ledger lost, a restart of all relays stalled healthy FX transfers for 9 to 13 s, on one cluster of an earlier release. | In the simulator, with 500 transfers waiting, they commit within 3 s of the restart (`LostLedgerBacklogTest.independentTransfersCommitSoonAfterAllRelaysRestart`). The cause of that stall was not found, and it was not repeated on real processes. |
| A standby with hung reads | Funded transfers were refused as `overloaded`, on one cluster of an earlier release. | In the simulator, a standby at its limit of undecided operations causes no refusal (`SlowLookupTest.standbyWhoseReadsHangCausesNoRefusal`). It was not repeated on real processes. |
| Split relay routes | A replica that is alone on the root may have its hash compared by no relay. | Replicas now compare their hashes directly, for each checkpoint (`CertifiedCheckpointTest`). |
| `restore --accept-data-loss` | It may rebuild no id partition after the first that it cannot recover. | By reading, `HistoryCopy` now rebuilds each partition by itself, and only lists those that stay lost. |
| Nodes with different `archive_url` | A replica on an abandoned store can take a segment's marks from it. | Marks are read by their hash in the committed tree, like segments (`AbandonedStoreTest`). |
| Upgrade from format version 2 | An earlier build's sibling may delete unfinished snapshots, and a restart repeats the verification of id runs. | No earlier build runs beside this one, and the migration computes the ids again, so that verification is gone. |
| `HttpConnection` | A POST whose response outgrows its reservation is executed, and its connection closed. | It is, by design: a refusal would say that nothing was submitted. The [manual](../docs/security.md#shares-of-a-gateway) says so. |

Six further leads were limits of a design, and the manual now states each: the heaps that `restore --hosts` cannot know, caches that keep their size until a restart, a host that does not answer `ledger add`,
pages of `log export` on a link that slows, a history of format version 1 without common checkpoints, and the age of the newest archived snapshot. None has a test.
