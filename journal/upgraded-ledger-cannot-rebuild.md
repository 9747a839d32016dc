# An upgraded ledger that has lost every disk does not rebuild

**Found by** a model testing the backup on real processes.

**Symptom.** Every replica stopped with "the log contradicts what it has executed", although the archive and the log had every operation.

**Cause.** A migrated segment has no marks, so `ArchivedRecords` ends its records with a cursor whose checksum is 0. If the log still has that position, `SliceService` answers `STATUS_CONTRADICTED`, and the replica stops reading the archive.

**Open.** No fix was tried.

**Test.** `UpgradedLedgerRebuildTest.ledgerRebuildsFromMigratedSegments` is an expected failure. Its control uses the fixture of format 4. The other ledger starts late: once the log had dropped that position and the archive had a new tail, every fixture rebuilt.
