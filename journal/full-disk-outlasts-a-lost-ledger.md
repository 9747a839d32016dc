# A replica whose disk filled during another ledger's outage never resumes

**Found by** a model testing the capacity limits.

**Symptom.** The other ledger returned, and the history was decided and archived, but the replica deleted none of it. A restart did not help.

**Cause.** Only a checkpoint makes segments deletable, and `Replica.doWork` runs none below a quarter of the disk reserve.

**Open.** No fix was tried.

**Test.** `StalledRecoveryTest.replicaWhoseDiskFilledDuringALedgerOutageDeletesItsSegments` is an expected failure. Its control keeps half of the reserve.
