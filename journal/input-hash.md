# A running input hash for each ledger

**Problem.** Nothing tied a replica's records to the log. A sibling could fetch an altered record, and the two then answered wrongly until an operator
wiped them. The relays' checksums found that only afterwards, and only while two relays still had their files. A history of another log was
recognized by the time of its last record, which could be unknown.

| Option | Verdict |
|---|---|
| The leader hashes before it appends | Not built. It would read every record on the Raft thread. |
| Gateways send a digest with each chunk, and the leader folds it in | Not built. One wrong digest would be committed, and stop the ledger for good. |
| Hash after the commit, and commit the results as entries of their own | Not built. Retention and catch-up would have to keep every segment after the last such entry. |
| Hash after the commit, and start each segment with the hashes | Chosen. The leader hashes only its uncommitted batches on the Raft thread, once for each segment. |

The hash is a sum, so a batch is a task without state, and slices may be cut anywhere. A sum also lets hashing start in the middle of a slice after an upgrade:
while the hash is 0, any suffix of the records may give it. Taking the first nonzero hash unchecked was simpler, but would have left the start of every new ledger unchecked.

## Cost

Thread CPU time over a million records of 35 bytes on average, on 40 ledgers with 15% FX, in batches of 5,000. These are the last five of seven rounds of one
run, on a 32-core machine at a load average of 47.

| Stage | ns for a record |
|---|---|
| Sequencer, all ledgers (`LedgerHashes.sumRecords`) | 21.5 to 24.1 |
| Replica, on its node thread (`SliceVerifier`) | 10.0 to 14.8 |

At 5,000,000 records a second, the first is 11 to 12% of a core. A cluster was not measured.

## Wrong hashes in the leader

| Option | Verdict |
|---|---|
| Followers adopt the committed hashes | The first design. One wrong leader stopped a ledger for good. |
| Followers refuse the entry, and deny that leader their votes | Built, and failed `WrongInputHashTest`. A restarted third sequencer is not trusted, so the election needed the votes of the two that differed. |
| Followers report the refusal, and a leader that both refuse removes the entry | Chosen. No other log can have that entry. |

## Records without a hash

| Option | Verdict |
|---|---|
| Two zones report each ledger's earlier sum, and the log commits it | Not built. It needs a new entry, and replicas that a rollback has spared would report their own sum. |
| The leader sequences one record on each ledger at the upgrade | Not built. It would appear in the published order, and does not help a cursor from before the upgrade. |
| Fetch such records only in certified snapshots, and compare the last record's position | Chosen |

A log that format version 4 continues from older disks has no unhashed record after the fork, so a spared replica's additional records all follow the ledger's last batch.
If an earlier release has made the fork, a replica can instead lack a record. Its state hash then differs from those of the replicas that let the log drop that record.

## Replaced tests

The simulator's altered opening used to change a message in transit, which is now refused. It changes the record between the check and the execution instead.

| Test | Replacement |
|---|---|
| `SequencerStorageTest.refusesTipOfAnotherLog*` | The same cases, with the hash of a batch that is 1 s older in place of that time |
| `DivergencePropagationTest`: setups that asserted that the sibling has the altered record | They assert that it has refused the record. The final assertions are unchanged. |
| `relayThatAltersARecordMakesNoCorrectReplicaRebuild` | Also requires that the relay's own replica never executes the record |
| `checksumsOfAnotherLogMakeNoReplicaRebuild`, `storedChecksumsOfAnotherLogMakeNoCorrectReplicaRebuild` | `inputHashesOfAnotherLogMakeNoReplicaRebuild`. It has no altered record, because that replica now rightly rebuilds. |
| `relayWithADamagedChecksumFileServes` | None: relays have no such file |
| `AlteredSegmentTest.fetchedRecordsOfAnAlteredSegmentDoNotOutvoteTheCorrectOne` | `recordsOfAnAlteredSegmentAreFetchedFromAnotherSibling` |
| `CopiedSegmentArchivingTest.copyOfAnAlteredActiveSegmentHasNoVote` | `alteredActiveSegmentIsNeitherCopiedNorArchived` |
| `UnconfirmedReceiptsTest` | The same promises without an operator. The later transfers commit earlier, because the copy no longer serves. |
| `SplitRoutesTest` read the checksum file to see what a root slices | It reads `hexmoor_relay_ledgers` |
| `HistoryArchiveTest.deletedTipKeepsItsTimeWithoutACatalog`, `tipThatASnapshotOmitsKeepsItsTimeWithoutACatalog` | `inputHashOfDeletedRecordsNeedsNoCatalog`, `inputHashOfRecordsThatASnapshotOmitsNeedsNoCatalog` |
