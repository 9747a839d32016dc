# A return to an abandoned store released the only correct copies

**Found by** a model's independent test of the archive.

**How it showed.** After a rollback, a cluster moved to a temporary store, passed the abandoned position, and returned to its first `archive_url`. `status` had no problems, so the temporary store was deleted.
44 of 202 retries then failed, and a restored cluster served the abandoned transfers.

**Cause.** The abandoned store passed the ownership check, and its intact segments counted as copied.

**Fix.** The [lineage](election-cleared-a-rollback.md) refuses that store, so the copy stays pending and `status` names both stores. At the next change of `archive_url` the abandoned store is a previous
one too. `PreviousStoreCopier` therefore copies nothing from a store in which one of the replica's segments ends after the fork of the two lineages.

**Cost: availability.** While `archive_url` names the abandoned store, deleted history cannot be read, even that before the fork.

**Test.** `LogBranchTest.returnToTheAbandonedStoreKeepsTheTemporaryOne`.
