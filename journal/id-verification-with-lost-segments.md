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
A comparison with the siblings' runs could detect it, but needs a new message and runs that each replica cuts differently; it was not tried.
