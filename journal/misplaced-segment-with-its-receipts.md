# Another ledger's segment with its receipts passed `restore` and the scrub

**Found by** a model's independent test of the archive, as two gaps in the [scrub's fix](scrub-accepts-a-misplaced-segment.md).

**How it showed.** With EUR's segment and receipts at USD's keys, three replicas with the right file neither uploaded it nor warned. `restore` copied the segment, exited 0 and released the old archive.

**Cause.** Neither a segment nor its receipt named a ledger, so the pair was consistent at any key. The copy after a change of `archive_url` had the same gap, and neither copy compared an object that the target already had with its receipt.

**Fix.** A receipt, also an id partition's, ends with its object's key, which earlier builds ignore. For a replica, another key's receipt is a lost one, so it uploads its file again. For a copy, it makes the segment lost.

Receipts of earlier builds name no key, so `SegmentIdentity` also checks the content:

| Evidence | Copy | Scrub |
|---|---|---|
| A record in which the ledger does not participate | Reports the segment, and omits it | Uploads the local file |
| A range that does not follow the previous segment's, or differs from the catalog's | Reports the segment, and keeps it, since either may be the wrong one | Reports it |

Once the operator has recovered the old archive, `--resume` also replaces the receipts that the failed attempt has copied.

**Limit.** A segment with an earlier build's receipts passes if it has the same range, and all of its records involve both ledgers. Neither object then names its ledger, so detection would need a replay against a checkpoint, which was not built.
`MisplacedSegmentTest.segmentWithTheSameRangeAndOnlySharedRecordsIsRejected` is expected to fail.

**Wrong guess.** The first test of the receipt's key had only transfers between both ledgers, and the scrub's case passed without the fix: the two ledgers' segments were equal.

**Other objects.** An id file has its hash in its name. Readers check the ledger in tails, snapshots, common checkpoints and segment summaries. Marks are cursors of the common log.

**Rejected, not built.** Omitting each segment whose range contradicts a neighbor's would drop intact ones with `--accept-data-loss`.

**Cost.** A receipt grows by its key. A copy reads each segment once more, or three times more if its receipt names no key, and two footers. The scrub of a deleted segment reads two more footers. The times were not measured.

**Tests.** `MisplacedSegmentTest`, `RestoreCommandTest.anotherLedgersSegmentWithItsReceiptsKeepsTheOldArchiveUntilItIsRecovered`.
