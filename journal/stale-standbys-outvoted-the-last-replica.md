# Stale standbys outvoted the last replica

**Found by** a model that [reviewed](stale-copy-rebuild-in-a-seed.md#review) the simulator's check, and reproduced in the simulator.

**How it showed.** Two standbys returned with disks of an abandoned log. Their last exchange was undecided and had failed its check, and the current log had committed another one at that position.

| Replicas running | Effect |
|---|---|
| One | It rebuilt 8 times in 20 s, although it was the only current copy. |
| Three | Both standbys rebuilt, although a contradicted copy is to keep its files. |
| Any, with the rebuilds fixed | A contradicted standby copied a snapshot over its files once its lag exceeded `snapshot_min_lag_bytes`. |

**Cause.** The [branch check](branch-check.md) held back requests, but not the replies to a copy's own. A stale copy fetched the current outcome of its position, found a conflict, and voted against whoever had that outcome.

**Fix.** While a copy is contradicted, or its first check is pending, other copies' outcomes, digests, state hashes and votes wait like requests, and it copies no snapshot.
It votes in a conflict only if it was confirmed, or if a confirmed source's input has continued its own.

| Option | Verdict |
|---|---|
| Check `isContradicted` before a rebuild and a vote | A conflict can precede the sequencer's answer, and a copy that reaches no sequencer never gets one |
| Take outcomes and vote only while confirmed | No sequencer confirms a copy behind the log's oldest segment, so two such healthy copies could not correct a diverged one |
| Compare batch times in the votes | Retained outcomes have none, and a conflict does not know its own |
| The two rules above | Chosen |

**Cost.** Fetched outcomes and snapshots wait for the first check after a start or a new branch: one round trip, or the timeouts of silent sequencers. It was not timed. A contradicted copy now always needs the operator, as the manual said.

**What remains.** A stale copy that no sequencer can check can still be outvoted, or replaced by a snapshot. That loses only its abandoned operations.

**Tests.** `StaleCopyTest`: `conflictOfAbandonedStandbysRebuildsNoCopy`, and `abandonedStandbysThatCannotReachTheLogDoNotOutvoteTheLastReplica`, which fails without the rule for votes.
`MigrationTest.migratedReplicaOfAnotherLogDoesNotFollowThisOne` had expected a contradicted replica to rebuild itself. It now requires that the replica keeps its files and answers nothing, and that the order is unchanged once it is emptied.
