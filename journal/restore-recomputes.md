# A restore computes unpublished records again

## Problem

A restore takes records that one copy has proposed after the newest manifest. It compared multi-ledger outcomes across ledgers, and nothing else. A diverged copy could therefore
put a wrong verdict, a second payment of an old id, or an altered amount into the new cluster. The comparison proved little, because one zone's replicas can share a wrong outcome.
The restored log could also pass a token's revocation that its token table lacked.

No speed was measured for any option below.

## Outcomes

| Option | Assessment |
|---|---|
| Require equal proposals of two zones | The case that needs these records is a lone standby. |
| Let the new replicas execute them without outcomes | It loses nothing even after a divergence. But the first tree would hold unverified outcomes, and the start would need the old archive for id checks. |
| A small serial executor in `restore` | A third implementation of every rule, which also needs the id index. |
| The live engine in `restore`, from a committed snapshot | Chosen. The migration already runs it without a node. |

The engine trusts a stored first use of a cold id, so the records are executed without their outcomes. Each multi-ledger outcome is then supplied in position order, when all of the
ledger's own checks are settled. That excludes a wrong commit. It does not exclude a wrong rejection, which each ledger attributes to another, so some ledger's own checks must give it.
A root now has its end's input hash, which covers the operations themselves.

An archive of an earlier release has no committed part, so all of it is recomputed. The temporary replica deletes segments that the archive has.

What failed:

- The first deletion removed records of the snapshot that were not yet compared.
- The temporary replica's checkpoint contradicted its history, because archived records have marks without hashes. It now runs with the restored position, as the new replicas do.

## Revocations

| Option | Assessment |
|---|---|
| Sequence nothing after a revocation until its manifest is published | An archive outage would stop payments. |
| The leader tells ledger nodes of revocations | The message races with the batches, so the last ones before a loss are never covered. |
| Log a revocation as an operation | Released clients that read the log would fail on it. |
| End the restore at the manifest | It loses acknowledged transfers that the archive has. |
| Count revocations in 16 bits of each cursor's checksum | Chosen. Cursors already reach every slice, mark and root, so no path gets a new field. |

The checksum keeps 48 bits. A restore would miss exactly 65,536 revocations without a published manifest, or a multiple of that.
A count does not name the token, so all are revoked. Tokens can be created again, and lost transfers cannot.

## A running source

No test had run `--take-over` on a running cluster. Its replicas treated the fence as another log's manifest and stopped uploading, so the wait for their last uploads got nothing,
and up to an interval of acknowledged transfers was lost. The fence now keeps the log's branch. The command also looked for a heartbeat only after the fence, which ends the heartbeat.

Earlier releases admit nothing if `cluster/state` is ahead of their log, so the fence sets bit 60 of its position.

A stopped cluster looks like a lost one, so only the command line can tell a rehearsal from a replacement. Without an option, a restore now changes nothing in the store of a
cluster of several machines. Between clusters on one machine, the earlier releases' command still replaces a stopped source.

## An isolated source is a limit

Claim: no design both keeps a cluster committing during an archive outage and stops an isolated source. In one execution the store is down. In the other, the source and its clients are cut off
from the store and the operator, who restores it. The source receives the same messages in both. It must commit in the first, so it commits in the second. The restore sees the same as after
the loss of the source, where it must succeed.

| Attempted refutation | Why it fails |
|---|---|
| A lease from the store, which the restore outwaits | It is safe, but every longer archive outage stops all payments. |
| The restore contacts the old sequencers | The same partition can prevent that, and lost sequencers do not answer either. |
| A witness outside both clusters | It is a second store, and the claim applies to it. |
| Clients that have seen the new cluster tell the old one | A client on the source's side has seen nothing. |

The source reports the outage. It stops when any sequencer reaches the store or when its sequencers restart together, and then uploads what it has paid, so that a rehearsal shows it:
`FencedLogTest.isolatedSourceStopsWhenItRestartsOrReachesItsStore`. The new cluster has another certificate authority, so no client uses both.
