# A reused archived id was refused instead of getting `id_conflict`

**Found by** a model's independent acceptance test.

**How it showed.** At e920491a, in 2 of 2 runs on a restored cluster with a healthy MinIO archive, up to 42 of 50 archived ids with changed content were refused as `overloaded`,
within as little as 0.08 s. The first resend got `id_conflict`, and no answer was wrong. Batches with equal content were not refused. It also showed once with a `file:` archive
(11 of 50, at 8d9f263f). [Old retries](../docs/ids.md#old-retries) promises that such an operation is sequenced or gets its result later, and that a search is refused only after 1 s.

**Cause,** by reading the code. After `RECORD_WAIT_NANOS` (20 ms), a later admissible operation overtakes the lookup. `RetryFilter.tryAnswerOvertaken` can then answer only
a duplicate, and refuses a conflict.

**Failed attempt.** Replicas reported a certain conflict, and the gateway sequenced the overtaken operation late. The test passed, but 3 of 400 simulations failed their check of a connection's order.

**Fix.** Later operations now wait for the record as they do for a search: up to 1 s. They pass after 20 ms only if the archive is known to be stalled, and at once after a lookup has taken 1 s.
A conflict is refused only then, or under overload.

**Cost.** The operations behind an old retry on its connection wait for that retry's archive read, at the start of an outage for up to 1 s.

**Tests.** `OldRetryTest.overtakenConflictGetsItsResult`. Its controls are `conflictWithoutALaterTransferGetsItsResult` and `overtakenDuplicateGetsItsResult`.
