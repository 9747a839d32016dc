# The cost of a transfer on a ledger's node thread

## Problem

The reference cluster saturated at 2,960,000 transfers/s on USD's node thread, which is 770 ns for each of USD's transfers. Holding
3,500,000/s needs well under half of that. **The changes below give 20% without workers and 25% with them, so that aim is missed.**

A CPU profile of a real USD node with 10.5 million accounts, at 490,000 of its transfers a second, in ns for each:

| Node thread | ns | Other threads | ns |
|---|---|---|---|
| Finding accounts, for checks and again for commits | 180 | Decoding | 210 |
| Checking, applying and recording | 167 | Id claims | 195 |
| Other work for the relay's results | 140 | Workers that poll | 235 |
| Parsing, waiting for workers, and slices without them | 160 | Sockets and TLS | 225 |
| Encoding history blocks | 50 | Writing the history | 220 |
| Checkpoints | 35 | Id runs | 165 |
| All, with wakeups and small items | 985 | Cold checks, for 0.5% retries | 150 |

No item exceeds a fifth. A node with 19 ledgers and no workers took about 1,200 ns an operation, and 550 ns in the background.

## Roofline

The cores run at 3.1 GHz. A random load from 400 MB takes 230 ns, or 14 ns in a tight loop of independent loads. Between other work it
takes 35 to 46 ns in such a loop, probably because the nested page tables have left the cache. A transfer has 1.5 customers, so its
accounts cost at least 55 ns. It also needs about 500 instructions for parsing, checks and results, an estimate from the disassembly
of the hottest loop. At two a cycle the floor is thus about 135 ns, where the benchmark below takes 290 to 340 ns.

## Changes

Whole runs vary by more than any of these changes. We therefore loaded all builds into one process, and gave them eight slices each in
turn. The input was that of `ReplicaBenchmark DIRECTORY WORKERS clearing 40 30000000 4000 N answer_delay_slices=5`, on tmpfs, without
checkpoints, with 200 us between slices, on a 32-core AMD EPYC virtual machine. The two columns ran at the same time. Figures are
the median slice in ns an operation, from three runs. Each row includes those above it, and all have the same state hash.

| Change | No workers | Workers |
|---|---|---|
| None | 484, 544, 434 | 420, 453, 403 |
| A passed leg goes into the balance at once, so its commit visits no account | 496, 561, 457 | 456, 463, 396 |
| Results are prefetched in groups, and stored in the history by slot | 538, 625, 439 | 461, 455, 407 |
| One worker claims all ids, and the ring has 64 plans | | 380, 476, 375 |
| The writer's thread encodes history blocks | 482, 590, 416 | 376, 441, 359 |
| Ordinary legs are checked and applied in one visit | 480, 526, 403 | 351, 408, 334 |
| Ordinary transfers are decoded straight into the plan | 423, 495, 361 | 349, 390, 318 |
| The node thread parses while the workers wake; records are reserved in bulk | 395, 462, 373 | 342, 379, 311 |
| One short loop for each kind of work, and no prefetching pass for tags | 388, 467, 349 | 338, 344, 289 |
| Buckets in the id buffers | 432, 476, 355 | 329, 336, 296 |
| One worker beside the node thread instead of three; two were kept | | 321, 334, 311 |

**The first two changes gain nothing by themselves here.** An account keeps a stale tag, and resolving that costs about what the
second lookup did. We kept the first because the single visit needs it. For the second, the only evidence is that results fell from 16% to
7% of the node threads' samples on nodes with many ledgers, in two different cluster runs.

The buckets cost time on this input, which has no retries and few false positives. They replace a scan of 128 KiB in each buffer for
every id that passes the filter, which took 8% of claiming in the first profile and 20% in a benchmark with 21 million ids.

History writes of 64 blocks instead of 16, from a reused buffer, cut the writer's CPU time for 12 million transfers on a disk from
1.90, 1.92 and 1.82 s to 1.43, 1.33 and 1.43 s. The two builds ran at the same time on a busy machine.

### Whole runs

`609dc91` and `793f374` ran alternately on the 32-core machine. Its host withheld CPU time in the first run of each, and in the
second of `609dc91`. The later commit also has other changes to the id index.

