# A segment that was just copied to a new store counted as damaged

**Found by** an existing simulation, once the [lineage](election-cleared-a-rollback.md) had changed its timing.

**How it showed.** After a complete change of `archive_url`, `status` warned of missing or damaged objects.

**Cause.** The uploader found a segment missing while its copy was pending. The copy ended before the node's thread handled that result, and only that thread asked whether a copy was pending.

**Fix.** `SegmentUploader` and `ArchiveScrubber` also use the pending copies as of the start of their step.

**Test.** `ArchiveUrlChangeTest.newStoreGetsTheObjectsThatWereArchivedAfterTheCopy` failed without the uploader's change. `HistoryArchiveTest.scrubReportsAMissingSegmentUnlessItsCopyWasPending` fails without the scrubber's.
