# A restored cluster's emptied sequencers accepted a revoked token

**Found by** a model's independent test of the archive.

**How it showed.** A cluster was restored, and a token was revoked before any operation. All three sequencers then started on empty disks. The revoked token read balances and committed a transfer.

**Cause.** The new log starts at `restored_position`, so no position was ahead of it. `RollbackCheck` compared the versions of the tokens and the layout only under the log's own id, which was new.

**Fix.** While the log has no operation, it compares the versions of every log in the archive. A sequencer also refuses status requests of a token that any of those logs has revoked.

**Rejected, not built.** Stopping on any state of another log would also stop a cluster that has lost nothing.

**Cost: availability.** Such a cluster admits nothing until it is restored again, or gets another `archive_url`.

**Test.** `EmptySequencersTest.restoredLogStopsOnlyIfItHasLostARevocation` fails without the fix. Both reported cases pass on real processes.
