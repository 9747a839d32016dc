# The figures of release 1.0.0

This was that release's performance page. [Performance](../docs/performance.md) has the current figures.

[Benchmarking](../docs/benchmarking.md) defines the workloads and the method. Unless a row says otherwise, the workload is
`clearing` on 40 ledgers and 30 million accounts, with fsync, TLS and standbys on, and a figure is one run.

| Hardware | Description |
|---|---|
| Reference cluster | AMD EPYC virtual machines with 4 GiB a core, at most 256 cores in all: 120 ledger machines (12 with four cores, the rest with one), 3 sequencers with four to six, 3 root relays with six, 9 to 12 leaf relays with two, 6 gateways with four or five, and standbys with 20 to 22 together. Four more machines generate the load. Traffic is tunnelled: the round trip is 2 to 3 ms idle and up to 7 ms under load. Hosts are shared, and steal time reaches a whole core on some machines. |
| Machine sets | The reference cluster ran on three sets. A, at `69cfc68` or shortly before: we replaced a sequencer and a relay for steal time. B, at `31bba16`: we replaced two gateways for steal time and a relay for its slow network. C, at `be88a92`: nothing was replaced. |
| One machine | 32 AMD EPYC cores, 128 GiB and one disk. *Busy* marks a run that shared it with other work. |

## Throughput and latency

```
bin/hexmoor bench --instance I/4 --start-at T --rate RATE --duration SECONDS --json    # then: bench merge
```

| Offered /s, reference cluster | Set | Seconds | p50, ms | p99, ms (FX) | Checked |
|---|---|---|---|---|---|
| 200,000, with 10,000 connections and 110,000 unbatched reads a second (`--connections 2500 --extra-reads 100000`); two ledger machines down | A | 600 | 23 | 42 (44) | Full replay |
| 1,000,000 | A | 60 | 22 | 41 (45) | Full replay |
| **1,500,000** | B | 60 | 22 | **39 (43)**; p99.9 51 | Full replay |
| 1,500,000 | C | 60 | 28 | 53 (58) | Full replay |
| 1,700,000, by generator | B; C | 20; 12 | 22 to 26; 27 to 32 | 38 to 58; 57 to 65 | No |
| **2,000,000, all acknowledged** | B | 60 | 29 | **55 (64)**; p99.9 72 | Results against the order |
| 2,000,000, twice, before the relay's replacement | B | 24; 30 | 30 in the second | 0.2% refused in the second, more in the first | No |
| 2,000,000, before chunk replication | A | 60 | 36 | 6.5% refused | Full replay |
| 1,800,000 of `uniform` | B | 60 | 27 | 50 (58) | Results against the order |
| 600,000 of `tight-makers`; two ledger machines and a leaf down | A | 60 | 21 | 33 (37) | Results against the order |
| 800,000 of `tight-makers` | C | 60 | 29 | 62 (76) | Results against the order |
| 1,100,000 of `tight-makers`, of which 924,000 acknowledged | B | 60 | 79 | 16% refused | Results against the order |

![Latency against offered load on the reference cluster](figures-1.0.0.svg)

The highest rate shown to hold p99 <= 50 ms for 60 s is 1,500,000/s, on one of two sets of machines. Balance reads at that rate
have a p99 of 57 ms. On set A, twice the 1,000,000/s that it held gave 187% of that rate, and the rest was refused.

**The aim of 2,000,000/s at p99 <= 50 ms is missed by 5 ms, and by 14 ms for FX.** At that rate USD's replicas are 60 to 95% busy on
the slower machines and the root relays 50 to 70%. Steal time on the gateways and a burst of the tunnel's own packets every 2 s add
to the tail. [The journal](cluster-latency.md) has the roofline and the evidence.

`tight-makers` is not shown to reach half of `uniform`'s capacity here: it held 600,000/s, and `uniform` just missed 1,800,000/s.
A profile at a lower rate points to the root relay's one thread.

A cluster whose code is not yet compiled cannot take these rates: it refuses or times out most transfers for 10 to 20 s.
The runs above 200,000/s followed a warm-up at a lower rate.

## 300 ledgers

The aim is 1,000,000/s at p99 <= 100 ms on 1,000 machines. **The relay tree has not run on 1,000 machines**, only with the
same 984 nodes packed onto 234 machines, mostly six ledger nodes to two cores, at `6a0dca3`.

