# A replica whose disk filled during another ledger's outage never resumes

**Found by** a model testing the capacity limits.

**Symptom.** The other ledger returned, and the history was decided and archived, but the replica deleted none of it. A restart did not help.

**Cause.** Only a checkpoint makes segments deletable, and `Replica.doWork` runs none below a quarter of the disk reserve.

**Fix.** The history was kept only so that a restart could read the outcomes of the checkpoint's undecided operations. With a full disk, a replica now keeps only what follows the checkpoint's cursor. If it restarts
before the next checkpoint, it fetches those outcomes from its peers, and until then it offers no snapshot. The previous release rebuilds from such files.

**A second cause.** With that fix alone, the simulator passed, but the real node died with "No space left on device". The first deletion restarted its input, and the catch-up wrote the remaining 4 MiB
within the second between two samples of the free space. `DiskSpaceCheck` now also samples by the amount of input (`catchUpStopsBeforeTheDiskIsFull`).

**Rejected, by reading.** A checkpoint on the full disk cannot be certified, because the siblings have moved on and the replica takes no input. A rebuild needs ready siblings.

**Tests.** `StalledRecoveryTest.replicaWhoseDiskFilledDuringALedgerOutageDeletesItsSegments` and `replicaRestartsAfterDeletingTheRecordsOfItsCheckpoint`.
