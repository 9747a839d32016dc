# A truncated object in a new store passed for a copy

**Found by** a model's reading of `PreviousStoreCopier`, and a model's independent test of the operator's tools.

**How it showed.** After an interrupted copy of the store and a change of `archive_url`, `status` stopped asking for the previous store, which had the only intact copies.
While a copy was pending, the loss of a new segment was not reported either.

**Cause.** The replicas compared only the names in the two stores, and suppressed every report of damage until then.

**Fix.** Each replica reads its earlier segments and id files in the new store, and replaces the damaged ones. If the previous store is unavailable or has no state of this log, a missing or damaged one keeps the problem in `status`.
Only reports about objects that the previous store may supply are suppressed.

**Rejected, not built.** Comparing sizes is cheaper, but passes a preallocated file, and needs the previous store.

**Cost.** After a change of `archive_url`, each replica reads its ledger's archive once, on the scrub's queue. A failed attempt continues where it ended; a restart begins again.

A later reading suspected that a previous store with a missing or different owner counts as copied. It does only if the new store has every segment and id file intact;
`partlyMovedStoreIsStillNeeded` and `previousStoreOfAnotherLogIsNeitherCopiedNorReleased` show the other case.

**Tests.** `ArchiveUrlChangeTest.truncatedCopiesAreReplaced`, `partlyMovedStoreIsStillNeeded` and `lossOfANewSegmentIsReportedWhileTheCopyIsPending`.
