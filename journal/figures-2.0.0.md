# The figures before release 3.0.0

This was the performance page of release 2.0.0, with two later sections on the last copy and the upgrade. "Present build" means that of its time.
[Performance](../docs/performance.md) has the current figures.

[Benchmarking](../docs/benchmarking.md) defines the workloads and the method. Unless a row says otherwise, the workload is `clearing` on
40 ledgers with random ids, with fsync, TLS and standbys on and no archive, and a figure is one run whose results were not verified.

The machines are AMD EPYC virtual machines with 4 GiB a core, on shared hosts, and none was replaced. Their speeds differ up to
twofold. Traffic passes through a tunnel that uses their cores, with an idle round trip of 2 ms. `init` chose these layouts:

| Cluster | Machines | Cores | Accounts |
|---|---|---|---|
| Small | 3 with eight cores | 24 | 1 million |
| Medium | 12 with eight cores | 96 | 30 million |
| Large | 30 with eight cores, and 3 with five | 255 | 30 million |
| Reference | 108 with one core, and 24 with five to eight | 255 | 30 million |
| 1,000 machines, 300 ledgers | 939 with one core, 57 with three to eight, and 4 generators | 1,170 | 30 million |

Every figure was measured with format version 2, before the fixes of release 2.0.0, except those of the next two sections.

## Release 2.0.0 against format version 2

One 32-core AMD EPYC virtual machine, three alternating runs each:

```
bin/hexmoor cluster start --ledger-count 40 --ledger-nodes 2
bin/hexmoor bench --workload tight-makers --accounts 1000000 --rate 200000 --duration 60 --verify replicas
```

| Build | p99 | CPU time of all nodes | Results |
|---|---|---|---|
| Format version 2 | 10.5; 9.6; 9.4 ms | 974; 920; 899 s | All verified |
| 2.0.0 | 12.8; 13.0; 11.5 ms | 1,123; 1,139; 1,114 s | The same |
| Format version 2, deleting history | 12.9; 9.7; 10.6 ms | 893; 807; 786 s | The same |
| 2.0.0, deleting history | **67.4; 58.6; 50.5 ms** | 915; 848; 862 s | The same |