| Cluster | Offered /s | Seconds | p50, ms | p99, ms | Checked |
|---|---|---|---|---|---|
| 234 machines, 15 leaves a zone | 1,000,000 | 15 | 33 | 82 (FX 91) | No |
| The same | 1,000,000 | 60 | 33 | 72 (FX 81) on one generator of three; the others' reports were lost | That generator's results, and a replay of all 157 million operations |
| 1,000 machines, no leaves, before `bf93e40` | 200,000 | 10 | 67 | 182 | `verify`, 1,200 replicas |
| The same | 600,000 | 10 | 92 | 6% refused | The same |

A ledger node receives at most one feed message a tick, whatever the number of ledgers. The tick was 4.2 ms with leaves.

## One machine

| System | Transfers/s, three alternating runs | p99, ms |
|---|---|---|
| Hexmoor at `bf93e40`, `--ledger-nodes 4 --standby-nodes 2`, `--rate max --window 40000` | 923,000; 1,254,000; 1,014,000 | 228 to 262 |
| TigerBeetle 0.17.8, three replicas, random ids | 39,000; 56,000; 50,000 | 588 to 755 |
| TigerBeetle, time-ordered ids (two runs) | 99,000; 89,000 | 454 to 504 |

These are closed loops of 12 s on 1 million accounts, all verified. The medians differ 20-fold with random ids, and
11-fold against TigerBeetle's best case. TigerBeetle's replicas share the one disk and use a core each. On an 8-core
virtual machine with one ledger node a zone, Hexmoor gave 125,000 to 216,000/s with refusals, TigerBeetle 57,000 to
60,000, and 122,000 to 124,000 with ordered ids. See [the comparison](tigerbeetle-comparison.md).

The present engine gives 1,123,000 to 1,277,000/s in that loop, 14% more than `bf93e40` in alternating runs. An earlier commit
gave [42 times](baseline.md) the rate of `baseline` (textbook locks), alternating three times on 3 million accounts.

`bin/scenario capacity --accounts 3000000 --workloads NAME --estimate RATE` adds a round trip of 2.5 ms. At `fa13b7f`, for 60 s:

| Workload | Offered /s | Worst p99, ms | Verified |
|---|---|---|---|
| `clearing` | 560,000 | 34 | Yes |
| `tight-makers` | 560,000 | 43 | Yes |
| `uniform` | 700,000, which it does not hold; other work used some cores | 102 | No |
| `clearing`, by `bin/scenario overload --capacity 560000` | 1,120,000, all acknowledged | 84 | Yes |

Both thus hold 80% of a rate that `uniform` did not. No exact capacity was found, because the search filled the disk.

**A cluster that has never run near its capacity collapses under three times that load** (1,800,000/s or more from one generator
on the same machine). It acknowledges almost nothing until the load ends, and calls time out instead of being refused. Its
state still verified. See [the journal](admission-control.md).

## Failures

`bin/scenario NAME` runs each on one machine, at 200,000/s unless stated. `bin/scenario --help` lists its options. The
reference cluster's figures are from one run on set A at 200,000/s with the faults in sequence, whose results were compared with the
published order but not replayed. An asterisk marks a figure from before `bf93e40`.

| Scenario | One machine | Reference cluster |
|---|---|---|
| `paused-replica`, 30 s | p99 48 ms | The worst second's p99 is 39 ms |
| `paused-relay`, 30 s | p99 49.5 ms | The worst second's p99 is 37 ms |
| `lost-ledger`: two replicas, then three | Other transfers keep 100%, gap 65 ms, also on `tight-makers` (busy)* | Others keep 100%, gap 2 ms, p99 36 ms |
| `paused-in-each-zone` | 100%, gap 71 ms (busy)* | Not measured |
| `low-balances`, 10 million accounts | 100%, gap 42 ms, nothing refused | Not measured |
| `stalled-ledger`: standby too, 600 s at 100,000/s | 13,202 to 22,927 waiting; others keep 98.6%; log level at 160 MiB; memory as below | Not measured |
| `leader-failure`: killed; paused | Gap 81 ms; 188 ms* | Gap 103 ms; 119 ms |
| `replica-recovery`: crash; empty disk | 10.3 s; 32 s for 5 minutes of history, neither replayed | 6.7 s; 62 s for 10 minutes (4.7 GB), with p99 at most 42 ms meanwhile |
| `rolling-restart` | 0.4% refused, gap 234 ms* | Not measured |

