# No replica move finishes during an archive outage

**Found by** a model testing repair on real processes.

**Symptom.** A spare was durable and current, but stayed at "fetching the archived files". After a second failure the ledger was refused until the archive returned.

**Cause.** At `history_local_bytes`, `Backfill.discardSegment` retries its check of the archived copy until the archive answers. The node is not ready meanwhile, and a move waits for that even if its source is dead.

**Open.** No fix was tried.

**Test.** `StalledRecoveryTest.ledgerSurvivesTwoRepairsDuringAnArchiveOutage` is an expected failure. Its control has no outage. With `history_local_bytes=1` and less history, the repair finished despite the outage.
