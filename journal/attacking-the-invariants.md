# Attacking the invariants

Two computations, checked input and certified state were new, and only their authors had tested them. This entry lists each path by which
a result could rest on one computation or on unchecked data, the fault aimed at it, and what happened.

Reading found three wrong answers, and scripted simulations confirmed each. Planted defects on real processes found none of them, although two runs
with suitable defects preceded the fixes. Each needs a copy at one moment, or a read in a window of milliseconds.

## Bugs

| Path | What happened | Fix | Test |
|---|---|---|---|
| Outcomes in a snapshot's history | A replica or shadow computes them again, but lookups, statements and repeats read the stored ones meanwhile. With the other ledger of an FX transfer down, the copy and its diverged source agreed, and a retry was acknowledged as `committed` although the transfer was rejected. | `History` shows an unverified outcome to every reader as undecided. A replica that replays sends no id results; no test shows that part. | `InheritedResultTest`, 6 cases |
| Verdicts in a checkpoint | The state hash omits undecided operations, so a checkpoint with a wrong verdict of a waiting transfer was certified. The copy published that verdict as its own, and a funded transfer was rejected for its funds. | The sibling must have the same first failure and the same own passed checks. The other ledgers' passed checks are no longer stored. | `InheritedResultTest`, 2 cases |
| A slice without items | It had no input hash. After one flipped bit in a relay's copy of a record, the replica and the standby that it feeds skipped the transfer. A default read then lacked an acknowledged payment. | The slice has the hash whenever the sequencers have hashed a record of its ledger. | `OmittedRecordTest` |
| `id_conflict` as a fetched vote | It counted as a failure of the first participant's id check, so healthy clusters logged the error `fetched_reads_differ`: 6 times in one audit. No answer was wrong. | It contradicts only a vote in which every id check has passed. | `VerdictQuorumTest` |

The first fix had a side effect. A cold id check took the hidden outcome of a sealed original for damage, and shadows rebuilt 5 times in one audit.
Such a check now waits for the outcome.

### Options for the verdicts

| Option | Result |
|---|---|
| A copy does not vote on inherited operations | A shadow could never finish the transfers that waited at the checkpoint, which is its purpose. |
| A copy undoes the history to the oldest undecided operation, and executes it again | Complete, but the time grows with the stall, and the ids would have to be undone too. Not built. |
| The verdicts enter the state hash | Each capture would have to follow every later read. Not built. |
| A second hash in the comparison | Chosen. It is computed only for a waiting checkpoint, and by a sibling whose state hash matches. |

The risk was that correct replicas never agree, because they settle checks at different times. With USD paused twice for 18 s under a load on nearly empty accounts, the
other ledgers' nine replicas kept committing checkpoints, and no sample showed a wait for certification.

At first the second hash covered only verdicts, so a wrong interval of a waiting check, or wrong terms of a waiting update, still spread. It now also
covers those, the operations' amounts, and the decided balance before each waiting check. Amounts enter linearly, and those of a failed operation
not at all, because their division among legs and the time of their release differ between correct replicas. `InheritedResultTest` has four more cases.

## A restore's copy and a lost tree

A random seed damaged a restored cluster's first trees before any replica had loaded them. The replicas replaced them with trees that name the lost root. The
restore's copy read only the head's entries, found nothing to copy, and released the old store, so the inherited history was lost. The copy now follows
the lost roots, and reports one that it cannot read. `PendingRestoreCopyTest.copyIncludesTheObjectsOfATreeThatWasLost` scripts it.

## A replica and its shadow outvoted the correct copies

`CopiedSegmentArchivingTest` alters a record in one process, which also reaches that process's shadow. After a change of timing, the two outvoted each correct replica as it
returned, and both deleted their files. In the vote on state hashes, one node now counts once.

## Paths that held on reading

| Path | Why |
|---|---|
| A gateway's votes | A zone's relays and its replica count as one, and a fetched vote replaces the zone's. |
| A root's results to replicas, leaves and other roots | Only confirmed outcomes are forwarded. The manual's warning that a diverged replica can spread outcomes in its zone was out of date. |
| The start of an isolation | The root drops every unconfirmed result, and a leaf's publications without an origin. |
| Committed ranges against chains | A range votes only for an operation known to have one ledger, and every eviction raises the position below which that is unknown. |
| Fetched verdicts, outcome digests, balances, queries and looked-up retries | Each counts distinct peers. A forwarded route has its peer's index. |
| Late balance answers after a relay's restart | They belong to the old connection. |
| An election by two emptied sequencers | The marker stays until the sequencer is trusted. |

