# The id index

This is the first version of the index. [Ids whose cost does not grow with age](id-partitions.md) replaced it.

## Problem

Every transfer needs an id check, ids never expire, and over 99% of the checks are for a fresh random id. A replica has
500 ns for a whole transfer, background work included, because it often has one core. The rate must hold with 200
million ids on a 4 GiB machine, whose page cache the history keeps flushing.

All figures are from one pinned core of a 32-core EPYC virtual machine that other jobs kept busy (load average 2 to 65).
Repeated runs differed by up to 1.5x, so only large differences mean anything. On this machine a dependent cache miss in
a 400 MB array takes 270-420 ns, and independent misses take 9-18 ns each.

## Options

| Option | Result |
|---|---|
| RocksDB JNI 11.8.1 | **7,600-9,100 ns per id** over the first 30 million, 25.8 B per id on disk. It had 8-byte keys, 6-byte values, `multiGet` and `WriteBatch` of 1,000, no write-ahead log, 20-bit Bloom filters, a memtable filter, universal compaction and tmpfs. It also cannot run in the simulator. |
| A filter for each run | Not built: one cache miss for each of about 10 runs |
| Fingerprints and locations in memory | Not built: about 7 B per id, 1.4 GB at 200 million, and no way to degrade |
| One base run for each shard, rewritten in turn | Not built: an estimated 100 MB/s of writes at 200 million ids, which is the whole disk |
| **One filter for all runs, tiered runs** | 190-270 ns per id, 7.2 B per id on disk, 13 B per id written |

A single filter cannot be resized without its keys. The runs have them in order, so one page of the filter is rebuilt as
two from a key range of each run. That is linear hashing: the work is steady and replaced pages are reused.

Storing the filter was rejected. It would be 0.7 GB plus the runs written since, against 1.4 GB for all runs, and it
would add writes and a file format. Rebuilding also verifies every block and adapts to a new budget.

## What each change gained

The first version took 190-400 ns per id, where the estimate was 80. The wrong guess was that a structure of a few MB
stays in the cache: the filter's traffic evicts it, and everything outside L2 costs a full miss here.

| Change | Before | After |
|---|---|---|
| The buffer has no hash chains, and a lookup scans a shard of 16,000 keys (compared in one process) | 75-98 ns per insertion, 17 B | 23-26 ns, 12 B |
| Filter pages share large arrays. Each page's array header was a second miss, and now blocks are aligned too. | 45-73 ns per prefetch | 23-38 ns |
| Blocks follow key order within a page (measured together with the previous row) | 2.9 s to open 100 million | 1.5-1.8 s |
| The shard scan is a minimum, which the compiler can vectorize | 23 ns per id at 0.5% retries | about 12 ns |

Buffers with 8, 64 and 256 shards appended equally fast (21-27 ns), so the count is the one that makes scans short.
Comparing the heads of eight runs would mispredict on every entry, so a merge radix-sorts one cache-sized key range at a
time, with the code that flushes a buffer.

## Results

`IdIndexBenchmark DIRECTORY 200 820`, with a 2,458 MiB heap and G1; one run each:

| | tmpfs | Disk, page cache evicted every second |
|---|---|---|
| ns per id, first 40 million | 193-217 | 251-313 |
| ns per id, last 40 million | 221-243 | 378-391 |
| Run reads per 1,000 fresh ids at 200 million | 1.0 | 1.1 |
| Opening | 2.9 s | 4.8 s |
| An old duplicate (10 reads) | 39 µs | 1.6 ms |

About a third of the time is background work. In a separate run of 45 million ids, the node thread's CPU time for 200
insertions was 14 µs at the median, 169 µs at p99.9 and 1.4 ms at most. For `doWork` with completions it was 155 µs at
p99.9 and 14 ms at most; that outlier was not explained. Collector pauses reached 31 ms.

## A whole replica in 4 GiB

`ReplicaBenchmark DIRECTORY 1 clearing 1 10000000 4000 220` ran at `7231108` on the disk and one core of a busy machine, with a 4 GiB
node's options: a touched heap of 2,457 MiB and the Serial collector. No kernel limit was set. Instead a script measured the
process and the cached pages of its files twice a second, and evicted those pages whenever the sum passed 3.5 GiB. Peak resident
memory was 2.49 GiB, and the highest sum 3.55 GiB.

In one run the first 22 million transfers went at 1,226,000/s, and those from 198 to 220 million at 1,050,000/s: 86%. The
tenths between ranged from 992,000 to 1,425,000/s, with no trend.

## Limits

**Two billion ids do not fit 4 GiB.** `IdIndexBenchmark DIRECTORY 20 8` models that at 1/100 scale, on tmpfs:

| Equivalent ids | 400M | 600M | 800M | 1B | 2B |
|---|---|---|---|---|---|
| Run reads per id (0.02 are the retries') | 0.05 | 0.17 | 0.48 | 0.93 | 3.1 |
| µs per id | 0.7 | 1.0 | 2.1 | 5.0 | 17.8 |

No filter avoids this: one false positive in 2,000 needs 11 bits per id, or 2.75 GB, even at the theoretical limit.

## Past the budget

Memory was already bounded; what failed past the budget was the rate, because each read waited for the one before. On
the test disk an uncached 3.7 KB read took 194 µs alone, 39 µs in groups of 10 and 13 µs in groups of 100 after
`posix_fadvise(WILLNEED)`. A search now hints all runs once the newest has missed, and a saturated index hints the
false positives of a whole group of ids.

`IdIndexBenchmark DIRECTORY 100 125` and `200 820`, on disk, with the files evicted from the page cache twice a second;
seven cores of a busy machine, one run each:

| | Before | After |
|---|---|---|
| µs per id at 20 filter bits per id | 0.69 | 0.21 |
| At 14 bits | 1.97 | 0.61 |
| At 12 bits | 5.33 | 1.10 |
| At 8.4 bits | Not reached in 150 s | 2.56 |
| ns per id from 180 to 200 million, 820 MiB budget | 150 | 139 |
| An old duplicate | 879 µs | 313 µs |
| Peak resident memory at 200 million | 1.48 GiB | 1.47 GiB |

| Rejected, by reasoning | Why |
|---|---|
| The filter in a mapped file | Random writes dirty every page between two write-backs, and the history would evict it. |
| Immutable mapped filters for old ids | A second cache miss, on small pages, for every id |
| Fewer probes per key when overloaded | It halves the reads only below about 4 bits per id, and needs another rebuild of every page. |

A profile of the unsaturated index is flat: about 45% of its time is in the calls and as much in the background, and no
function exceeds 11%. It was left as it is.

## Merges on a nearly full disk

A review found that merges ignored `replica_disk_reserve_bytes`. A merge writes a copy of its inputs, 7.2 B an id, so one
of more than about 75 million ids exceeds the default reserve. The replica then failed a write and exited instead of
causing refusals, and the first flush after its restart began the same merge. The replicas of a ledger hold the same ids,
so they reach that merge at about the same time. The simulator missed it because it treats a failed write on a full disk
as an injected fault. Two cases in `IdIndexTest` failed with "No space left on device" before the change.

| Option | Result |
|---|---|
| Only pause a merge below the reserve | Its partial output holds the node at the reserve, so a disk with space for more transfers refuses them. |
| Only start a merge that fits | The history and the other replicas' merges take the same space meanwhile. |
| Both | Chosen. Smaller merges continue, so a nearly full disk costs a few more runs for each lookup. |
