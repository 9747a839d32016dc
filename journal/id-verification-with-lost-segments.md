# Lost segments kept the verification of old id runs from ending

**Found by** a model's reading of the verification, and shown in the simulator with every archived segment of the version 2 fixture removed.

**How it showed.** After 300 s, `status` still reported the comparison. Until it ends, a replica is not ready and cannot prove a random id fresh.

**Cause.** The verification reads the record of every id in the runs, and retries one that is unavailable.

**Fix.** From two minutes after its start, the verification skips the records of lost segments, and logs `id_records_lost`. A segment is lost if its file is deleted, a permanent store
lacks the object or repeatedly returns it damaged, and no copy from a previous store or a restore's source is pending. An outage is no loss. The skipped entries stay in the runs, so their ids are not fresh.

**Cost and limits.** One more pass over the runs for each window with a lost record. Such entries are only counted and checked for repeated positions, so a [misplaced page](misplaced-id-page.md)
passes if it has the same entry count and all its differing entries refer to lost records. That takes a damaged disk in addition to a loss outside the fault model.
The first fix missed a segment that is present but damaged. All of its records are now skipped, also the readable ones.

**Tests.** In `IdVerificationTest`, `verificationEndsAlthoughArchivedSegmentsAreLost`, `verificationEndsAlthoughArchivedSegmentsAreDamaged`, `verificationEndsWithEverySecondSegmentLost` and `verificationSkipsNoRecordOfAnUnavailableArchive`.

## Another ledger's segment

A model's independent test of the archive put EUR's segment at USD's key. No replica was ready 180 s after the upgrade: reads rejected the object, but the test for a loss
checked only its checksums. It now also compares the object with its confirmed receipt, and opens it as a read does, which compares it with the catalog. That costs one more read of
an object that has stopped the verification. The finder's script now passes.

**Test.** `IdVerificationTest.verificationEndsAlthoughAnArchivedSegmentIsAnotherLedgers`.

## Why it stays open

The misplaced page is the expected failure `Version2IdsTest.foreignPageThatDiffersOnlyInALostRecordMakesNoRepeatFresh`. A replica cannot detect it: the page has no file id, its entry count and positions are right,
and the only other copy of its keys was in the lost records. The same files result from a ledger that really had the foreign ids. Distrusting every miss in such a run would refuse all fresh ids within its intervals for good.

## Failed attempt: a vote on the lost entries

A prototype gave each verification a digest of its entries with lost records: their count, and order-independent sums of their positions and of the entries. A replica rebuilt if two siblings agreed on
another digest. Shared memory stood in for the message. One variant ended the verification without an answer; the other waited for one equal digest.

On the version 2 fixture without its archived segments, the four copies of each ledger had equal digests, of 167 and 224 entries. The other cases used three id indexes
of 2,000 ids, whose last 100 records were lost, and ran for 600 simulated seconds:

| Replica | Siblings | Without waiting | With waiting |
|---|---|---|---|
| Has the foreign page | Both correct | Detects it | Detects it |
| Has the foreign page | Neither answers | **Reports the used id as absent** | Keeps verifying |
| Correct | Neither answers | Ends | **Keeps verifying** |
| Correct | One has the foreign page, one does not answer | Ends | **Keeps verifying** |
| Correct, with a checkpoint one id earlier | Both correct | **Rebuilds** | **Rebuilds** |
| Correct | Both have the foreign page, as after a snapshot | **Discards the only correct run** | **Discards the only correct run** |

The first replica of a rolling upgrade always has silent siblings, because the previous release has no digest. If it waits, it is never ready, and the upgrade cannot continue. If it does not, it gives the wrong answer.
Correct replicas also differ: a run of format version 2 ends at its replica's last checkpoint before the upgrade.

Comparing only digests with equal position sums would spare that replica, but miss every foreign page with other positions. Storing the digest and comparing it after the upgrade would shorten the time of wrong answers,
but not prevent them, and keeps the last row. Neither was built. Nor was a union with the entries of a sibling's snapshot, which needs no vote: it too must either wait for a sibling or answer without one.
