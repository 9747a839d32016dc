# A rollback of all disks undid an archived revocation

**Found by** a model's independent test of the rollback check.

**How it showed.** A token was revoked, the archive stored that state, and no operation followed. Every node then returned on an older copy of its disk.
The revoked token committed a transfer, and the leader replaced the archived state.

**Cause.** `RollbackCheck` compared only positions, and a token command has none.

**Fix.** It also compares the token table's version in `cluster/state` with that at the end of the leader's log. While the archive's is higher, the leader admits nothing
and no sequencer uploads. Only committed tables are archived, and a current leader has every committed entry. Versions are compared only for equal log ids, which excludes the source of a restore.

**Rejected, not built.** Comparing entry indexes: elections of the rolled-back log consume them too. Comparing layout versions: the archived layout comes from the
uploader's configuration, not from the log, so an edited `cluster.toml` could halt a healthy cluster.

**Cost.** No format changes. Such a rollback now needs a restore. Speed was not measured.

**Limits.** A rollback that loses only layout changes is still undetected. By reading, so is one whose token changes are only in `cluster/states/`, as after a follower's
upload or damage to `cluster/state`, and one that loses a single change while the leader adds a new `admin_token_hash`. The halted cluster's gateways still have the old token table.

**Tests.** In `UndetectedRollbackTest`: `rollbackOfAnArchivedRevocationIsDetected`, and `rollbackOfAnArchivedLayoutChangeIsDetected`, which is expected to fail.