In `stalled-ledger`, the resident memory of all nodes rose from 12.3 to 15.0 GiB, and **was still rising**. Id filters, which
grow with the history up to their budget, account for 1.2 GiB of that. The rest grew 1.7% in the last three minutes.

On 22 two-core machines at 200,000/s with tight makers, a power loss everywhere stopped acknowledgements for 19 s,
including the restart. A dedicated node touches its whole heap at start. That took 2 to 3 s for 10 GB on a restart, and 30 s
on a virtual machine that had never used the memory.

## Components

Run these with `bin/benchmark`. The first five rows are medians and ranges of three or four runs on idle cores.

| Measure | Arguments | Result |
|---|---|---|
| Queue and resolve 10,000 transfers; the aim is 1 ms | `GraphBenchmark` | 0.77 ms (0.71 to 0.78) on one funded pair of accounts; 0.97 ms (0.92 to 0.99) spread; **1.61 ms** (1.56 to 1.65) on one nearly empty pair, which takes 1,590 instructions a transfer |
| Cost of a leg at 100,000 against 1,000 | the same | 1.1 times on one pair; 1.4 times spread |
| USD replica, one worker | `ReplicaBenchmark DIR 1 clearing 40 30000000 4000 12 adaptive_workers=off` | 2,140,000/s (1.81 to 2.28 million) |
| Four workers; the aim is 2.5 times as much | the same with `4`, on eight cores | 4,460,000/s (4.25 to 4.79 million): **2.1 times**; 1.4 times on `tight-makers` |
| Serial executor, with no history | `SerialExecutorBenchmark clearing 40 30000000 12` | 2,140,000/s |
| After 220 million ids, in at most 3.55 GiB with its cached pages, which we evicted (busy) | `ReplicaBenchmark DIR 1 clearing 1 10000000 4000 220` | 1,050,000/s, against 1,226,000/s at first: 86% |
| Disk for a two-leg transfer, with indexes* | the same | 66 B |
| Memory for an account* | `AccountTableBenchmark DIR 10000000 dense` | 42 B |
| Id index at 200 million ids; past its budget, at 12 filter bits an id (busy) | `IdIndexBenchmark DIR 200 820`; `100 125` | 139 ns an id in 1.47 GiB; 1,100 ns |

Workers pay only for slices of a thousand operations or more, so a replica times both modes and uses the faster.

## Other interfaces

The HTTP rows are medians of three runs on the idle machine. The others are from the busy machine, at `bf93e40` or before.

| Operation | Command | Result |
|---|---|---|
| HTTP, 1,000 transfers a request, four-core gateway, no TLS | `bin/benchmark-http` | 416,000/s (405,000 to 440,000) |
| HTTP, one transfer a request | the same | 18,200/s (17,100 to 20,300) |
| `accounts import`, 30 million | | 50 s |
| `accounts export`, 26 million | | 44 s |
| `submit`, 1 million lines | | 9.5 s |
| `log export`, 2 million lines | | 14 s |
| Lookup; statement page | `bin/benchmark QueryBenchmark DIR/client.toml` | 4 to 16 ms; 5 ms |
| Totals; account pages, 10 million accounts | the same | 0.6 s; up to 3.8 s for the first, then 6 to 11 ms |

`verify` took 407 s for 275 million operations and 160 replicas on the reference cluster, also before that commit.

## Sizing

The fewest cores that held 200,000/s at p99 <= 50 ms for ten minutes are 12. These clusters come from a hosts file of three
machines without roles, with a round trip of 3 ms, at `8f33107`.

| Machines | Seconds | p50, ms | p99, ms | Checked |
|---|---|---|---|---|
| Three with five cores | 600 | 13 | 28 | Full replay |
| Three with four cores | 600 | 15 | 39 | Full replay |
| Three with three cores, at `bccd3fc` | 50 | 45 | 2.3% refused | No |

Each machine wrote about 21 GB. Allow 42 B
of heap for each account, and 66 B of disk for each transfer, on every replica of its ledgers. A replica's heap is bounded
whatever its history. Once it has less than about 10 B for each id, new ids cost disk reads.
