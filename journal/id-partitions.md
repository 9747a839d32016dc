# Ids whose cost does not grow with age

## Problem

The [first index](id-index.md) kept one filter over every id. With 30 MB for ids, three machines refused transfers from the
13 millionth on, and fell from 200,000/s to 42,000-127,000/s: each fresh id cost 3 to 5 reads on the execution thread. A
restart read every run.

Cluster figures below are single runs on three eight-core virtual machines, with 40 ledgers, 1 million accounts and MinIO on
another machine. "Small limits" means `heap_mebibytes=3000`, `id_memory_percent=1` and `history_local_bytes` of 1 GiB.

## Options

Those without a figure were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Deriving intervals | Sorting whole ids: an estimated 50 ns each | Buckets of ids that are equal after a shift, one probe for each id |
| Which gap to close | The narrowest: gaps among random outliers outrank the one that a counter grows into | The one that fits the fewest ids at its neighbors' density |
| Telling ordered from random | Hits by later ids: a member that sends one burst a day gives none. A setting: nobody would set it right. | Whether ids rise with their positions within the partition |
| Random ids past the filter | A filter on disk, rewritten for each eviction: writes grow linearly with age | Two cold runs: two reads, and writes that grow with the square root |
| Finding a page | A block index, which grows in memory or costs a read | Fixed pages addressed by division: 9 to 10 B an id with 56-bit keys, against 7.2 B with 48 |
| A pending id | Inserting it at once: a million retries of one id would make one huge bucket, and partitions would differ by replica | Inserting it when it proves fresh; later uses follow the first |
| A partition's content | Only its ordered ids: replicas that judge one domain differently would never agree | All of its ids, under a name with their hash |

## Results

| Small limits, 200,000/s offered | Result |
|---|---|
| Ordered, 300 million transfers | p50 9.2 ms, p99 28.3 ms, none refused after the warm-up. Resident memory stayed at 3.37 GB, with 17 MB of filters and 78 intervals. 0.16% of operations had a cold check, retries included. |
| Then two replicas rebuilt in 15 and 18 s, and all other copies stopped | All 192,705 transfers of the first second returned their first results. `verify --from` passed on the last 6.7 million positions. |
| Random, 60 million | 200,000/s, with 1.75 to 1.89 reads for each cold check |
| Random, a later build with 16 local check threads, on machines with up to two cores of steal time | About 167,000/s, the rest refused; 1.81 to 1.95 reads. The [cause](old-retries.md#random-ids-past-the-filter) was found later. |

The long run was not verified as a whole: reading the order through the archive ran at 110,000 positions a second, and 174
middle segments were deleted from the archive because its disk was too small. Its local disk did not stay level either, but
grew to 11 GB: only the largest history deleted, and with 40 equal ones each noticed its turn only at its next poll. With a
50 ms poll, history stayed near 1.15 GB for the 83 million positions that were run.

**The index is slower than the first for a fresh id that fits the filter**, where the aim was faster. It carries whole ids,
and seals and rewrites partitions. `IdIndexBenchmark DIR 100 820` on tmpfs and four idle cores, alternating:

| | ns in calls | Wall ns per id | Opening |
|---|---|---|---|
| First index, three runs | 111-115 | 124-126 | 1.2-1.5 s |
| Random, three runs | 171-180 | 215-243 | 2.7-3.1 s |
| Ordered, three runs | 149-180 | 179-214 | 0.05-0.09 s |
| With the buffer's ends prefetched, one run each: random; ordered | 138; 130 | 172; 156 | |

`RetryBenchmark` with default settings, as a share of the 755,000-900,000 new transfers a second:

| Original | Share |
|---|---|
| In the same batch | 68-96% |
| Recent, in memory | 62-80% |
| On local disk, retried in order | 13-20% |
| On local disk, retried at random | 7-12% |

An old retry is evaluated and enqueued like a transfer that may commit, and then withdrawn. Checking ids a few milliseconds
ahead of execution would spare that, and was not tried. [Lookups](old-retries.md) solved it.

## What went wrong

| Finding | Change |
|---|---|
| Looking for order in random ids took 30% of a core at 650,000/s: one in 64 looks like a UUIDv7, and each became an interval | A domain that looks random is examined once in 256 partitions. |
| With 40 indexes on a thread, their idle duty cycles and interval objects were a tenth of its time, all cache misses | Flat intervals; maintenance only when something has changed |
| Each batch of record reads copied the unwritten history, 36 MB/s of garbage | A scan of written positions copies nothing. |
| Random ids collapsed to 64,000-128,000/s, with a full collection every 3 s | That copy, and a heap that starts at its full size; not measured separately |
| A lazily built hash table for the buffer was 15% of the profile | A vectorized scan of short shards, as before |
| The pause for a filter far behind its target was dropped as needless. A burst of openings on one core then made every id a cold check. | Restored |
| With the archive down, 240,000 old retries filled a replica and stopped fresh transfers | Gateways refuse the stalled range. |
| That range was per principal, so one UUIDv4 covered its fresh UUIDv7 | Per domain, and unordered ids only near the memory limit |
| One replica with a fresh snapshot then held all old retries to the archive's 5,000/s. The wrong guess was serial disk reads; 16 threads changed nothing. | No refusal while two replicas keep up: 59,000/s. The third was then 68 s behind. |
| One thread for archive checks fell behind 200 retries a second for good | 16 threads; a replay takes repeats from the history |

## Planted bugs

| Bug | Failing seeds of 300 |
|---|---|
| An interval excludes its first id | 30 |
| A partition is deleted without an upload | 7 |
| A missing object reads as an absent id | 0 at first, because random faults rarely met such a retry; 7 with `OldRetries` |