A relay is trusted with its comparisons: it alone compares balances, an isolated root alone combines verdicts, and any root may declare an outcome
confirmed. The fault model now says so.

## Planted defects on real processes

A scratch build made one node compute wrongly while each fault lasted. Four principals sent up to 600 transfers a second on nearly empty accounts, with retries, reused ids and every
kind of read. Each answer was checked against a serial replay. Every run passed, and every node became ready by itself.

| Wrong node | Planted errors | Faults | Seconds | Build |
|---|---|---|---|---|
| A replica | 174 wrong verdicts | A last copy, also during a stall of the other ledgers; one sibling left; an isolated root; a lost zone | 90 | Before the fixes |
| A root that is not isolated | 199 inverted outcomes | The same | 90 | Before |
| A root | 18 omitted records | A lost zone | 30 | Before. Siblings rejected archive proposals that differed from their own, as a skipped record would cause. |
| A replica | 693 wrong verdicts, 2 forgotten ids | As in the first run, and emptied disks | 150 | After |
| A standby, with leaf relays | 56 wrong verdicts, 1 moved amount | A last copy, an isolated root, a lost zone, kills | 90 | After |
| A replica, with leaf relays and a standby | 19 wrong verdicts, 1 moved amount | The same | 90 | After |
| A root | 22 omitted and 3 altered records | A lost zone, one sibling left | 50 | After. No proposal was rejected. |
| A replica | 113 wrong verdicts, 2 forgotten ids, 1 moved amount | A last copy, also during a stall; one sibling left; an isolated root; emptied disks | 120 | After, with ids in the state hash |

## Lost logs and token leases on real processes

| Attempt | Result |
|---|---|
| Two zones lose their disks after a transfer that only they stored | Nothing is admitted before `recover --accept-data-loss`. |
| After it, a client sends its history mark | `history_lost` on all three gateways, also once the new log is longer, and on one after a restart of the sequencers and gateways. |
| Only the two sequencers lose their disks | After the consent the log still admits nothing, because a replica is ahead, and `status` says so. |
| A replica and both standbys of the abandoned log return after the consent | No answer came from that log. They rebuilt, or refused to follow the new one. Nothing but their rank keeps a query from asking two of them, so this is no guarantee. |
| A gateway is cut off from the sequencers, and a token is revoked; the lease is 12 s | Its reads ended after 12 s on an idle log, after 5 s on a growing one, and after 12 s with its whole zone cut off. |

## Earlier bugs

The scripts for 56 earlier bugs ran again, on the build before the fixes, and 52 passed unchanged. The other four could not set up their case, and passed after a port, on a build with the fixes. Three looked for
archive keys without hashes. One needed 8,000 waiting transfers, of which a heap of 256 MiB admits 2,955, as in the previous release; it got 1 GiB.

Three audits of 120 s ran with every kind of fault, one before the fixes and two after. The first and the third reported three violations in all, each an error of their checker. It did not
know that `original_position` skips a claim that is itself a conflict, and names the [first use on another ledger](conflict-advice-paid-twice.md). With that rule, both recordings pass.

## The archive, restore and upgrade

Reading gave three hypotheses, and real processes confirmed each. The existing tests had checked what `restore` printed, or the state after an upgrade had settled.

| Path | What happened | Fix | Test |
|---|---|---|---|
| Every node is killed at the first manifest with all roots after an upgrade | A root adds at most 256 segments, and `restore` switched to the trees as soon as each ledger had one. It ended at position 16,390 without asking for consent, although the old objects reached 24,006. | It uses the old objects until the trees reach their position. The same run then gave 24,006, from format versions 2 and 3. | `ArchiveMigrationTest` |
| `--accept-data-loss`, with a lost segment after the snapshot | The first attempt had written roots of position 3,006, and the second ended at 1,518. The new log took those roots for evidence of its rollback, and admitted nothing. | `restore` deletes the new store's roots, tails and snapshots after its position. | `RepeatedRestoreTest` |
| A restore is paused after its fence, and another runs with `--take-over` | The second found no manifest of the first, and only warned. Both clusters started, and paid one id. | It publishes a fence as the first manifest of the unfinished restore, which then fails. | `RepeatedRestoreTest` |
| A restore without `--take-over` is paused after its check of the heartbeat, and another finishes | The first fenced the second's running cluster, and paid its transfer again. | It fails if the fence names another cluster. | `RepeatedRestoreTest` |

