# Restore from manifests

## Problem

The earlier restore derived an archive's content from listings, receipts and markers, with a separate rule for each kind of misplaced object. It also had two wrong answers: it stopped at the sequencers' last upload although a standby had archived more, and its source could restart and pay again.

## Design

A restore truncates each ledger's tree at one position, and writes the result as the new cluster's first manifest. The `Reconciler` copies the start objects, and later the rest. A rebuilt id partition is one more of its sources. No speed was measured.

| Question | Rejected | Chosen |
|---|---|---|
| Where does a cluster record its source? | An object, which needed two copies, a repair and a copy at each store change; a setting, which cannot end with the copy | In the manifest, so the log carries it |
| What proves that later records continue a manifest? | The input hash alone: an abandoned log that forked after the manifest continues it too | Parent hashes and the branch id, and then `PrefixCheck` across the ledgers |
| What if a tree node is damaged? | One copy: a few damaged kilobytes would prevent every restore, which no single object did before | Roots and nodes are stored twice |
| Who writes the fence? | The new leader: its nodes need not reach the old archive | The command, after every check that can fail |
| Does a restore without options fence? | Always: a careless rehearsal would stop production. Never: the source pays again. An obligatory option: it breaks the documented command. | Only after the source has been silent for one interval. That delays the restore by 15 s with the defaults. |

A stopped cluster looks like a lost one, so a restore without options fences it too.

Wrong guess: the first `PrefixCheck` required equal outcomes on all ledgers, but one ledger can store a repeat where another stores a conflict.

## Listings that hide a cluster

Repeating a listing cannot exclude repeated damage. A damaged name, however, names nothing, so a listing now counts only if every name of a cluster id's length exists. A fence also names its successor. A listing that omits an unrelated cluster altogether remains undetectable; `--cluster` needs no listing of clusters.

## Lost first records are a limit

Claim: if the archive has neither a ledger's first records nor a snapshot of it, no position after that ledger's creation can be restored. Take two histories that differ only in an opening balance within the lost records, and in which no later outcome depends on it. Their remaining records are equal, and their balances differ.

| Attempted refutation | Why it fails |
|---|---|
| The tree has the lost segment's SHA-256, so the two archives do differ | Using that needs a preimage. It does verify a recovered file, from any origin. |
| A common checkpoint has the balances | It has no ids, so a retry of a lost transfer would pay again. |
| Other ledgers have the FX records | They lack the openings and the single-ledger transfers. |
| Restore the other ledgers only | Their FX transfers would be partial. |

`restore` therefore fails, names the object, writes no cluster and fences nothing. It succeeds once the object is back: `RestoreCommandTest.lostFirstSegmentWithoutASnapshotFailsUntilItIsRecovered`.

## Replaced tests

| Earlier test | Replacement |
|---|---|
| `RestoreCommandTest.lostFirstSegmentWithoutASnapshotIsRestoredWithConsent` | The test above |
| `.storeWithoutASnapshotNeedsTheImageOrConsent`, `.earlierBuildsCopyKeepsTheOldArchiveWhileNoSnapshotListsADeletedPartition`; `RestoredBackupTest.copyNeedsNoHistoryJournalInTheImage` | The tree lists every id file: `copyNeedsNoSnapshot`, `idFileThatIsLostBeforeTheCopyNeedsConsent` |
| `.damagedIdSummaryThatTheSnapshotListsNeedsConsent`, `.lostIdPartitionAloneNeedsConsent` | `damagedIdSummaryIsRebuiltFromOlderHistory`, `idSummaryThatBothStoresLoseNeedsConsent`. A partition is now rebuilt from either store's segments. |
| `.damagedPartitionThatIsOpenInTheSnapshotNeedsConsentIfInherited` | `damagedPartitionThatIsOpenInTheSnapshotNeedsNoConsent`; none is inherited |
| `.anotherLedgersSegmentWithItsReceiptsKeepsTheOldArchiveUntilItIsRecovered`, `.recoveredSegmentIsCopiedDespiteAnotherLedgersReceipts`, `.segmentThatContradictsItsReceiptIsRefused` | `segmentWithAnothersContentIsRefused`, `damagedObjectKeepsTheOldArchiveUntilItIsRecovered`, `MisplacedSegmentTest` |
| `.lostLastTailIsReportedWithoutTheEndPosition`, `.tailOfAnotherLedgerIsRefused` | `lostLastTailNeedsConsent` |
| `RestoreTest.positionIsNotAfterTheSequencersLastUpload`, which asserted the defect | `UnpublishedRecordsTest` |
| `RestoredBackupTest.objectsThatTheOldArchivesListingsOmitAreCopiedByName`, `.copyIncludesIdFilesThatTheSnapshotDoesNotListAsArchived` | `copyNeedsNoListingOfTheOldArchive` |
| Its three `damagedListing...` tests; `.outdatedLostOrDamagedEndPositionIsRewrittenOnAnIdleCluster` | `damagedListingsDoNotChangeThePosition`, `damagedNewestManifestNeedsConsent` |
| `.copyThatEndsDuringAStoreChangeIsNotCompleteInTheNewStore` | `copyThatEndsDuringAStoreChangeKeepsTheWarningUntilItIsResumed` |
| `.snapshotBeforeALostLedgersEndIsKept` | The lost ledger now has an unarchived transfer, because an idle one no longer holds the position back |
| Its three `duplicate...InAVersion2Tail...` tests, and the three of `LostOriginalRestoreTest` | `ledgerLoadsWithoutTheOriginalsObjects`, on tails of the current format only. Old tails enter through the migration, whose replicas execute the whole history. |
| `RestoreSourceTest` | `newStoreKeepsTheStateOfTheRestoresCopy`, `clusterStartsWithOneCopyOfItsTokens` |
| `ArchivedSnapshotTest.restoreUsesTheOlderSnapshot` | The same cases for lost objects, and in `incompleteSnapshotGetsNoEntry` |
| `.uploaderDeletesAbandonedSnapshotsButNotASiblingsUpload`, `.restoreUsesTheOlderSnapshotIfTheNewerNeedsALostIdFile` | `abandonedSnapshotIsDeletedButNotAnUploadInProgress`, `restoreRebuildsALostIdFileThatTheSnapshotNeeds` |
| `MisplacedSegmentTest.scrubReportsAnotherRangeThanTheLocalFiles`, and its receipt cases | `scrubUploadsTheLocalFile` now requires the repair in that case too |