The first two rows have the p99 of single-ledger transfers; that of FX transfers is up to 0.5 ms higher. Between real zones, expect one more round trip for [batch time](../docs/internals/sequencer.md#batch-time).
The last two rows predate that and the comparison of outcomes. They ran for 45 s, with the default `--verify`, and
`--set history_segment_bytes=1048576 --set history_local_bytes=20000000`. Once a replica deletes history, each random id needs a [lookup](../docs/ids.md#old-retries) before it is sequenced.

The effect on peak throughput is [not established](cost-of-the-fixes.md). `accounts export` and `verify` now read a large
ledger in several passes, so expect them to be slower than below.

## Comparing answers between replicas

The same machine type and cluster, three alternating runs each, of `bin/hexmoor bench --accounts 1000000 --rate 200000 --duration 20 --warm-up 25`. Nothing was refused, and all runs were verified.

| Build | Transfers' p50 | Transfers' p99 | Reads' p99 | CPU time of the machine |
|---|---|---|---|---|
| First answer of any replica (ec72d8ac) | 4.3; 4.2; 4.7 ms | 9.6; 9.3; 10.1 ms | 13.0; 10.7; 12.1 ms | 881; 831; 863 s |
| [Reads](../docs/internals/architecture.md#reads) and [outcomes](../docs/internals/architecture.md#outcome-votes) compared (999ac8ca) | 5.0; 5.0; 4.8 ms | 10.6; 10.3; 10.3 ms | 11.9; 11.6; 11.3 ms | 907; 898; 893 s |

The builds also differ by other fixes. Zones on separate machines add their distance to each result, which is not measured, nor is peak throughput.

## Throughput and latency

![Capacity against cores, and latency against load](figures-2.0.0.svg)

```
bin/hexmoor bench --instance I/N --start-at T --rate RATE --duration SECONDS --json    # then: bench merge
```

*Results* means that every result was compared with the published order. *Replay* adds a serial replay, compared with every replica.
A † marks an earlier build.

| Cluster | Offered /s | Seconds | p50, ms | p99, ms (FX) | Checked |
|---|---|---|---|---|---|
| Small | 200,000 | 12 | 9.2 | 18 (18) | Replay of the order only |
| Small | **900,000** | 60 | 16 | **33 (34)** | Results |
| Small | 1,000,000 | 60 | 21 | 81 (84) | Replay |
| Medium † | 1,600,000 | 60 | 23 | 47.9 (50.2) | Replay |
| Medium | 2,000,000 | 60 | 23 | 105 (106), on one of two generators | That generator's results |
| Large | 200,000 | 30 | 14.3 | 25 (27) | Results |
| Large | 2,100,000 | 60 | 16 | 36 (38) | Replay |
| Large | **2,500,000** | 60 | 25 | **47.0 (49.9)** | Results |
| Large | 2,800,000 | 9 | 29 | 88 (95); 8 refused | Replay of the order only |
| Large | 3,600,000 | 9 | 138 | 3,270,000/s acknowledged, the rest refused | |
| Large | 1,500,000 of `tight-makers` | 30 | 21 | 54 (62) | |
| Reference † | 200,000 | 60 | 16.5 | 43 (45); 13.4 and 25 ms on other machines | |
| Reference † | 1,500,000 | 60 | 24 | 84 (88) | Results |
| 1,000 machines † | 2,000,000 | 60 | 60 | 223 (229); none refused | Replay |

**These aims at p99 <= 50 ms are missed:** 1,000,000/s on 24 cores, 2,000,000/s on 96, 3,500,000/s on 256, 2,500,000/s on the
reference cluster, and 1,500,000/s of `tight-makers`. So are a p50 of 14 ms at 200,000/s on 255 cores, and a p99 of 75 ms on 1,000 machines, where
[two earlier attempts](thousand-machines.md) had refusals.

A new cluster warms itself up while it is idle. On the large one, the first 3 s at 1,500,000/s had a p99 of up to 281 ms, and the next ones 44 ms or less.

### What binds

A node's roofline is its node thread. These are the busiest of each role on the large cluster:

| Role | At 2,100,000/s | At 2,500,000/s | At saturation | `tight-makers` at 1,500,000/s |
|---|---|---|---|---|
| Ledger node | 75% (USD) | **90%** (USD) | **100%** (EUR) | **98%** (USD) |
| Relay | 52% | 60% | 90% | 85% |
| Standby | 42% | 53% | 99% | 71% |
| Gateway | 45% | 49% | 66% | 37% |
| Sequencer | 29% | 40% | 36% | 30% |

| Stage: p50 and p99, ms | Large, 200,000/s | Large, 2,500,000/s | 1,000 machines |
|---|---|---|---|
| `gateway` | 0.1, 1 | 0.6, 3 | 2.2, 27 |
| `sequencing` | **7.5, 15** | **13.7, 30** | **25, 164** |
| `outcome` | 2.5, 11 | 5.7, 19 | 10.5, 42 |
| `reply` | 0.7, 2 | 1.6, 5 | 3.9, 19 |

USD's node thread limits throughput: its backlog caused most refusals at saturation. Moving id checks to other machines
[raised that limit by 27%](id-shards.md) for 44% more cores and a worse p99, so the product does not do it. Sequencing, which is
[four network hops and an fsync](sequencing-latency.md), is the largest part of the latency.

## Against TigerBeetle and 1.0.0

Closed loops of 15 s on the small cluster's three machines, alternating, each on fresh data:

| System | Transfers/s | Refused | p99, ms |
|---|---|---|---|
| Hexmoor, `--rate max --window 50000 --warm-up 30` | 1,080,000; 1,197,000; 1,206,000 | None | 71 to 89 |
| Hexmoor 1.0.0, `--window 28000` | 650,000; 672,000; 686,000 | 0.5 to 1.7% | 120 or more |
| TigerBeetle 0.17.9, ordered ids | 92,000; 90,000; 84,000 | None | 284 to 307 for a batch |

The medians give 1.8 times 1.0.0 and **13 times TigerBeetle**. On other machines TigerBeetle reached 108,000/s.
[The journal](capacity-runs.md#tigerbeetles-set-up) has its set-up.

## Age

These ran on three eight-core machines at 200,000/s, on earlier builds. The long run had MinIO as its archive, 30 MB for ids on
each node, and `history_local_bytes` of 1 GiB.

| Measure | Result | Aim |
|---|---|---|
| 300 million transfers with `--ids ordered` | p50 14 ms, p99 33 ms, none refused. Two rebuilt zones returned the first 200,000 results unchanged, and `verify --from` passed. | p99 50 ms |
| Local history in that run | Level at 3.0 to 3.3 GiB for a machine's three ledger nodes | Level |
| A ledger node's memory in that run | **Rose from 0.5-1.2 to 1.8-2.8 GiB** once the scrub started. The scrub now makes less garbage; the run was not repeated. | Level |
| USD serves again after a crash; from an empty disk | 5.9; 6.5 s at about 30 million positions, and 7.6; 7.9 s at 300 million. Its backfill then took 66 s. | 10 s; 45 s; within 1.3 times |
| The same with 30 million accounts | 7.2 to 9.5 s; 18 to 22 s. **18 to 25 s if its whole machine restarts.** | 10 s; 45 s |
| Random ids past the filter | 1.75 to 1.95 reads for a cold check. 43 million transfers had p99 23 ms, or 48 ms on slower machines. | 2 reads |
| Retries, as a share of the rate of new transfers (`RetryBenchmark`) | Undecided 81%; recent 75%; old random ids 80 to 104%; **old ordered ids 31 to 39%** | 50% |
| Retries of ids that only the archive has | 6,000 to 10,000/s | |
| A 50 s archive outage with ordered ids | No fresh transfer failed; p99 27 to 60 ms, and up to 786 ms when it ended | |
| Archived bytes | 35.8 B of history for a two-leg transfer. The whole mix takes 65 B a transfer, and 86 B with ids and checkpoints. | 40 B for two legs |
| Totals; `accounts export`, at four cut-offs | 1.7 to 2.3 s; 16 to 31 s | |

## Failures and noisy members

`bin/scenario --help` lists the scenarios. Faults ran at 200,000/s. Unless a row says otherwise, the figures are from earlier builds on three to six real machines.

| Event | Result | Aim |
|---|---|---|
| The leader is killed; paused (three runs) | Gap 150 to 152 ms; 136 to 147 ms | 200 ms |
| The same on the medium cluster, present build | That second's p99 is 211; 177 ms, and the next one's 30 ms. **One later second has 84; 122 ms.** | 50 ms within 2 s |
| A gateway is paused; cut off; delayed by 100 ms | That second's p99 is 116 to 180; 152 to 182; 193 to 234 ms, and the next one's at most 48 ms | 250 ms; 50 ms |
| A replica; a relay is paused | The worst second's p99 is 32; 40 ms | 50 ms |
| A ledger is lost | The others keep 99.7%, with a gap of 43 ms | 95%; 1 s |
| Paused nodes return | p99 21 to 29 ms | 75 ms |
| A slow leader hands over | One second at 118 ms, then 30 to 35 ms | 75 ms from 1 s on |
| Rolling restart with 1 million; 30 million accounts | Nothing refused; the worst second 55; **174 ms**. On one overcommitted machine, **4.5% were refused**. | 75 ms |
| Growth from 3 to 12 machines (three runs, two verified) | Nothing refused; p99 30 to 36 ms; **the worst seconds 135 to 365 ms** | 75 ms |
| Power loss everywhere | Full rate after 27 s; **over 75 s** in the audit, which also replaces a machine | |
| Three times the closed loop's rate: `clearing`; FX; cold | 139%; 96%; 104% of that rate is acknowledged; recovery in **3**; 1; 1 to 2 s | 80%; 2 s |
| A quiet member's p99 beside overload; old ids; statements; balance reads | 45; 22 (**51 and 55** in other runs); 23; 40 ms | 50 ms |
| The same on one machine, present build, verified | **52**; 47; 16; 15 ms | 50 ms |
| Beside large HTTP requests; invalid bodies; unread pages | 48; 21; 33 ms. On four-core servers, **up to 91 ms**. | 50 ms |
| 10,000 connections and 110,000 reads/s | p99 33 ms; reads 40 ms | 50 ms |
| `stalled-ledger`, 600 s at 50,000/s on one 32-core machine, verified | Others keep 99.4% with 10,228 waiting, and 100% when it returns (**48% on eight cores**). Memory grows 0.4% with `--id-memory-percent 5`, and **7.2% with the default** (an earlier build, 1 million accounts). | 90%; 2% |

The last row depends on a local cluster's id budget, which is allocated at start. With the budget that `init` chooses, memory grew
7.2% as the id filters filled.

### A ledger's last copy

`bin/scenario last-copy --ledger-nodes 1 --standbys N` pauses EUR's three replicas for 30 s under `tight-makers` with nearly empty accounts. These verified runs had
30 million accounts and 50,000 transfers/s, on a busy 32-core machine.

| Second computation | Runs | First EUR read | Rate of transfers that avoid EUR | Cores of all standbys before the fault | Live heap of EUR's standbys |
|---|---|---|---|---|---|
| A second standby (the default) | 1 | 0.8 s | 100% | 1.8 | 2 x 275 MiB |
| A [shadow](../docs/guarantees.md#a-ledgers-last-copy) on the only standby | 2 | 5.3 and 11.6 s | 90% and 82% | 0.7-0.8 | 290 MiB; 488 MiB with the shadow |

## The upgrade's stop

A [prepared](../docs/migration.md#prepare-upgrade) upgrade from format version 3 with 30 million accounts stopped the cluster for 24.7 s, from `SIGKILL` until `cluster start` reported every node ready. That is one run, on one 32-core
machine whose load average from all work was 87. The cluster had `--ledger-count 40 --ledger-nodes 1 --standby-nodes 1`, heaps of 4 GiB, and 31.4 million operations of `bench --workload tight-makers --rate 5000`.

## Components and other interfaces

| Measure | Command | Result |
|---|---|---|
| USD's replica, one worker (three runs) | `bin/benchmark ReplicaBenchmark` | 2,890,000; 2,650,000; 1,350,000/s, the last on a starved host |
| Three workers | the same | 3,570,000; 3,500,000; 1,510,000/s. **1.0.0 gave 4,100,000 to 5,600,000/s** in separate runs. |
| Scheduling 10,000 transfers | | 1.0 to 1.9 ms, and up to 2.9 ms on the starved host |
| Memory for an account | | 41.5 B |
| HTTP, four-core gateway, 1,000 transfers a request | `bin/benchmark-http` | 468,000; 553,000; 558,000/s |
| HTTP, one transfer a request | the same | 15,900 to 18,200/s |
| Replay and comparison with every replica, large cluster | `bench --verify replicas` | 281 million operations in 220 s |
| `verify` through MinIO | | 230,000 operations/s |

Imports were last timed [for 1.0.0](figures-1.0.0.md), and so was `uniform`.
