# A rolled-back cluster paid twice while its archive was unreachable

**Found by** a model's check of the documents: the guarantees said that rolled-back nodes admit nothing, and the recovery page stated this exception.

**How it showed.** Every node returned on an older copy of its disk while the archive was absent. An account that had paid all of its 100 paid 100 again, at the same position.

**Cause.** Only a new log waited for the archive's answer.

**Fix.** `RollbackCheck`: after each start, a sequencer admits as leader only once the archive has answered, or a peer has said that the log passed this check. It asks
its peers only after it has caught up. The result lives in memory alone, since a disk can be rolled back with it. It survives a rolling restart, and not a start of all three.

**Rejected, not built.** Waiting only after an election without trusted votes: the sequencers become trusted while they wait, so the next leader would admit.

**A mistake in the first version.** A follower without `archive_url` told its peers that the log had passed.

**Cost: availability.** If all three sequencers restart during an archive outage, as after a power loss, the cluster admits nothing and answers no fresh read until the
archive is back. Before, fresh transfers kept committing. Current disks and old copies look alike, so no design keeps both promises, and we chose safety.
`trusted_sequencers` lets an operator vouch for the disks. Peers of the earlier release send no result, so the upgrade needs a reachable archive. `LOG_END` has two more bytes, which they ignore.

**Tests.** In `ArchiveOwnershipTest`: `archiveFaultDoesNotHideLostDisks`, `startOfAllSequencersWaitsForTheArchiveUnlessTheyAreTrusted`, `rollingRestartOfIdleSequencersNeedsNoArchive`.

## Why it stays open

A rollback of all disks to a point after the archive's last upload, which is up to 5 s old by default, is not detected. This is an argument, and nothing was built.

Take two runs. In one, every machine loses power at time t. In the other, the disks are copied at t, a transfer is acknowledged, and every machine returns on its copy before the next upload.
All disks and the archive then have the same bytes, so the cluster does the same in both. It must resume in the first.

| Way to tell them apart | Why it is no fix |
|---|---|
| Write to the archive before each acknowledgement | An archive outage would stop every transfer, and a cluster without an archive gains nothing. |
| Write to it before the first acknowledgement after an idle period | It passes the test, and leaves the same window under load. |
| Require an operator's consent after every start of all sequencers | A power loss would no longer heal, and the operator sees the same bytes. |
| Halt when a client presents a later position | Any token could halt the cluster, unless positions were signed. It also comes too late if another client, or a restarted one, submits first. |

A client's position does protect that client: a read with `min_position` fails until the new log has passed it (`UndetectedRollbackTest.readWithAKnownPositionShowsARollbackOfUnarchivedTransfers`).
`rollbackOfUnarchivedTransfersIsDetected` is the expected failure.