| Measure | Before | After |
|---|---|---|
| `ReplicaBenchmark DIRECTORY 1 clearing 40 30000000 4000 12`, millions/s | 1.13, 1.28, 2.24 | 1.35, 2.89, 2.65 |
| The same with 3 workers | 1.31, 3.24, 3.38 | 1.51, 3.57, 3.50 |
| `GraphBenchmark`, ms for 10,000 transfers: spread over accounts | 0.83, 0.84, 0.86 | 1.58, 0.99, 1.07 |
| One funded pair | 0.65, 0.63, 0.63 | 1.27, 0.77, 0.85 |
| One nearly empty pair | 1.69, 1.68, 1.77 | 2.93, 1.86, 1.93 |
| `IdIndexBenchmark DIRECTORY 30 820`, ns of CPU an id | 335, 331, 350 | 484, 337, 343 |

With prompt answers and no pauses, three workers gain only 4% to 10%. **Scheduling alone became 9% to 35% slower**, probably because its
accounts stay in the cache, so that it pays for stale tags and saves no miss. The id buffers' buckets show no gain here.

### In a cluster

Three replicas of USD ran different builds on one eight-core machine, at 360,000 to 420,000 of their transfers a second. Figures are
the node thread's busy time in ns an operation, in two periods of 12 s. "After" ends with the change to parsing.

| | Before | After | After, with two running threads |
|---|---|---|---|
| Workers | 582, 721 | 490, 621 | 523, 710 |
| No workers | 982, 803 | 775, 787 | |

A cluster of three ledgers that USD saturated gave 2,100,000 to 2,260,000/s with that build, against 1,980,000 to 2,240,000/s. In both, the
replica often ran without its workers, once for a whole run, because it timed both ways and the workers did not win by 10%.
`adaptive_workers` is therefore now off. Workers were faster in every comparison that we made, also at a load average of 45 to 80 on 32
cores. **The final build was not timed in a saturated cluster.**

## What failed

These are single comparisons in one process, in ns an operation. Only the figures of one row are comparable.

| Attempt | Before | After |
|---|---|---|
| Two threads take turns at running plans, so that one loads accounts while the other checks | 342, 379, 311 | 376, 395, 320 |
| That, with each hot account loaded once a plan; also with plans of 384 | 391 | 375; 402 |
| The decoding worker loads the accounts first | 372 | 390 |
| The account table without bounds checks, so that no array header is loaded | 391 | 393 |
| Prefetching only a record's own lines | 391 | 389 |
| Segments 36 times larger | 452 | 430, but a rebuild pauses 36 times longer |
| Plans of 48 operations; of 256 | 393; 569 | 414; 614 |
| A byte for each tag, to recognize stale ones without loading their sums | 427 | 438 |
| A checkpoint's scan without branches, in ns an account (three runs) | 14, 18, 19 | 15, 21, 18 |

## Wrong guesses

- We expected the second running thread to hide the account lookups, a third of the thread's time. The pending sums, the log and the
  market makers' records then move between two cores with every plan, and checking became slower by as much.
- We expected a single visit of each account to halve the checks. The compiled loop has 130 instructions a leg and 65 a call, in one chain of
  dependent loads, and ran between one and two instructions a cycle.
- A microbenchmark showed 62 against 40 ns for lookups without bounds checks. None of that appeared in the replica.

## What remains

- The node thread spends about 21% on finding accounts, 39% on checking and recording, 16% on results and 6% on parsing. Halving it needs
  accounts sharded over threads again, with the proofs that [stages replaced](worker-threads.md#stages-instead-of-shards).
- With over 16,384 undecided operations, older legs get queue entries, and the market makers' transfers leave the short loops. That and the
  search for those legs took 17% of a saturated thread.
- `tight-makers` costs about twice as much as `clearing`, and gained nothing: 1,133 against 1,120 ns without workers.
- A young collection pauses USD's node for 3 to 9 ms, and a node with 19 ledgers for 6 to 35 ms, every one or two seconds. Opening
  30 million accounts left 2 GB of garbage in the old generation of a 3.2 GB heap, and one full collection of 200 to 330 ms followed under load.
