# A replica replaced the tails of an abandoned store

**Found by** a model's independent test of the archive.

**How it showed.** After a rollback, one replica of USD kept the old `archive_url`. A restore from that store had USD from the new log and EUR from the old one: FX transfers had credited 10 and 10,000.

**Cause.** `FencedArchive` checked only the log's id, which both logs have.

**Fix.** It also checks the [lineage](election-cleared-a-rollback.md), so that replica neither writes nor reads there. The new test still failed then: `IdIndex` used the archive without the fence, and uploaded
partitions to any log's store. It now uses the fence, as does `SealedFileFetcher`, which read without it.

**Cost.** Each write of an id file or its receipt takes one more listing. After its start, a ledger node reads archived id files only once a sequencer has answered, as it does history.

**Still open.** The two known issues on an abandoned log's segments and checkpoints remain for a store without a known branch, and for a checkpoint that an operator has copied.

**Tests.** `LogBranchTest.replicaThatKeepsTheAbandonedUrlWritesNothing` and `replicaWithoutACatalogReadsNothingFromTheAbandonedStore`.
