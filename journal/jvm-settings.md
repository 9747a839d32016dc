# JVM settings

## Problem

The same launcher must serve a machine with one core and 4 GiB, and 132 nodes on one machine. The JVM's defaults fit neither: each process takes a quarter of the memory as its limit and sizes its thread pools for all cores.

## Heap and cores

`JvmOptions` gives each node a share of its host by expected load, and tells the JVM its share of the cores with `ActiveProcessorCount`. Collector, compiler, worker and I/O threads all follow that one number. The heap takes 60% of a dedicated machine, because history and index reads depend on the page cache. The young generation is capped at 384 MiB, so that allocation keeps reusing memory that is already mapped. That cap, transparent huge pages and the disabled performance counters file were chosen by reasoning and not measured separately.

On a shared machine the heap starts small and grows. `MinHeapFreeRatio=15` keeps it near the live data; [stalled-ledgers.md](stalled-ledgers.md#a-fixed-footprint) has the gain and the cost.

## Collector

The first guess was G1 everywhere, on the grounds that hot paths allocate little. The replica benchmark on a quiet 4-core machine contradicted it:

| Collector | Transfers/s |
|---|---|
| Parallel | 1,850,000 |
| G1 | 890,000 |
| ZGC | 750,000 |

Ledger nodes, standbys and relays therefore moved to Parallel, and later to Serial with pretenuring, while sequencers and gateways moved from G1 to ZGC; [cluster-latency.md](cluster-latency.md) has those measurements. G1's goal of 10 ms did not hold on a machine with a load average above 50: 56 young collections of a small cluster took 43 ms at p50 and 113 ms at most, while the nodes were warming up.

## First touches

On these virtual machines the first touch of a page costs about 4 ms a megabyte: writing 700 MB took 2.7 s of system time into
untouched memory, and 0.22 s into reused pages.

| Option | Start | Collections |
|---|---|---|
| A small `-Xms` that grows, as on shared hosts before | At once | 130 to 440 ms, on all three replicas together; the collector took 6 to 14% of a core at 600,000 transfers/s |
| `AlwaysPreTouch`, as on dedicated hosts before | 70 to 100 s for 19 GB on a fresh machine | 10 to 25 ms |
| `-Xms1g` with `AlwaysPreTouch` | Not timed | Still 15% of a core; 636,000 and 598,000/s against 637,000 and 662,000/s |
| **`-Xms` equal to `-Xmx`, and a thread that populates 512 MiB ahead of use** | At once | Under 4% of a core |

The thread moves the cost and does not remove it. It took 2 to 5% of a core on each of three ledger processes of a host, and 20 to
55% on nodes that allocated many arrays above the pretenuring threshold. Raising that threshold to 4 MB gave 822,000/s
against 804,000/s with a worse p99 (113 against 77 ms), in single runs.

## Deoptimization

We guessed that compiling untaken branches (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) would hide the first stall or
failover, without any warm-up code. On three eight-core machines, alternating:

| Measure | Default | Without traps |
|---|---|---|
| Closed loop, bound by one ledger thread | 637,000; 662,000/s | 557,000; 606,000/s |
| Seconds from a cold start to 800,000/s, three ledger processes a host, one run | 26 | 12 |
| p50 at 200,000/s | 12.2; 11.0 ms | 16.0; 12.8 ms |
| Worst p99 of a second while a zone is paused and returns | 32; 24 ms | 37; 42 ms |

It warms up sooner, but hides nothing and costs a tenth of the peak for good, so it is not used.

## Inlining

`ReplicaBenchmark` with one worker, six runs of each row, with the rows side by side on 32 cores. The rate is the mean of the last five rounds.

| Options | Optimizing compiler, CPU-seconds | Transfers/s |
|---|---|---|
| Default | 8.4 | 1,610,000 |
| **`InlineSmallCode=1000`** | 7.1 | 1,600,000 |
| **Also `FreqInlineSize=100`** | 6.0 | 1,550,000 |
| `InlineSmallCode=700`, `FreqInlineSize=60` | 4.9 | 1,450,000 |

A real node compiles much more, and gains more. On three eight-core machines the third row cut each machine's compilation from 119-144
CPU-seconds to 53-71, and a closed loop reached 810,000/s without it and 850,000/s with it (one run each). Every node has the second row,
and a node with one core the third; [later](cold-start-on-two-cores.md) also one with two.

## Start-up

CPU time of one ledger node until a second after it answers HTTP, three alternating runs on a heavily loaded 32-core machine:

| Version | CPU seconds | Seconds until it answers |
|---|---|---|
| First version | 4.8, 5.5, 5.3 | 2.4, 2.6, 2.5 |
| JKS key store in memory, no flight recorder events | 3.4, 4.0, 3.4 | 2.2, 2.4, 1.8 |
| Also a class data archive | 1.8, 2.5, 1.7 | 1.0, 1.7, 0.8 |

Class loading logs showed the first surprise: Netty wraps the node's key in a PKCS12 store, whose key derivation runs long enough to be compiled. The second row is in use.

The archive (`-XX:ArchiveClassesAtExit`) is not. It needs a training run for each build, and is ignored once the jars' modification times change, as they do when a release is copied. It would save about 1.6 s of CPU for each node, which matters for over a hundred nodes on two cores. `HEXMOOR_JAVA_OPTIONS` can pass one. A node [now writes its own](cold-start-on-two-cores.md).

132 idle nodes took 17 GB of resident memory together.
