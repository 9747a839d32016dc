# A leader without `archive_url` admitted on a rolled-back log

**Found by** a model's reading of the [rollback check](rolled-back-cluster.md).

**How it showed.** In a simulation, every node returned on an old disk, and the leader's file lacked `archive_url`. The archive had later transfers, and the log continued without them.

**Cause.** A sequencer without an archive counted as having passed the check.

**Fix.** It waits if either peer's greeting says that it has an archive. The restart rule ensures both greetings before an election. `LOG_END` now carries a peer's answer from the archive,
which the leader compares with its own log.

**Rejected, not built.** Refusing whenever a peer has an archive would halt the log while a rolling restart adds `archive_url`. A running sequencer keeps its result, so this fix does not.
Relying on the log's id would miss empty disks.

**Cost: availability.** After a start of all three, the log waits for the archive if any of them has the setting. `LOG_END` grows by about 20 bytes.

**Tests.** `UndetectedRollbackTest.leaderWithoutAnArchiveUrlDetectsARollback`, `ArchiveOwnershipTest.sequencersWithoutAnArchiveUrlWaitForTheAnswerOfAPeerThatHasOne`.
