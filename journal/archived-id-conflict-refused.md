# A reused archived id is refused instead of getting `id_conflict`

**Found by** a model's independent acceptance test.

**How it showed.** At e920491a, in 2 of 2 runs on a restored cluster with a healthy MinIO archive, up to 42 of 50 archived ids with changed content were refused as `overloaded`,
within as little as 0.08 s. The first resend got `id_conflict`, and no answer was wrong. Batches with equal content were not refused. It also showed once with a `file:` archive
(11 of 50, at 8d9f263f). [Old retries](../docs/ids.md#old-retries) promises that such an operation is sequenced or gets its result later, and that a search is refused only after 1 s.

**Cause,** by reading the code. After `RECORD_WAIT_NANOS` (20 ms), a later admissible operation overtakes the lookup. `RetryFilter.tryAnswerOvertaken` can then answer only
a duplicate, and refuses a conflict.

**Suggested fix.** Sequence or answer the overtaken conflict, which has no effect on balances.

**Tests.** `OldRetryTest.overtakenConflictGetsItsResult` is the expected failure. Its controls are `conflictWithoutALaterTransferGetsItsResult` and `overtakenDuplicateGetsItsResult`.

## Why it stays open

No fix was tried, for lack of time.
