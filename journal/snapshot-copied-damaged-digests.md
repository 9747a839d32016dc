# A snapshot passed on a damaged `digests` file

**Found by** a model testing the replicas on real processes.

**How it showed.** A standby installed a snapshot with a flipped bit in the entry of an archived segment, and [its scrub stopped](damaged-digest-stopped-the-scrub.md) once that segment was backfilled.

**Cause.** The receiver read only the entries of the segments that the snapshot had.

**Fix.** `HistoryVerifier.verifyAllRecords` reads every entry, also for a snapshot in the archive. The source finds its own damage in its next scrub.

**Test.** `DamagedDigestsTest.snapshotDoesNotPassOnTheEntryOfAnArchivedSegment`.
