# Copies of a diverged replica outvoted the correct ones

**Found by** a model's independent test of the operator's tools. A move copied a diverged replica while the others were paused. Each of those then lost a vote by one to two, and
copied the wrong state. `status` printed "no problems". Models' reviews of the first fix found five more ways to the same end, each shown in the simulator:

- Two copies of one source confirmed each other.
- A copy of a copy was confirmed by the first source.
- A record that was altered before a replica stored it reached a sibling that fetched the history.
- A copy had a full vote on [conflicting outcomes](outcome-conflict-rebuild-loop.md).
- A copy confirmed its source's common checkpoints, so past balances stayed wrong after both had been repaired.

**Cause.** The votes counted nodes, although several nodes can hold the result of one execution, or of one receipt of the input.

**Fix.** A durable marker makes a replica *unconfirmed* once it copies a snapshot or fetches operations from a sibling. It then has no vote, and says so in its status, so it confirms nobody either.
The rules need no list of ancestors: of two confirmed siblings, one is independent of the source, however many copies lie between.

That turns the altered record into a tie, and the log has dropped the record by then. So each relay keeps checksums of the input that it has sliced, and the replicas compare their histories with those
during a tie. This also ends a tie between the only two running copies.

At first a replica took any relay's checksums. Running the tests with the comparison always on showed a false mismatch after the sequencers had lost their disks: during a tie, every replica would have
replaced its history by the new log's. It now takes them only while a live relay feeds it.

**Options.**

| Option | Result |
|---|---|
| Exclude only the direct source from a confirmation | The first fix. It left the five cases above. |
| Require agreement before a copy | Not built. Under load two replicas have a comparable hash only once in 2^20 positions, and with one sibling down a replica would execute the whole history. |
| Rebuild a replica whose fetched history is disputed, as a snapshot is | Not built. It would agree with whichever sibling it fetched from, and rebuild without end. |
| Keep the log until two replicas' hashes agree | Not built. A ledger with a stalled transfer has no hashes, so a lost ledger would make healthy ones fill the log. |
| A checksum for each ledger in the sequencers' replicated state | Not built. It would survive restarts, but changes the log's format, and a sequencer would have to split every batch by ledger. |

**Cost.** A relay computes a CRC-32C of each ledger's part of each batch, on the path of every transfer, and keeps up to 20 KB for each ledger. A catch-up from a sibling syncs a directory twice. The link protocol is
version 4; a sibling of an earlier version counts as confirmed. A correct snapshot rebuilds once more if a diverged sibling contradicts it before it is confirmed. A tie that a dependent vote used to decide, rightly or wrongly,
can now last until an operator ends it. A ledger with one confirmed replica and only snapshots of it archives no common checkpoints.

**Measured.** After the first fix, with the reproducer and the checkpoint's chain checksum recomputed: the diverged replica and the target each rebuilt once, the others never, and `verify` passed on all four.
After the second, on real processes with an opening altered in one journal and fetched by a sibling: those two each rebuilt once, the third never, and `verify` passed.

**Tests.** `DivergencePropagationTest`; in `DivergedReplicaTest`, `copyOfADivergedReplicaDoesNotOutvoteACorrectOne`, `copyOfAWrongOutcomeDoesNotOutvoteACorrectReplica`, `copyOfADivergedReplicaConfirmsNoCommonCheckpoint`, `laggingReplicasCopyNoSnapshotOfTheLoneSurvivor`
and `confirmedCopyOutvotesItsSourceAfterALaterDivergence`; `ClusterStatusTest`.

## Restarts of the relays

The checksums were only in memory, so a restart of two zones' relays left the tie undecided. A relay now writes them to a file once a second, and also keeps them when it skips a part of the log.

A stored checksum may be of another log, after the sequencers have lost their disks or were rolled back, and would then make every replica rebuild. A log has an id only with an archive. So each checksum names the position and time of its last operation,
and a stored one counts against a history only if that has the same.

**Cost.** Each relay writes up to 20 KB for each ledger once a second, in the background and without a sync. The checksums' messages, which are new in protocol version 4, have two more fields.

**Tests.** In `DivergencePropagationTest`: `alteredRecordIsFoundAfterTheRelaysHaveRestarted`, `storedChecksumsOfAnotherLogMakeNoCorrectReplicaRebuild` and `relayWithADamagedChecksumFileServes`.

## Why it stays open

The file was the attempt, and it covers restarts. Two zones' relays can still lack a record's checksum: they were down when it was sequenced, stopped before their next write, or have lost the file. Nothing but the two histories then knows the record.
No replica is outvoted, and `status` reports the differing hashes, but the altered copies go on answering. Only the last option above would decide every such tie.
`DivergencePropagationTest.alteredRecordIsFoundAfterTheRelaysHaveLostTheirDisks` is the expected failure.

[Certified checkpoints](certified-checkpoints.md) have replaced the unconfirmed state.
