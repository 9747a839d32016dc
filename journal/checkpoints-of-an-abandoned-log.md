# Checkpoints of an abandoned log gave wrong past balances

**Found by** a model's independent test of the operator's tools, on real processes.

**How it showed.** After a rollback of all disks, the archive was abandoned by a rolling restart. The accounts at an old position then had the abandoned log's balances for good, while `status` and `verify` passed.

**Cause.** The log resumed while the last zone's replica still used the old store, which has the same log id. At its restart, that replica copied the store's common checkpoints through its new position.

**Fix.** A replica copies checkpoints only through the end of its last archived segment, which it has compared with that store.

**Cost.** After a move to an empty store, a query can start one checkpoint earlier and read up to one more segment.

**Tests.** `ArchiveUrlChangeTest.checkpointsAfterTheLastArchivedSegmentAreNotCopied`.
