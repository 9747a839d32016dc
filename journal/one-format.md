# One format, and a migration that replays

## Problem

Nodes read three data formats and four link protocols. Old files lack the fields that identify them, so each reader had a weaker check for them. Seven known issues came from
those checks. In one, a page of another id run passed the verification, and a retry executed again.

## Options

Only the third was built, so the others have no numbers.

| Option | Assessment |
|---|---|
| Keep the old readers | Every new check needs an exception for old files. |
| Convert each file | It carries over damage that the old format cannot show, and needs a second writer for every new file. |
| Execute the history through the live engine | Every derived file is computed again. It reads the whole history, so it must run beside the old release. |

The new generation's number is 1,000,000, because earlier releases ignore an unmarked generation beyond their next one. The commit is thus one empty file, and no file moves.
Replayed segments equal the old ones byte for byte. That is a check, and it lets both generations share them.

The sequencers' log is not rewritten. Each sequencer has another prefix of it, and rewriting would give each another checksum chain. Its entries therefore keep their optional last fields.

## Measurements

One 32-core machine that was busy with other work; 11 processes, 3 ledgers, 200,040 accounts. The old cluster ran `tight-makers` at 30,000 or 40,000 transfers/s, with
`checkpoint_interval_millis=5000`, and from format 2 on with 1 MiB segments and 4 MiB of local history. Every process was killed under load. The stop is the time from then until all new nodes were ready.
Each row is one run. In each, `verify` passed, and 3,000 retries of the first transfers got their first results.

| Format | Operations at the end | `prepare-upgrade`, first and second run | Stop |
|---|---|---|---|
| 3 | 1.3 million | 6 s, 4 s | 5.2 s |
| 3 | 1.6 million | 14 s, 6 s | 6.1 s |
| 3 | 9.5 million | 26 s, 6 s | 7.3 s |
| 3 | 0.9 million | None | 8.7 s |
| 2 | 0.8 million | None | 16.9 s |
| 1 | 2.5 million | 35 s, 21 s | 13.1 s |

A stop also loads each ledger's accounts and id filter twice, and links each local segment. With 30 million accounts the prepared stop took 24.7 s in one run, from the kill until every node was ready:
format 3, 40 ledgers on one ledger node in each zone and one standby, 31.4 million operations, and 5,000 transfers/s until the kill. The load average was 87 on 32 cores. The migration took 12 s of that, and opening
the replicas 9 s. The two runs of `prepare-upgrade --threads 2` took 172 s and 124 s.

## What failed

- The first preparation saved no progress if the old checkpoint had an undecided operation. It now saves at the last mark before that operation.
- A power loss at each disk operation showed that the history never syncs its catalog. The migration then started from the beginning, which would have made the stop as long as the history.
- The journal did not yet record the sealed segments at the end of a preparation, so the node's start read their footers from the archive.
- `restore` wrote the converted trees to the new archive. They can pass the restored position, so the new leader saw a rollback and admitted nothing. Only real processes showed
  that, because the simulator's test used a separate store.
- The first test of a prepared archive expected no read of an old id partition. A rebuilt partition can have the same hash, and so the same key.
- Without the old link protocols, a gateway could skip its first fetch of id intervals. One test then counted 1,384 lookups instead of 600, so the fetch stays.
- Sequencers now probe clocks without waiting for the handshake. That broke the warm-up, whose nodes have no membership layer.
- With a load average above 100, a preparation took 78 s and the next 53 s. It needs spare CPU to gain on the node.

## Summaries and common checkpoints

At first, history that was only archived got neither, so a read of an old position executed everything before it. Uploading them during the preparation would write to a store
that the earlier release lists. The replay therefore adopts each old common checkpoint whose account hash it confirms, and records only the hash of a summary, which readers already rebuild and upload.

The replay sealed segments only at its periodic sync, so up to 512 MiB of each history was stored twice. It now syncs after each segment.

## A lost segment

The replay cannot pass a lost segment. Nothing below was built.

| Needed after the gap | Source |
|---|---|
| The accounts | The old checkpoint, less the effects of the later records |
| The digests in the state hash | Any value that all replicas share, so the operator must declare the gap for the whole cluster |
| The ids of the lost records | Only the old id files, which have 56 bits of each id's hash |

The last is the obstacle. Without those keys a retry would pay again. With them, the index needs a permanent second kind of entry, whose id and interval are unknown, and gateways must refuse its
retries before they are sequenced, because their id check never ends.

## Tests that were replaced

| Removed | Replacement |
|---|---|
| `Version2IdsTest`; `IdVerificationTest` | `MigrationTest.idFilesAndCatalogsAreBuiltAgain`, and its five `...StopsTheMigration` tests. A lost archived segment now stops the upgrade, where the old verification skipped it. The scrub assertions of `IdVerificationTest` were not ported. |
| `ArchiveMigrationTest.upgradedClusterReadsNoOldCheckpointSnapshotOrTail` | `upgradedClusterReadsNoOldSnapshotOrTailAndNoCheckpointWithOtherAccounts` |
| `Version2RestoreTest` | `FormatVersionTest.restoresFrom...`, now with the old archive down; `ArchiveMigrationTest` |
| `FormatVersionTest.migrationSurvivesAPowerLossAtAnyStep`, on every replica of format 1 | The same name in `MigrationTest`, on one replica of each of three formats |
| `MigrationTest.migrationFitsTwoThirdsOfTheOldHistoryAndResumesAfterDeletions` | `migrationResumesAfterAFullDisk`. Old files are now kept; `migrationNeedsNoDiskSpaceForTheHistory` bounds the rest. |
| `MigrationTest.oldHistorySurvivesSequencersWithEmptyDisks` | `oldFilesAreDeletedOnlyOnceTheReplicaServes` |
| `StaleLogSegmentTest.keepsASegmentOfTheFirstFormatVersionBeforeAGap` | The same in `LogMigrationTest` |
| `HistoryArchiveTest`: both cases of a journal without times | `idFilesAndCatalogsAreBuiltAgain`; `migratedReplicaOfAnotherLogDoesNotFollowThisOne` |
| `MisplacedMetadataTest`: four cases of a catalog of format 2 | `idFilesAndCatalogsAreBuiltAgain`. Its tests of a base and of another ledger's segment now use the current format. |
| `SnapshotTest.replicaOfProtocolVersion2...`; `OldRetryTest.laggingReplicaOfProtocolVersion2...` and `...DuringAnUpgrade...`; `MembershipTest.linkUsesTheNewestCommonProtocolVersion` | `MembershipTest.peerWithoutACommonProtocolVersionIsRefused` |
