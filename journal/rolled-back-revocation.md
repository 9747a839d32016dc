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

**Second fix.** A rollback that lost only layout changes was still undetected, and so was one whose token changes were only in `cluster/states/`. The archived state now also has
the version of the log's own layout, which no file can change, and a sequencer's first read includes the newest object of `cluster/states/`. A halted leader finishes no move, since
that would raise its version. This costs one field, which earlier releases ignore, and up to two reads at a start.

**Third fix.** A leader with a new `admin_token_hash` created its token at the election, which raised the table's version and hid the loss of one change. That entry and the
gateways' commands now wait for the check. Comparing the version at the election instead was rejected: a follower may archive this leader's own changes.

The halted cluster's gateways also answered `min_position` reads by the old table. A sequencer now renews no token lease while the archive has a later table, or has not answered, and
it refuses metrics and status to a token that the archived table revokes. Gateways keep the old table, so that operators can still read the status. The cost: such reads end for every token then,
also on current disks while a start of two sequencers waits for the archive.

**Tests.** In `UndetectedRollbackTest`: `rollbackOfAnArchivedRevocationIsDetected`, `rollbackOfAnArchivedLayoutChangeIsDetected`, `rollbackOfARevocationThatOnlyAFollowerArchivedIsDetected`,
`rollbackOfARevocationIsDetectedWithANewAdminTokenHash`, and the two whose names end in `RefusesATokenWhoseRevocationItLost`.
`TokenRollbackTest.resentCommandDoesNotHideALostRevocation` covers the gateways' commands.
