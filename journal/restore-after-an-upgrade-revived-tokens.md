# A restore just after an upgrade revived revoked tokens

**Found by** a model reading the code, and then reproduced in a test.

**How it showed.** Until an upgraded cluster's trees have reached the old objects, `restore` reads the old archive. A token that had been revoked since the upgrade was valid again, although a manifest had the revocation.

**Cause.** `LegacyArchive.convert` took the tokens only from the old `cluster/state`.

**Fix.** It takes those of the newest manifest if their version is higher. It costs nothing.

**Test.** `ArchiveMigrationTest.restoreFromOldObjectsKeepsTheRevocationsOfTheUpgradedCluster`.
