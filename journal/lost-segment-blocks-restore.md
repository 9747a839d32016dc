# One lost segment made every restore fail

**Found by** a model's independent test of the operator's tools.

**How it showed.** With a flipped bit in a segment after the snapshot, or a missing segment shortly before it, `restore` wrote no cluster, even with `--accept-data-loss`.
With a missing older segment, the copy could never be completed.

**Cause.** The position came from the last segment's footer alone, a search threw on any unreadable footer that it probed, and the last check of the copy ignored the consent.

**Fix.** A search takes the end of an unreadable segment from its successor. A read of a lost segment tries the tails. If none has its records, `restore` names the object and the
position before it, and with consent starts again at that position. A missing older segment is reported like a damaged one.

**Rejected, not built.** Verifying all segments after the snapshot before choosing the position would delay every restore.

**Cost and limits.** An abandoned attempt leaves a directory without a state in the new store, which `restore` ignores.
If a ledger has lost its first records and has no snapshot, the restore ends before its creation, with consent.

**Tests.** `RestoreCommandTest.damagedSegmentAfterTheSnapshotNeedsConsent`, `missingSegmentsBeforeTheSnapshotDoNotLimitThePosition` and `addedLedgerWithoutItsFirstSegmentIsLeftOutWithConsent`.

## Why it stays open

For the cluster's first ledger, the position before its creation is 0, which has no ledger and no operation, so `restore` still fails. `lostFirstSegmentWithoutASnapshotIsRestoredWithConsent` is the expected failure.
Any later position needs the lost records: without them the ledger's balances are not those of serial execution, and without the ledger its FX transfers keep single legs.
A common checkpoint could give the balances, but not the lost records, by which a retry of their ids is recognized and gets its result.
