# Keeping fresh ids out of the graph

## Problem

A claim that the filter could not rule out became a cold check. Its operation stayed undecided for 2 ms or more, and queued its accounts. On `domestic`, the filter's false
positives took 30% of the node thread. Past the filter every fresh random id was a cold check, with two reads of 2 KiB, and an aged cluster had a p99 of 91 ms at 200,000/s.

## Options

| Option | Verdict |
|---|---|
| Search every slice's ids on background threads before it executes | Rejected as the only way. It parses, hashes and probes each id twice, and a wake-up costs more than the reads of a small ledger's slice. |
| Let the claiming thread wait for reads, up to a timeout | Rejected: one slow disk would delay every ledger of the node. |
| **Read cached pages on the claiming thread** | Chosen. `preadv2` with `RWF_NOWAIT` never waits. It cost about 1.5 µs, so a file with 256 hits in a row is read through its mapping (0.4 µs), and one read in 64 is checked. |
| **Search ahead of execution only while over 1 claim in 64 is slow** | Chosen for uncached runs and floods of retries. It reuses the pools of cold checks. An absence stays valid unless a flush or an eviction has happened since. |
| A second filter for the newer cold run | Not built: after a year that run has 46 billion ids. |
| Always one cold run | Each eviction would rewrite all ids: 33 KB for each new id after a year. It is used up to 48 times the evicted ids, where a rewrite costs about 500 B an id. |

## Retries beside fresh transfers

A sequenced old retry costs a record read on every copy, about seven in all, and cannot be refused afterwards. The plan was to delete the score that detects a resending connection. It stays, because only a
lookup before sequencing can tell the two apart and so refuse a retry first. Instead, a lookup now has two steps: the index says at once that an id is in use, and the record follows or is refused.

| Change | Effect, in the simulator: 1,500 archived retries, 20 ms for each request |
|---|---|
| Ask the second replica as soon as the first needs the archive, with 32 threads instead of 12 | 340 ms |
| Group searches by partition, not only by key | 280 ms |
| One budget for a node's lookups. A replica's even share had refused a third of them. | 130 ms |

An overtaken conflict could have been sequenced late, because it has no effect. That would weaken the order of a connection, so it is refused.

## Results

Single runs on one 32-core machine, with 40 ledgers, 1 million accounts and all files on tmpfs. *Aged* is `heap_mebibytes=1024`, `id_memory_percent=1`, `history_segment_bytes=1048576` and `history_local_bytes=20000000`.

| Run | Before | Searches and lookups, profiled |
|---|---|---|
| Aged, 200,000/s | p99 91 ms; 89 µs of CPU a transfer | p99 37 ms; 74 µs |
| Aged, closed loop | | 340,000/s, against 742,000/s on a young cluster with the default heap |
| 200,000/s beside 600,000 retries/s | | Overload, with 43% of the fresh transfers failed, unless the retries were in order (p99 117 ms) |

In the aged closed loop, collections took 15 to 22% of the time, because the young generation is 64 MiB. For each transfer, the cached searches took 5 µs, the digests 4.7 µs, and flushes and merges 5.8 µs instead of 2.1.

A later set of single runs, with the final code, had a host with up to 11% steal time. Its verified run at 200,000/s did not finish within its 100 s.

| Run | Result |
|---|---|
| Aged, closed loop | 236,000/s, against 507,000/s on a young cluster with the same heap. Fetches of outcomes took 13.5 µs a transfer; the earlier run had few. |
| Young, 100,000/s beside 300,000 retries/s of random ids | Old ones in order: p99 135 ms. At random: 489 ms. Of the last 2 s: 4% of the fresh transfers failed, and 75% in the warm-up. |
| Aged with MinIO, 30,000/s beside 90,000 retries/s of ordered ids | In order: 86,000 retries/s, p99 271 ms. At random: 29,000 retries/s, and 78% of the fresh transfers failed. |
| `IdIndexBenchmark`, while another process drops the runs from the page cache every 5 ms | Under 100,000 ids/s once the filter was overfull, with up to 28 runs to search. It did not reach the single cold run in 22 s. |

A search for an archived ordered id still keeps its turn in its connection: until it ends, the id may be fresh, and a later transfer may depend on it. [retry-floods](retry-floods.md) continues from here.

## Wrong guesses

- The principals that stay in the filter first got half of its capacity after an eviction, and then two thirds. A principal with a quarter of the ids that the filter first holds was still evicted, and evictions became small.
  They now get half of its bits, at 12 for each id.
- Growing every filter to its budget at opening (`649825c4`) kept memory level. It also made each claim miss the TLB: 246 ns instead of 111, and 15% of the node thread with a 3 GB heap. It was reverted.
- `RWF_NOWAIT` is refused on tmpfs, where a plain read is used.
