# Retries outside the dependency graph

## Problem

In a closed loop of `domestic`, USD's thread limited the cluster to about 530,000 transfers a second, although `ReplicaBenchmark` showed 2.5 million.
A model reviewing the design found the difference: the benchmark had no retries, and `bench` has one in 200.

A retry whose original had left the heap took a cold check. Until a later turn delivered it, the retry's amounts widened the bounds of two nearly empty settlement accounts.
Their next checks got queues, and each waiting transfer widened another bank's bounds. One cold check in 800 transfers led to 0.33 chain links for each transfer, which the relays evaluated too.
In the cluster's profile, the general path took 17% of the thread, delivering checks 15%, and publishing 7%.

`ReplicaBenchmark` now has retries at the distances of `bench`, and completes checkpoints by answering its own `COMPARE_STATE`.

## Decision

The claiming thread finds the original itself, if the index's page and the record's block are in the page cache. Everything else is left to the cold check, which already
handles it: a miss, a segment that is not open, a deleted one, damage, an undecided original, and another id with the same 56 bits. The block is verified as on any other read.

Two parts followed from later findings:

- Ordered ids leave the runs when their partition is sealed, after 0.5 to 2.5 million positions. `RetriedPartitions` keeps the partitions open in which a cold check has found one. It has a test and no measurement.
- The cluster's profile still had 4% in delivering cold checks, although the benchmark had almost none. A replica dropped each segment from the page cache when it was archived, within 15 s. It now keeps the newest eight.

## Figures

`ReplicaBenchmark DIR 3 domestic 40 3000000 4000 20 checkpoint_interval_millis=10000`, one run each on a busy machine, whose load rose before the last run:

| | Node thread, ns a transfer | Cold checks | Chain links | State hash |
|---|---|---|---|---|
| Before, without retries | 381 | 0 | 249 | |
| Before | 619 | 24,423 | 6,572,609 | `68da5c5d5ae124bc` |
| Cached retries | 517, and 411 in a longer run with fewer checkpoints | 97 | 87,025 | The same |

Acknowledged transfers a second on one 32-core machine, alternating with `22598a6b`, at first with a profiler on USD's node. The cluster had `--ledger-count 40 --ledger-nodes 2`, and the load was
`bench --workload domestic --accounts 3000000 --rate max --window 50000 --warm-up 14 --duration 12 --verify results`.

| | `22598a6b` | The change | Medians |
|---|---|---|---|
| Cached retries alone | 482,000; 540,000; 517,000; 595,000 | 763,000; 916,000; 822,000; 768,000 | 1.50 times |
| Also with eight archived segments cached, and no profiler | 347,000; 519,000; 491,000 | 818,000; 831,000; 970,000 | 1.69 times |

The second series includes other changes of that hour, and its host was busier, most of all in the run with 347,000. The gain of the cached segments was not measured by itself.
USD's thread is now 72 to 85% busy, where it was 93 to 99%. The slower runs had seconds near 500,000, and a p99 of 100 to 143 ms for sequencing against 30 in the fastest.

## Options that were not built

| Option | Why not |
|---|---|
| Read the record with a blocking call, as the prototype did | A slow disk would stop the ledger, and damage would be thrown inside a plan |
| Enable the searches ahead of execution at any rate of retries | They decode and hash every id twice. The review measured 535 to 686 ns against 643 to 745. |
| Give an uncached retry no amounts once the index has a candidate | 56 bits do not prove that the id is in use, and a published outcome cannot be withdrawn |
| The same only for ids in the buffers, which are exact | Their records are the newest million, which are in the page cache anyway |
| Poll the page cache for the read that the miss has started | It costs a disk's latency on every workload. Only nearly empty accounts make a cold check cost more. |

So an uncached retry still widens bounds until its check is delivered.

## What the thread does now

Shares of the samples with one worker, 20 million accounts and `clearing`. The background threads add 40% to that, three quarters of it in the id index.

| Part | Share |
|---|---|
| Finding accounts, nearly all in cache misses | 17% |
| Checking and adding legs | 15% |
| Claiming ids, nearly half in cache misses | 24% |
| Decoding and copying records | 15% |
| Checkpoint scans, of which encoding is 1.4% | 6% |
| Results of other ledgers | 5% |
| Parsing; hashing the input; preserving records for scans | 3% each |

On the cluster, corrections of late balance reads took 1 to 2%, and encoding for syncs 2%. Moving such parts to a worker saves no CPU time on two cores, so none was moved.

## Floods

`RetryBenchmark CLIENT_TOML 1000000 3 random 100000` starts its first flood 6 s after a cluster's first transfer. Of 800,000 fresh transfers, `22598a6b` refused 432,000, 460,000 and 265,000,
and this change 275,000, 276,000 and 104,000. The machine was 90% busy, and compilers took ten of its 32 cores. In the nine later floods, `22598a6b` refused 152 and this change none.
The first flood is not fixed.

## Wrong guesses

- The profile put a fifth of the id index's thread on one line of `Flush.selectPart`, which runs once for each shard. The time belonged to the interval search that was inlined beside it.
  A flush counts a random id in about 500 ns until its domain is known to be random, which is one partition in 256, and in 80 ns otherwise.

## Tests

`CachedRetryTest` compares both paths' records and hashes, and covers sealed partitions, an undecided original and damage. `HistoryArchiveTest` covers eviction and deleted segments.
The simulated disk caches all, half or none of a file, so simulations take both paths. Two tests expected a cold check for any retry; the tests of slow and hung reads now empty the page cache first, and keep their assertions.
