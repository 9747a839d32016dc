# The root relay's time per transfer

The evaluator measured here has since been replaced; see [relay-sharding.md](relay-sharding.md#the-evaluator).

**Problem.** `tight-makers` saturated at 924,000/s on the reference cluster, and a profile at a lower rate pointed to the
root relay's node thread ([cluster-latency.md](cluster-latency.md)). Nothing below ran on that cluster.

## Method

A local cluster of 13 nodes on six cores was of no use: at 200,000/s it refused most transfers, and a tenth of the
relay's profile was backfill. The simulator charges no CPU time, so it holds any rate. `RelayRecorder` runs the production
relays and 120 ledger nodes in it, with three leaves a zone and a round trip of 3 ms, checks one root's outcomes against the
serial executor, and saves that root's input. `RelayBenchmark` replays the input into a relay. It has no sockets, TLS,
standbys or chunk assembly, and its slicer shares the node thread's core.

```sh
bin/simulate 0    # compiles the test classes
build=testing/target/simulate
java=("$JAVA_HOME/bin/java" --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED -XX:+UseTransparentHugePages
    -cp "$build/test-classes:$build/classes:$(<$build/classpath)")
"${java[@]}" -Xmx12g -XX:+UseParallelGC com.hexmoor.server.relay.RelayRecorder TRACE tight-makers 1000000 1000000 4
"${java[@]}" -Xms2g -Xmx2g -Xmn128m -XX:+UseSerialGC -XX:+AlwaysPreTouch com.hexmoor.server.relay.RelayBenchmark TRACE 6
```

The machine was a shared virtual AMD EPYC with 32 cores, and one build's time varied threefold from minute to minute.
Alternating processes resolved nothing. Their medians of five replays, in ns a transfer, were:

| Workload | Old (`4adf096`) | New (`06f8106`) |
|---|---|---|
| `tight-makers` | 416, 312, 644 | 397, 464, 285 |
| `clearing` | 74, 96, 117 | 127, 127, 113 |
| `uniform` | 113, 101, 93 | 93, 100, 105 |

So the comparisons below load the builds into one JVM, with a class loader each, and alternate between them every 3,000
events of the trace. The first replay is discarded. Equal code then agrees within a few percent, and 10% at worst.

## The relay is the most expensive serial stage of those timed

| ns per transfer of the whole cluster | `tight-makers` | `clearing` |
|---|---|---|
| Root, inside the simulator, with caches that 130 other nodes evict | 1,380 to 1,490 | 430 to 560 |
| Busiest replica without workers, in the same runs | 500 to 570 | 340 to 410 |
| Root, replayed, best run | 280 | 70 |

Gateways and sequencers were scripted, and their work does not depend on the makers' funds.

On `tight-makers` 97% of FX and 9% of single-ledger transfers enter the relay's graph. A transfer brings 0.62 chain links,
0.57 reads records, 0.22 passed records and 1.8 outcomes, and 2,300 decisions are undecided on average, against 13 on
`clearing`. The relay allocates little. Its profile's peaks are the first access to a record, a decision or an entry,
which we read as cache misses; the machine has no hardware counters.

## Changes

Each row removes one change from the final code, in eight replays of `tight-makers`.

| Change | Time without it |
|---|---|
| The slicer packs the participant of each check into one long (`CheckLayout`). Before, the node thread decoded the record for a new decision, and again for each passed record. | +15 to +31% |
| A reads record is parsed once, and its decision is updated only when it is complete or has failed. Before, each record also walked the decision's entries. | +7 to +20% |
| A decision whose participants are known does not search them for each publisher. | -1 to +9%, median +5% |

All together, in nine replays in three processes, as old/new ns of the node thread a transfer:

| Workload | Replays | Change |
|---|---|---|
| `tight-makers` | 571/408, 788/564, 567/390, 628/441, 679/483, 647/472, 628/422, 475/331, 874/603 | **-27 to -33%** |
| `clearing` | 179/196, 127/129, 120/121, 170/163, 113/113, 119/123, 152/149, 136/132, 140/137 | None |
| `uniform` | 145/146, 138/134, 142/141, 179/179, 90/89, 105/108, 165/174, 96/96, 134/135 | None |

A trace at 2,000,000/s gave 441/333, 585/409 and 762/523, so the cost per transfer does not grow with the rate.

Layouts cost the slicer 16 to 28 ns a transfer, on top of 53 to 87. On `clearing` they cost the same and gained nothing,
so a batch gets them only while the graph holds a decision for every eight of its operations.

## What did not pay

| Attempt | Result on `tight-makers` |
|---|---|
| A direct-mapped cache of decisions in front of the graph's hash index | -3 to +2%. The time in `findByHash` moved to the first access of the decision. |
| A first pass over each publication that loads its states and decisions, to overlap the misses | 14 to 24% slower, probably because it decodes each record twice |
| Packing the layout on the node thread, at the first decoding | 5 to 8% faster, against 16 to 18% with the slicer |
| Creating a batch's decisions in position order when it arrives | No change |
| Draining the graph once an iteration instead of once a publication | No change |
| Marking a passed record's ranks without encoding them as reads | 3 to 4% faster in four replays and 10% slower in one; a second code path |
| A branch for one-byte varints in `ResultStream` | 3 to 7% faster in one process and no change in the next; no change on `clearing` |

## What remains

The profile is flat: decoding results takes about a seventh, and the rest is spread over the graph's objects. A flat
layout of decisions and entries, like a replica's `OperationLog`, is the next step. Replicas also publish again each
outcome that the relay gave them, which is about a quarter of the relay's input records on `clearing`.

On `clearing` the logic takes 70 to 180 ns here, while the reference cluster's roots took 250 to 350 ns. The difference
is slower machines, sockets and chunk assembly, which this benchmark does not separate.

A whole cluster of 14 nodes on six cores cannot show the gain. It held 60,000/s of `tight-makers` with the new code, verified.
At 100,000/s both versions mostly shed load: alternating runs acknowledged 106,000, 59,000 and 53,000/s without these
changes (the first with no refusals), and 72,000, 98,000 and 48,000/s with them. A verified run with them acknowledged 40,000/s.