Restores into different stores still cannot stop each other; the later one warns. An error also advised a restore from the previous store after a change of `archive_url`.
The cluster does not read a fence there, so it now advises a copy of that store's objects.

Each attempt below ran once, on ten processes with two ledgers. On each upgraded or restored cluster, a sample of old ids, with rejections and FX transfers, returned their first results, and `verify` passed.

| Attempt | Result |
|---|---|
| An upgrade from version 3 after a kill of every node. One node is killed at its first progress file and at its first commit, and another has an empty disk | The cluster started. |
| A cluster that version 3 has restored is upgraded, loses a replica's and a sequencer's disk, and then its newest manifests | The restore recomputed 1,000 positions, and lost none. |
| A restore is killed after its fence, and repeated with `--defer-copy`. That cluster loses a replica, and is taken over under load before its copy. Both earlier stores are then deleted | No acknowledged transfer was lost. |
| `--take-over` of a loaded cluster is killed after its fence, and repeated at once; the interval is 10 s | None was lost, although the second run waits only one interval. |
| Every node is killed during a store change, with 2 of 93 segments copied | `restore` named the cause. After a copy of the old store over the new one, it reached the last position. |
| The fence and the hint have a flipped bit; the fence is removed; the hint is an older manifest | The restarted source admitted nothing in each case. |
| All sequencers are killed at the first deletion of a garbage collection, twice. A replica is killed during a snapshot's copy, and at its commit. The store returns to an earlier copy under load, with all segments still local. Then all replicas lose their disks | The replicas rebuilt, and a restore reached the last position. |
| The 12 newest manifests are removed, among them a token's revocation | The restore recomputed 3,200 positions with 200 repeats, and revoked all tokens. |

The certification of checkpoints, the refusal of a segment's input hashes and the control messages' schemas were only read in part, and no fault was aimed at them. No attempt used an S3 store.

## Where later features meet the invariants

A model that had written none of the code read the restore, garbage collection, repair, membership, holds, approvals and id digests. Reading found all three bugs, and the drills below found none.

| Path | What happened | Fix |
|---|---|---|
| An archive of format version 2 has another ledger's segment with the same range, and only shared records | On real processes, `restore` ended at position 156 of 1,214, exited with 0 and fenced its source. It took the missing record for the creation of an unknown ledger. | A gap through the manifest's position is damage. The same run now fails and names the position, in 3 of 3 cases. |
| A region is silent for 5 s, or only for the leader, while its sequencer has long been dead | By reading: repair took the region for down, and gave another a majority of the sequencers. | Every node of the region must have been silent for the repair delay. |
| A bit flips in the table of open holds | By reading: the hash is incremental, so the checkpoint was certified, and could not be loaded. | Each checkpoint sums the rows again. |

Each drill ran once, on three ledgers with nearly empty accounts. Twelve clients sent transfers, holds, racing resolutions, approvals, retries of every age and reused ids. A separate serial replay
checked every result, balance read and listing of holds, and that due holds had expired. None found a violation.

| Faults | Operations in the log |
|---|---|
| Every copy of all ledgers loses its disk. Then restores to a position before a post, to a time, and to a partition's end; the lost operations are sent again. | 13,367 |
| One replica forgets ids, also of resolutions, or has wrong deadlines or held amounts, as a last copy, beside a rebuild or during a stall | 38,793 |
| Wrong verdicts before every disk of a ledger is lost; forgotten ids, and a root with inverted outcomes, during the repair of a replica and the leader; wrong and unlisted holds in a last copy; omitted records. Then a restore. | 64,706 |
| Growth to five sequencers with leader kills, a replacement beside an emptied disk, a rolling restart, and a take-over during a repair. Then restores of that cluster to before and after its own start, and every copy loses its disk. | 58,528 |
| A ledger's tree is lost twice, with garbage collection after each loss. Then every copy loses its disk, and a restore. | 22,519 |

Clusters of the three earlier releases were killed under load after 150,000 operations and upgraded, and the archives of the last two were also restored without an upgrade. About 2,500 retries each got their first
results, as far as the archive reached, and `verify` passed. No drill had a second cluster version, separate hosts or an S3 store.

The 97 scripts for earlier losses, wrong answers and other bugs ran again, and all passed, 14 of them after a port. Those had depended on old archive keys, a heap size, a gateway's stop without a delay, the age of a
full checkpoint, or the election of a leader on emptied disks. They ran before the last fixes; about a third of them ran again afterwards, and passed.
