# Worker threads in a replica

## Problem

The busiest ledger bounds a cluster's rate, so a replica should use several cores and still produce the serial
outcomes. The aim was 1 million transfers/s with one worker, and 2.5 times that with four.

In the first design, workers enqueued every leg on its account and then committed the transfers whose checks had all
passed. On 4-core virtual machines, four workers ran 0.54 million transfers/s under G1 and 0.6-1.7 million under the
parallel collector. One worker was faster, at 0.89 and 1.1-1.85 million.

## Design

A worker cannot apply a debit before it knows that the credit, on another worker, passes too. Instead of queueing both,
a pass that changes nothing *proves* checks. It widens an account's bounds by all earlier debits and credits of the
round, which it sums in an array indexed by the account's hash, without keys; a collision only loosens a bound. A
single-ledger transfer whose checks all pass under those bounds commits whatever the others do, so the next pass applies
it directly. Only the rest get queue entries. Amounts that are certain to fail are left out of the sums, or one rejected
overdraft would leave all later debits of a market maker unproven. A round with an open or an update evaluates its
checks on the node thread.

## Attempts

Millions of transfers/s with four workers, on `clearing`. Rows are comparable only within themselves, because the same
machine type varies by a factor of two.

| Change | Before | After | One worker in the same runs |
|---|---|---|---|
| Proofs, the [compact graph](graph-layout.md), per-worker check arrays, and parallel resolution of decided entries | 0.64-0.89 | 1.29-1.55 | 1.11-1.77 |
| Prefetching in the id buffer and for retired queues (one run, busy machine) | | 1.52 | 1.75 |
| Slices of 16,000 instead of 4,000 (one run, busy machine, no FX) | 1.51 | 1.53 | 2.11 |
| Each worker allocates its scratch objects per round, and prefetches its accounts again before applying; "before" is the first design | 1.30-1.52 | 2.16-2.41 | 1.70-1.79 |

Longer rounds gained nothing, so the barriers were the wrong suspect. Profiles showed decoding at over three times its
inline CPU time. The likely cause is false sharing: the workers' readers, counters and scratch bounds were adjacent in
the heap, and each reader's reference store marked the same line of the collector's card table.

## Results

`bin/benchmark ReplicaBenchmark DIRECTORY WORKERS clearing 40 30000000 SLICE 12 adaptive_workers=off`, on tmpfs and four
pinned cores of an otherwise idle AMD EPYC virtual machine. "No FX" uses `clearing 1 10000000`, and slices of 1,000 add
`parallel_threshold=256`. Figures are millions of transfers/s: the median and range of three runs, JIT warm-up included.

| Input | One worker | Four workers | Ratio |
|---|---|---|---|
| 28% FX, slices of 4,000 | 1.71 (1.70-1.79) | 2.27 (2.16-2.41) | 1.3 |
| 28% FX, slices of 1,000 | 2.01 (1.87-2.11) | 1.89 (1.72-1.90) | 0.9 |
| No FX, slices of 4,000 | 2.85 (2.48-2.86) | 3.10 (3.00-3.44) | 1.1 |

The first row is from a different machine than the other two. The state hash is the same for both worker counts and
both slice sizes.

`bin/benchmark SerialExecutorBenchmark clearing 40 30000000 12` runs the verifier's serial executor, with prefetching,
on the same transfers: 2.14 million/s (1.94-2.25). It writes no history, keeps ids in memory and waits for no other
ledger. One worker does all of that at 80-95% of its rate.

**One worker meets the aim, and four do not.** Checks are decoded on one core, evaluated on a second and, for FX,
decided on a third, and the background threads for the history and the id index share the four cores. Parsing the
slice, creating decisions and publishing outcomes remain serial.

## Where workers do not pay

- Slices of about 1,000 operations, hence the default `parallel_threshold` of 2,048.
- Machines whose cores are busy: at a load average of 80 on 32 cores, four workers ran 0.53 million/s, because every
  barrier waits for a descheduled thread.

No fixed threshold covers the second case, so a replica measures. Of every 512 large slices it runs 16 on workers and 16
inline, and the rest on workers only if their median was at least 10% faster. The slower mode thus gets 3% of the
slices. With that default, four workers ran 2.03 million/s (1.85-2.03) on the machine of the last two rows.

## Growth

One run of 220 million transfers on 10 million accounts, without FX, with one worker, a 3 GiB heap and a disk, on a busy
machine with ample page cache: 1.68 million/s over the first 22 million and 1.90 million/s over the last, with no trend
beyond the noise (1.67-2.23). The replica's files held 66 B per operation, the id index and checkpoints included.
