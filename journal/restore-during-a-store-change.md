# A restore failed from both stores during a change of `archive_url`

**Found by** a model testing the restore, once. A scripted simulation repeats it.

**Cause.** Each sequencer publishes every manifest to its own store, and each replica uploads to its own. Once two zones of one ledger use the new store, and two of another the previous one, both stores have a head with a root that only the other has.
The message that names this cause depended on the store id, which a copied store shares with its original.

**Nothing is lost.** After each of the 13 restarts, in two orders, the union of the stores restored at least as far as either store, and the end of the log unless the sequencers and all replicas of a ledger used different stores.

**Change.** A failure with an unreadable tree now says to copy the missing objects to the new store, and to restore from that.

| Not built | Why |
|---|---|
| A sequencer publishes only manifests whose roots its store has | A replica writes only to a store that has the committed manifest, so the first root could never reach the new store. |
| `restore` opens the other store by itself | The manifest has only the leader's URL, which can be either, and relative to another machine's directory. |

**Test.** `ArchiveUrlChangeTest.restoreDuringTheChangeAsksForTheObjectsOfBothStores`.
