# Two standbys of an abandoned log let a lost hold post

**Found by** a model testing the replicas on real processes. An earlier reading of the code had predicted it.

**How it showed.** After `recover --accept-data-loss`, both standbys returned with the abandoned log. While two current replicas paused for 2 s, the post of a
hold that the log had lost was `committed`. The payer ended with a balance of -1,000 and no overdraft limit.

**Cause.** A copy that the log contradicted only changed its status text. It still answered queries, so two such copies were a quorum. The gateway built a
resolution from their record, and [the engine did not check it](resolutions-of-open-holds.md).

**Fix.** A copy answers only while its `BranchCheck` holds, which [has its own entry](branch-check.md).

**Tests.** `StaleCopyTest.standbysAnswerNoLookupOfALostTransfer`, with standbys that restart and with standbys that keep running and hear only a gateway.
`threeAbandonedCopiesOutvoteNoCurrentOne` covers the relay's comparison of hashes. After a rollback, the random seeds now return the standbys' abandoned disks while two zones pause.
