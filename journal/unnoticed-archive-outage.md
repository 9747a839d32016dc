# A ledger without sealed unordered ids never noticed an archive outage

**Found by.** A model's independent test of the history and the archive.

**How it showed.** A retry 20 s into an outage was sequenced, and stalled its account's fresh transfers and reads until the outage ended.

**Cause.** `IdIndex.pollStatus` probed the archive only if it had sealed unordered ids. With a small `history_local_bytes`, the records of an
open partition can be only in the archive too.

**Fix.** It also probes while the deleted history reaches past the sealed partitions.

**Cost.** Such a replica calls the archive every 2 s, and during an outage its ledger's ids are looked up before they are sequenced.

**Test.** `OldRetryTest.retryOfAnUnsealedIdLateInAnOutageStallsNoFreshTransfer` fails without the fix.

A retry in the 4 s before the probe fails was [a bug of its own](retry-at-the-start-of-an-outage.md).
