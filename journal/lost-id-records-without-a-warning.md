# `status` did not warn of the lost segments that the verification of ids had found

**Found by** a model's independent test of the operator's tools.

**How it showed.** After an upgrade from format version 2 with misplaced segments in the archive, the replicas logged `id_records_lost`, and 6 of 432 retries were refused.
`status` printed "no problems".

**Cause.** The [verification](id-verification-with-lost-segments.md) skipped a lost segment without counting it as a damaged object.

**Fix.** Each such segment is logged with its key as `archive_object_damaged` and counted, which raises the warning and `HexmoorArchiveDamaged`. The finder's script now prints the warning.

**Limits.** The count starts at 0 after a restart. The scrub then finds a damaged or [misplaced](scrub-accepts-a-misplaced-segment.md) segment again.

**Test.** `IdVerificationTest.statusWarnsOfASegmentThatTheVerificationSkips`.
