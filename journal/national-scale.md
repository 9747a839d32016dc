# The national-scale runs

One 32-core machine cannot answer these questions, because its nodes share cores, one page cache and one loopback interface.

| Question | Why one machine cannot answer it | Smallest cluster |
|---|---|---|
| Does every acknowledged operation, and every open hold, survive a power loss of all machines? | A killed process keeps its page cache, so no local test checks an fsync. | Three four-core machines, and one for the audit |
| Does `domestic` hold 1,000,000/s on 200 million accounts in three regions 10 ms apart, and through the loss of one? | Five copies of the large ledger need over 120 GB of heap, and the rate needs about 100 cores. | Fifteen eight-core machines, three generators and an object store |
| What is the capacity of twelve eight-core machines, against release 2.0.0? | Locally all cores bind before any one thread does. | Twelve of those machines, and two generators |
| What is the ratio to TigerBeetle on three machines? | Its replicas need a disk each. | Three of those machines, and one generator |

Runs on 256 cores and on 1,000 machines follow only if the second and third questions meet their targets.

## First runs, at b36ebcdc

They came before the last changes, so that a defect could still be fixed. [Performance](../docs/performance.md) has the final figures.

### Three regions

`init` assumes that load falls with a ledger's rank, so the hosts file lists the roles. Each region has a machine for USD and the root relay, two for
gateways and sequencers, one for the other 39 ledgers, and one for a standby. The archive is one MinIO across all fifteen machines, which survives
the loss of five. It uses about 0.6 of a core on each USD machine.

| Offered /s | Acknowledged /s | p50, ms | p99, ms | USD's node thread |
|---|---|---|---|---|
| 200,000 | All | 54 | 147 | 85% |
| 400,000 | All | 75 | 474 | 96% |
| 500,000 | 87% | 600 | Refusals | 99% |
| 1,000,000 | 529,000 | 556 | Refusals | 100% |

Opening the 200 million accounts took 227 s. Cutting off the leader's region at 200,000/s left a gap of 167 ms, and no transfer failed.

USD's one thread binds, at about 2 us a transfer. Of its samples, 19% load accounts, 18% mark first changes for the next checkpoint, and 12% deliver
cold id checks. [Prefetching the marks](engine-hot-path.md#changes) followed from that.

- **A wrong set-up that was also a defect.** With `heap_mebibytes=24576` on a 32 GiB machine, the heap exceeded the node's share, so it started at
  512 MiB and grew through full collections. A heap now starts at the node's share.
- **A false alarm.** Every replica of a new cluster logged `archive_failed` until the first manifest was published. It no longer does.

### Twelve machines

| Build | Closed loop /s | p99 at 200,000/s | p99 at 800,000/s | Cores stolen by the hosts, of 96 |
|---|---|---|---|---|
| 2.0.0 | 1,311,000 | 51 ms | 40 ms | 8; 13; 9 |
| Five sequencers | 1,457,000 | 75 ms | 885 ms | 9; 9; 24 |
| Three sequencers | 661,000 | 75 ms | 643 ms | 15; 23; 12 |

These runs cannot rank the builds. In a further one, two ledger machines lost over half of their CPU time to other guests, and a third 29% to 44%.
We had intended to learn what five sequencers cost on real machines, and did not.

### Power loss

All three machines lost power four times in 100 s, once while they were still recovering, under an audit that overloaded them. All 843,870
acknowledged results and 1,657 holds were intact, and all 30 copies equalled the replay. Service returned 24 to 29 s after a loss. Of that, 6 to 11 s
is the start of five JVMs on four cores.

## Too few standby nodes

At c5a4d5cc, three machines acknowledged 304,000 to 416,000/s in a closed loop, and release 2.0.0 acknowledged 623,000 to 710,000/s on the same ones. No local run had shown it.

The second standby had doubled the work of each standby node, to two thirds of all traffic on one thread, while a ledger node has a third. A copy that
falls behind its relay asks all its siblings for the outcomes of its FX transfers. The `history-outcomes` threads that answer took up to 2.2 of a machine's
8 cores, which made further copies fall behind. One run each, on three other groups of machines at once:

| Standbys | Transfers/s | CPU for a transfer, us | Repair rounds of a standby node |
|---|---|---|---|
| Two of each ledger, on three nodes | 489,000 | 35 | 345 to 988 |
| Two of each ledger, on six nodes | 778,000 | 23 | 2 to 80 |
| One of each ledger, on three nodes | 782,000 | 20 | 3 to 103 |

`init` now splits the standbys of a large host, also beside ledger nodes. We first suspected the gateways' fetches, but they asked for only about 1,000 outcomes each.

## A lagging copy

We took the layout for the whole cause, and were wrong. With six standby nodes (cd88c747), the same three machines gave 245,000; 703,000; 716,000/s,
alternating with 659,000; 771,000; 741,000/s for 2.0.0. Twelve gave 1,436,000; 777,000; 1,125,000/s against 1,125,000; 1,384,000; 1,296,000/s. The slow runs took 51 to 72 us a transfer.

Nine tenths of `history-outcomes` loaded blocks. When siblings answer late, a lagging copy also asks all five copies of every participant. Their histories have
those positions far apart, so each costs a block of 8 KiB, and the siblings' answers wait behind them. We inferred this from the code and the profile, and did not count the requests by kind.

| Rule | Three machines, transfers/s | Outcome |
|---|---|---|
| Ask no participant for 3 s after siblings have decided anything of a backlog (f8883d5b) | 797,000; 803,000; 842,000. With three standby nodes, 515,000 instead of 304,000 to 416,000. | A long chain missed its deadline in seed 957032, presumably because siblings that are equally stuck decide a few links at a time. |
| The same after one sibling's reply has decided 128 operations (10e71897) | 724,000; 610,000; 654,000, at 24 to 26 us a transfer as above, with 1 to 3 cores withheld instead of 0.5 | Kept. Three runs do not show that the slow state is gone. |

Twelve machines at f8883d5b still had one slow run of three, and refused 9% of 500,000/s after it. We did not profile that run. A bound on the CPU time
that a copy spends on others' requests is the next thing to try.

## The final runs

- The power loss of the last run, at f8883d5b, reached the three machines one after another, within about 2 s; that of the first run reached them together.
- One 200,000/s run on twelve machines and five closed loops on three did not start, because a generator was not ready at `--start-at`.
- TigerBeetle has [the earlier set-up](capacity-runs.md#tigerbeetles-set-up), with a new driver of the same mix. It rejected 0.92 to 0.96%, and its balances were not checked. Nine earlier runs gave 71,000 to 105,000/s.
- Five and three sequencers were not compared again, and the runs on 256 cores and 1,000 machines were not made.
