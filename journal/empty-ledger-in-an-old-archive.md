# An old archive with a new, empty ledger could not be restored

**Found by** a model testing the restore.

**How it showed.** A cluster of release 2.0.0 was lost after `ledger add`, before that ledger's first upload. `restore` said "no complete position yet" with every option.

**Cause.** The conversion builds a root for each ledger, also without a record. `LedgerSource.load` took that root for a history that ends at position 0, which limited all ledgers.

**Fix.** A converted tree without a record is no history, so the ledger is left out, as in a current archive. In format 2 that needs `--accept-data-loss`, because [lost tails](lost-tails-of-an-old-archive.md) look the same.

**Test.** `ArchiveMigrationTest.restoreLeavesOutAnAddedLedgerWithoutARecord`, for formats 2 and 3.
