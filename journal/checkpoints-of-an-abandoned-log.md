# Checkpoints of an abandoned log gave wrong past balances

**Found by** a model's independent test of the operator's tools, on real processes.

**How it showed.** After a rollback of all disks, the archive was abandoned by a rolling restart. The accounts at an old position then had the abandoned log's balances for good, while `status` and `verify` passed.

**Cause.** The log resumed while the last zone's replica still used the old store, which has the same log id. At its restart, that replica copied the store's common checkpoints through its new position.

**Fix.** A replica copies checkpoints only through the end of its last archived segment, which it has compared with that store. That alone passed the case, but not a read before the restart,
or an operator's own copy of the store. A checkpoint therefore also has the position and time of its ledger's last record, and a replica skips and reports one that its own history contradicts.

**Rejected, not built.** A new log id for each new store would also keep the replicas from copying the history that both logs share.

**Cost and limits.** After a move to an empty store, a query can start at an earlier checkpoint and read up to one more segment. The metadata has up to 27 more bytes, which earlier builds ignore,
and the first use of a checkpoint reads that record. Checkpoints of earlier builds have only the first protection. `verify --from` does not make the check, so it would report a mismatch.

**Tests.** `ArchiveUrlChangeTest.checkpointsAfterTheLastArchivedSegmentAreNotCopied` and `ForeignCheckpointTest`.

## Why it stays open for earlier builds

Their checkpoints have only the key, the accounts and the sum of the opening balances, and name no record. Only a replay of the history can contradict one, and avoiding that replay is the checkpoint's purpose.
Ignoring them would make each old read of an upgraded cluster start at position 0. A replay at the first use was not built. `ForeignCheckpointTest.checkpointOfAnEarlierBuildIsCheckedToo` shows the bug.
