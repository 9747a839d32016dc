# A replica installed segments of an abandoned log

**Found by** a model that read the code, and then reproduced it in the simulator. It was not run on real processes.

**How it showed.** One replica's `archive_url` still named a store that had been abandoned after a rollback. Its past balances were then the abandoned log's.
That happened after a snapshot, after damage to a segment, and also with no fault, once its siblings had deleted their files.

**Cause.** Both logs have one id, and with records of equal size their segments end at the same positions. A read of an archived segment compared its footer with the catalog, which also has the last record's time.
The backfill and the repair compared only positions, and the repair then overwrote the catalog's entry. The case without a fault starts such a repair: a sibling that has deleted its file votes for the receipt
in the store of the replica that asks, so the correct file is outvoted.

**Fix.** A copy from the archive is refused if it contradicts a catalog entry with the same last position. A sibling's copy may still correct that entry.

**Rejected, not built.** Comparing the URLs: nodes may name one store differently, and differ during a rolling change.

**Cost and limits.** An outvoted segment is unreadable on that replica until it restarts on the new store. `status` reports a damaged segment and a lagging archive, but not the cause; on an idle ledger it reports nothing.
The replica still writes to the abandoned store. A segment whose own footer and catalog entry have a wrong time can be repaired only from a sibling.

**Tests.** `AbandonedStoreTest`.

## Why it stays open without a catalog

The catalog is the only local record of a deleted segment, and a lost entry is read from the archived footer again. The attempt above therefore fails in
`deletedSegmentIsNotReadFromTheAbandonedLogWithoutACatalog`. Refusing such a segment would end the reads of old history after every loss of a catalog.
A fix needs the entry from a sibling, or an id for each store that the log commits. Both change the protocol, and neither was built.
