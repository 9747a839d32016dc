# A flat evaluator, and where a relay's time goes

**Problem.** `tight-makers` held 1,200,000 transfers/s at a p99 of 98 ms, with the root's thread at 460 ns a transfer. Its profile peaked at the
first access to each object, and a backlog had once cost 2.5 s of collections in 11 s ([relay-sharding.md](relay-sharding.md)).

## Roofline

`RelayRecorder` at 1,500,000/s, with three leaves, gives the root these records for each transfer:

| | Chain links | Reads | Passed and merged | Outcomes | Bytes |
|---|---|---|---|---|---|
| `tight-makers` | 0.66, in runs of 25 | 0.56 | 0.19 | 0.41 | 16.5 |
| `clearing` | 0.006 | 0.003 | 0.52 | 0.22 | 4.4 |

About 5,000 operations and 10,000 links are undecided, 1.6 MB, which exceeds a core's own cache. The slicer needs 55 ns to parse and copy one
record. At that cost, 1.8 records would take 100 ns and 0.75 would take 41 ns. The evaluator took about twice as long.

## Attempts

The builds replayed one trace in one JVM, alternating every 48,000 positions, on a machine with a load average of 25 to 140. Figures are the
node thread's ns a transfer, beside those of the linked objects in the same replay.

| Change | `tight-makers` | `clearing` |
|---|---|---|
| Records in one array, reused last in, first out, with no prefetch | 813 and 866, against 451 and 472 | 176 and 198, against 140 and 142 |
| The same, allocated in ring order | 338 and 346, against 307 and 295 | 94 and 68, against 90 and 66 |
| Also prefetched in groups of 64 | 311 and 311, against 307 and 295 | 90 and 70, against 90 and 66 |
| Also links in runs: 11.5 B in place of 16.5, and leaves do not decode them | -14 to +7% in ten replays, median -5% | No change |
| Also loading the next 640 B of links as a chain advances | No change; removed | |

**Wrong guess.** We expected immediate reuse to keep the records in the cache, and the prefetch to become unnecessary. It scattered them, and
doubled the time. In a replay, flat arrays only equal young objects.

A replay has one core and no backlog, so it hides the collector and the objects that the slicer's core writes. These are whole clusters
on one 32-core machine, with a root and a leaf in each zone and no standby, alternately, three unverified runs each:

| `tight-makers` | Objects | Flat records and runs |
|---|---|---|
| Closed loop, transfers/s | 770,000; 845,000; 779,000 | 914,000; 1,017,000; 813,000 |
| p99 with 1,000,000/s offered | Refusals; 256 ms; refusals | Refusals; 62 ms; 31 ms |
| Root's thread then, % of a core | 39; 41; 43 | 37; 40; 39 |
| Leaf's thread | 41; 43; 44 | 35; 39; 39 |
| Root's collector, ms a second | 8 to 20 | 2 to 4 |

The host was contended in five of the six runs, and least in the one with 31 ms. Runs of `clearing` differed more among themselves than between the builds.

Two defects appeared. With handles in place of references, an operation that proved to be a repeat left its links pointing at a reused record,
which gave a wrong outcome in one of 400 simulator seeds; releasing such a record now throws. And the first publisher could take the
whole budget of links, after which each exchange decided one operation. The root now drops the newest links of all publishers.

## Where the time goes

Evaluation is the smaller part. On three eight-core machines at 1,100,000/s of `clearing`, the earlier relay took 62% of a core, 9% of its machine's
work. The replicas took 300%, the standby 90% and the network's tunnel with the kernel's threads 135%. On one large machine at 500,000/s,
twelve relays took 62% of a core each: below saturation, a relay spends what is free on more and smaller messages.

Five variants alternated every 3 s in one closed loop of 60 s on the three machines. Rates are the medians of 12 to 14 seconds.

| Variant | Transfers/s | Relay's CPU on each machine, % |
|---|---|---|
| As built | 926,000 | 52, 52, 42 |
| An outcome for each transfer in place of ranges | 891,000 | 56, 53, 47 |
| No tick that grows with the replicas' response time | 946,000 | 51, 54, 44 |
| That tick doubled | 950,000 | 45, 49, 41 |
| Slicing on the node thread | 942,000 | 46, 45, 34 |

Ranges gain about 4%. The other differences are within the noise. The last two variants save 1% of a machine or less, and lengthen the path of
each transfer, so neither was kept.

**Filtering** was turned off by itself on the large machine, with four relays a zone, alternately. With it, all links carried 672 B a transfer in
place of 938, and the closed loop gave 1,074,000, 1,132,000 and 1,106,000/s against 857,000, 1,035,000 and 1,043,000/s.

## Not built

| Option | Evidence |
|---|---|
| Standbys fed by siblings | A standby's feed is a copy of slices that exist, and all slices together take about a quarter of a relay's thread to copy and send. Serving a sibling cost USD 30% of a core, and USD's thread saturates first. |
| Several streams to a busy replica | `init` puts USD's relay on USD's machine, so its 18.6 B a transfer, 74 MB/s at 4,000,000/s, use loopback. Only the standby's copy crosses the network, where one stream carries 140 to 210 MB/s. |
| No outcome published back | Done for transfers whose checks all pass: 0.017 outcomes a transfer remain on `clearing`. On `tight-makers` 0.24 reach the root, and each ends at one table lookup. A chain that outlives the root's window needs them. |
| A link that implies its participant's other reads | It would remove up to 0.56 of 1.8 records. But a link may be withheld behind an update, or dropped at the limit, and the reads must not be. |
