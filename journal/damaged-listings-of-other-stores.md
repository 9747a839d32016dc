# One damaged listing ended a copy, or hid a cluster from `restore`

**Found by** a model's independent test of the operator's tools, on real processes.

**How it showed.**

- After a change of `archive_url`, one flipped bit in the previous store's listing hid a segment. `status` printed `no problems`, and after that store was deleted 137 of 400 retries got no result.
- In a store with a cluster and its restored successor, one flipped bit in the successor's name made `restore` exit 0 with the older cluster, at position 103 of 2,103.

**Cause.** A name has no checksum, and both dropped a name that they did not expect.

**Fix.**

- After its copy, a replica requests each of its segments and each id file without a local copy by name, with their receipts, marks and summaries. One that neither store has is reported.
- `restore` does the same before it calls an object lost, since `--accept-data-loss` would otherwise give up an intact one.
- The listings of a store's clusters and of an image's records are repeated until two agree.
- A `file:` listing fails if an entry's type is unreadable. A directory passed for a file.

**Wrong guess.** The new test once missed the newest partition in the new store, and local id files were suspected. That partition was sealed after the last checkpoint, so the restarted replicas did not
know it yet. The test now deletes the previous store and commits more transfers before it requires every object.

**Rejected, not built.** Repeating the copy's listings: the damage in the test lasted for 12 s.

**Cost and limits.** One more request for each segment and id file after a change of `archive_url`. The same damage in two consecutive listings of the clusters still hides one, unless `--cluster` is given.

**Tests.** `ArchiveUrlChangeTest.damagedListingsOfThePreviousStoreHideNoObject`, `ArchivedClustersTest`, `RestoredBackupTest.objectsThatTheOldArchivesListingsOmitAreCopiedByName`
and `ArchiveTest.entryWhoseTypeIsUnreadableFailsTheListing`.

## Why it stays open for repeated damage

A listing is the only source of the clusters' ids, because `restore` writes nothing to the old cluster's directory. Listings that all omit a name equal those of a store without that cluster, so more of them only move the limit.
Refusing each unexpected name would refuse a store that also holds other files, and miss an omitted one. `RepeatedListingDamageTest` shows the bug.
