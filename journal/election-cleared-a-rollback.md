# An election cleared a detected rollback, and the backup mixed two logs

**Found by** a model's independent test of the archive.

**How it showed.** Every disk was rolled back during an archive outage, and the log continued with `trusted_sequencers` past the archived position. After a rolling restart the archive returned, and
`status` had no problems. A restore then had the abandoned log's records: 77 of 204 retries got another result, and 24 of 30 past reads were wrong.

**Cause.** Both logs have one id. Only a comparison of the archived position with the position at the leader's election told them apart.

**Fix.** The log commits a `LogLineage`: a random id and a start position for each restart of the sequencers. A state's key names the branch of its position and its writer's last branch.
`ArchiveHead.compareLineage` gives the sequencers and `FencedArchive` one verdict. A store is abandoned if a state's position is in another branch. A second rule, on the position of the ledgers' objects, [was wrong](own-store-refused-as-abandoned.md).
The ledger nodes write only after the store has a state of the last branch.

**Wrong guesses.**

- A branch for each new `restartTerm`. `trusted_sequencers` makes votes trusted, so the reported case starts no such term. A leader now also starts a branch if its process has never been current.
- That `FencedArchive` covered every write. Id files [bypassed it](replica-on-an-abandoned-store.md).

**Rejected, not built.** Comparing only the writer's branch would refuse a store after the rollback of a restart without operations. A branch only in the object's body would be hidden by damage, and cost a read before
each write. A state without a branch cannot count as abandoned, because an earlier build's leader writes those during an upgrade.

**Cost: format.** A no-op, a state and `LOG_END` grow by about 12 bytes a branch, for at most 256. Keys in `cluster/states/` have two more fields.

**Cost: availability.** A ledger node with an archive asks each sequencer for the lineage once a second. After a restart of the sequencers its uploads wait for their first state.

**Limit.** The states do not show a store if an earlier build wrote them, it has lost them all, none is past the fork, or it is over 256 branches old. Its [records](abandoned-store-without-a-later-state.md) show most of those.

**Tests.** `LogBranchTest.electionsDoNotClearARollbackThatWasTrustedDuringAnOutage` and `damagedStatesDoNotHideTheAbandonedBranch`. Its tests that keep the backup, and `LogLineageTest`, guard against false verdicts.
