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

## Start-up

CPU time of one ledger node until a second after it answers HTTP, three alternating runs on a heavily loaded 32-core machine:

| Version | CPU seconds | Seconds until it answers |
|---|---|---|
| First version | 4.8, 5.5, 5.3 | 2.4, 2.6, 2.5 |
| JKS key store in memory, no flight recorder events | 3.4, 4.0, 3.4 | 2.2, 2.4, 1.8 |
| Also a class data archive | 1.8, 2.5, 1.7 | 1.0, 1.7, 0.8 |

Class loading logs showed the first surprise: Netty wraps the node's key in a PKCS12 store, whose key derivation runs long enough to be compiled. The second row is in use.

The archive (`-XX:ArchiveClassesAtExit`) is not. It needs a training run for each build, and is ignored once the jars' modification times change, as they do when a release is copied. It would save about 1.6 s of CPU for each node, which matters for over a hundred nodes on two cores. `HEXMOOR_JAVA_OPTIONS` can pass one.

132 idle nodes took 17 GB of resident memory together.
