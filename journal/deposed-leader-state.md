# A deposed leader moved the backup back

**Found by** a model's independent test of restores.

**How it showed.** A leader was paused between its read and its write of `cluster/state`. After it resumed, `restore` exited 0 at position 103 of 2,006, without a ledger that had been added.

**Cause.** The write was unconditional, and that one object bounds a restore.

**Fix.** Each state is also written under a key with its position and entry index, and readers take the highest. A writer deletes only lower keys than its own, and keeps one of them.
A late write can still replace `cluster/state` and the readable `cluster/cluster.toml`; the leader renews them within one `archive_interval_millis`.

**Rejected, not built.** A conditional write: a directory has none, and a lock would be held by the paused process.

**Cost.** A listing, a write and a deletion more for each upload of the state. The earlier release's `restore` reads only `cluster/state`.

**Test.** `ArchiveOwnershipTest.delayedWritesOfADeposedLeaderDoNotMoveTheBackupBack`.
