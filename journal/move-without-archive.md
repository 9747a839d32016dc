# A node without an archive accepted a partial snapshot

**Found.** By a model that read the code while testing the operator's tools. In the simulator, the target of a move had 1 of 29
segments when its source retired.

**Cause.** A snapshot omits archived files, and a node without `archive_url` has no backfill.

**Fix.** Such a node ignores the snapshots of siblings that have an archive, and executes their whole history.

**Cost and limits.** That node catches up more slowly, and needs the disk for all of the history.

**Test.** `MoveSafetyTest.targetWithoutAnArchiveGetsTheWholeHistory`.
