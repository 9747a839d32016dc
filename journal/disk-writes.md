# The closed loop on one disk

**Problem.** On one 32-core virtual machine's disk, the closed loop of `clearing` ran at 0.76 of `905586be`, and on tmpfs at 1.04. The aim is 1.1. **It is missed: 0.91.**

**Method.** The [usual commands](cost-of-the-4.0.0-fixes.md) on otherwise idle machines, with samples of `/sys/block/vda/stat` and of each thread's `stat`, `io` and `syscall` in `/proc`.
The file system is ext4 without a journal, with `discard`. The hosts withheld up to three cores on average, so only runs of one series compare.

## What binds

Direct writes of new 1 GiB files ran at 1,600 to 2,800 MB/s for 8 GiB, at 515 to 573 MB/s for the next 7, and then fast again. We infer that the host throttles its dirty pages.
Both builds meet that: the disk falls to 350 to 480 MB/s, and the sequencing p99 rises to about 190 ms, because the log waits with everything else.
This build keeps about 560 bytes for each operation, with five copies of each history, and `905586be` 440, with four. It also warms up sooner.
It therefore reaches the slow phase after 16 to 24 s, inside the usual 12 measured seconds, and `905586be` mostly at their end or later.

| Bytes written for a transfer, on tmpfs | `00e4098e` | With these changes, and without the early sync |
|---|---|---|
| History segments, five copies | 355 | 365 |
| Id runs and their merges | 175 | 175 |
| History journals | 160 | 3 |
| Archive: tails, and then their segments | 140 | 145 |
| Log, three copies | 110 | 110 |
| Checkpoints | 27 | 20 |

The log's preallocation added up to 80 while the log grew. The journals' bytes were the early sync's, which [eviction](waiting-work-overflow.md) has replaced.
At 450 MB/s, the segments, the log, one archived copy and one write of each id allow about 720,000 transfers/s. [Compression](history-layout.md#compression) saves at most a fifth of the segments.

## Changes

The disk was also 90 to 100% busy before the slow phase, with 15,000 requests a second. One direct write of 32 KiB takes 80 us, and one of 1 MiB about 450.

| Change | Effect |
|---|---|
| Id runs below 8 MiB and the log start no writeback. The hint had sent runs to the disk that a merge soon deleted, and put the log's writes under the kernel's throttle for background writes. | Both together, one run: 16 requests for 1,000 transfers, against 17 |
| Writeback chunks of 512 KiB instead of 128 | 1 MiB gave 14 requests, in one run |
| A directory archive syncs a directory's ancestors once, not for each object | One directory fsync for a tail's file instead of five; counted, not timed |
| All, without the early sync | 9 requests for 1,000 transfers; `905586be` has 17 |

No change's gain in rate by itself exceeded the noise.

| Alternating, 14 s of warm-up and 40 s measured, results compared | Thousands of transfers/s | Bytes to the disk for a transfer |
|---|---|---|
| `905586be` | 711; 841; 740 | About 800 |
| With these changes | 674; 664; 691 | About 860 |

With 12 s measured, `00e4098e` had 558, 868 and 528 against 855, 893 and 980. A build with these changes and the first two options below had 756 and 680 against 806 and 1,052, and 1,176 on tmpfs, all unverified.
One pair of runs at 200,000/s had a p50 and p99 of 16 and 39 ms against 9 and 19 ms, while the host withheld 191 and 129 s of CPU time. It was not repeated.

## Tried and dropped

| Option | Result |
|---|---|
| A sync waits up to 200 ms for outcomes, so that blocks bypass the journal | 3 MB/s of journals instead of 6, out of 500 |
| Preallocate only after a segment has lasted 2 s | It saved 20 to 40 MB/s while the log grew. With the schedule that it gives the simulator, `ignoresShortJumpAtAnyPointOfABatch` finds a batch time 3 ms ahead with a dead zone, where it allows 2. That is not explained yet. |
| Four standby nodes instead of three | 835,000 and 586,000/s; the disk binds |

**Wrong guesses.** Journal commits of the file system: it has no journal. The total of bytes: `905586be` once wrote 19 GB without a slow phase, but deleted much of it within seconds.
