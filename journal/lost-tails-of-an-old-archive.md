# Lost tails of an old archive shortened a restore silently

**Found by** a model testing the operator's tools.

**How it showed.** Without its one tail, an archive of format 2 was restored at position 867 of 1,003, and `restore` exited 0.

**Cause.** Format 2 records no end position, so nothing referenced the tail. In both formats, a damaged tail after the position of `cluster/state` was ignored too.

**Fix.** A listed object that is unreadable always needs consent. In format 2, so does a ledger that has no tail and ends before the state's position.

**Cost.** An intact archive of format 2 needs consent if its cluster was lost between a segment's upload and the next tail.

**Limit.** If format 2 loses only the last of several tails, it looks like any cluster that was lost before an upload. `restore` then prints how far the log reached, and asks for no consent.

**Tests.** In `ArchiveMigrationTest`, `restorePassesALostObjectOnlyWithConsent` and `damagedTailAfterTheStatesPositionNeedsConsent`.
