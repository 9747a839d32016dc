# A copy of a replica confirmed its altered segment in the archive

**Found by** a model's reading of `ArchiveReceipts`, and then shown in the simulator. One replica stored an altered record, and a sibling fetched it while the third was down.
The two confirmed each other's segment, so the correct replica could never replace the object. They also confirmed each other's common checkpoints.

**Cause.** A receipt counted node names. The [fix for copies](copy-of-a-diverged-replica.md) covered hashes and outcomes, and common checkpoints only after a snapshot.

**Fix.** An unconfirmed replica confirms no receipt, and takes no part in common checkpoints. It still uploads segments, so the backup stays current, but its receipt has no name.
A confirmed replica replaces such a receipt with its own, which a second one must confirm.

The first version also withheld the vote on id partitions. That was removed: their keys contain their hashes, so a wrong one displaces nothing.

**Cost.** While a ledger has fewer than two confirmed copies, no segment counts as archived, the local disks grow, and `status` warns that the archive lags. A replica that has just caught up from a sibling can skip a common checkpoint.
A node of an earlier release confirms a receipt without a name, as it did before.

**Tests.** `UnconfirmedReceiptsTest`.
