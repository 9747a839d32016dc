# Worker threads in a replica

Accounts were first sharded over the workers. [Stages instead of shards](#stages-instead-of-shards) describes the current design,
and [node-thread](node-thread.md) has its later changes. [Partitions](account-partitions.md) are an option on top of it.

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

## First attempts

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

### Results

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

One worker met the aim, and four did not. Checks were decoded on one core, evaluated on a second and, for FX,
decided on a third, and the background threads for the history and the id index share the four cores. Parsing the
slice, creating decisions and publishing outcomes were serial.

## Flat plans and short rounds

### Roofline

An operation needs one cache miss for its id and about 1.2 for its accounts. At 150 ns a miss and ten in flight, that is
35 ns. About 600 instructions take 70 ns. The replica took 650 ns on a busy machine and 560 ns on an idle one.

The virtual cores are hardware threads whose siblings other tenants use: eight independent instructions took 0.5 to
0.8 ns. A cache line took 50 to 90 ns between two cores, or 240 ns between others. Waking a parked thread cost the waker
about 13 us.

### Attempts

Figures are ns per operation, from timers around each pass, in single runs on a busy machine. Rows marked * alternate
both variants from slice to slice in one process and compare medians or sums, which resolves 2%.

| Change | Effect |
|---|---|
| Plans in primitive arrays, one account lookup per check, [sums instead of queues](graph-layout.md), and results encoded by the workers | Measured together. One worker: 1.4-1.6 to 2.3-2.8 million/s. Four: 1.35 to 1.7-2.5. |
| Workers poll for 250 us instead of 30, and yield after 10 | Wakeups had been 9% of the node thread's samples. Not timed alone. |
| The caller wakes one worker, which wakes the others | The caller starts a pass after 5-13 us instead of 40. Its share is taken over more often, so the pass gains little. |
| Lines that another core used are fetched in bulk, by a fill or one load per line | Rounds of 4,000: parsing 40 to 21, decoding 78 to 56. Rounds of 1,024*: 3%. |
| The node thread fetches a plan's lines in bulk* | 3% |
| Accounts are loaded again before they are applied* | 7% |
| Outcomes of decided FX are stored in the history by a loop of their own | Decoding results: 27 to 19 |
| A shard is a range of the table's Fibonacci hash, instead of a random choice | Account lookup with four shards, inline: 105 to 58, the same as with one shard |
| 256 operations a plan instead of 1,024* | 4%. 128 is 8% slower than 256, and 512 is equal. |
| Checkpoints scan all shards at once, and load each segment sequentially first | Not timed alone |
| Inline plans of 64, 256 or 512 operations instead of 128* | Nothing; 512 is 2% slower |
| Prefetching only the record's own lines* | Nothing |
| Segments 70 times larger, to save the miss on the array's length | Within the noise |
| Unrolled planning and execution of two-leg transfers* | 3%. Not kept, because it repeats the logic. |
| The node thread's part of a round overlaps the next round's decoding* | 5%. Not kept, because it doubles the plans and lets the graph leave the node thread. |

A pipeline that decodes and claims ids on other threads was estimated from the timers and not built. It leaves 220 ns on
the node thread, which is no better than the passes.

### Results

`bin/benchmark ReplicaBenchmark DIRECTORY WORKERS clearing 40 30000000 4000 12 adaptive_workers=off`, on eight cores of an
idle machine, before and after alternately. Figures are millions of transfers/s: the median and range of three runs. The
state hash is the same in all. "After" also has changes to the id index's disk reads, and lacks the early compaction of the
graph's log.

| | One worker | Four workers | Ratio |
|---|---|---|---|
| Before | 1.78 (1.77-1.80) | 2.43 (1.88-2.81) | 1.4 |
| After | 2.10 (1.99-2.18) | 3.85 (3.47-3.97) | 1.8 |
| After, the last 6 million transfers | 2.31 (2.08-2.34) | 4.30 (3.76-4.55) | 1.9 |
| After, the median slice | 1.75 ms | 0.90 ms | 1.9 |

The same command on tmpfs and eight pinned cores of another idle machine, with the early compaction. All twelve runs have the
same state hash. One worker's ranges overlap, so these runs show no gain for it.

| Commit | One worker | Four workers | Ratio |
|---|---|---|---|
| `bf93e40` | 1.86 (1.79-2.03) | 2.41 (2.28-2.81) | 1.3 |
| `22b9268` | 2.13 (1.67-2.40) | 3.78 (3.77-4.43) | 1.8 |

On four cores of a busy machine, with `adaptive_workers` on, four workers went from 1.89 (1.21-2.21) to 2.46 (2.34-2.55).
There the workers share their cores with the history, the id index and the compiler.

**Four workers miss the ratio of 2.5.** In one run's best 2 million transfers they took 204 ns an operation:

| Part | Four workers, ns | Inline, ns |
|---|---|---|
| Parsing the slice, on the node thread | 15 | 14 |
| Decoding and the history | 52 | 105 |
| Ids, account lookup and proofs; applying and encoding results | 58; 28 | 209, with the next row |
| Logging the FX transfers, on the node thread | 18 | |
| Decoding the relay's results, on the node thread | 19 | 13 |
| Resolving their legs | 10 | 22 |

The columns are from different runs on a busy machine. A quarter of the time is serial, and the parallel parts run about 2.2 times as fast instead of 4, because they exchange about
150 B an operation between cores and visit each account twice. The ratio needs 145 ns, which is what the parallel parts take
alone.

### Wrong guesses

- Cache line transfers were blamed for passes that cost twice their inline time. Running the same passes on one thread cost
  as much. Half of it was the shard function: a random subset of consecutive numbers collides under the Fibonacci hash, so
  every lookup loaded four lines. That also slowed every inline slice on a machine with several cores.
- Long rounds were expected to be best. A barrier between polling threads costs about 1 us, and a short round finds its
  accounts still in the cache and the TLB when it applies them.

## A pipeline of rounds

### Problem

Timers on the node thread, in the best 2 million transfers of a run on a busy machine, gave 256 ns an operation with four
workers: parsing 20, decoding 55, ids and proofs 86, applying 30, logging the FX transfers 18, the relay's results 19,
resolving 14, and 14 for the rest. Each of a round's three passes waited for its slowest shard, and the market makers' accounts
give one shard up to 1.7 times the work of another.

### Design

A step runs four stages at once, on four consecutive rounds: decoding; ids and proofs; applying and encoding results; and
adding the remaining operations to the graph. A slice of 4,000 has 6 barriers instead of 12. Each worker has up to five tasks
in a step, and takes over the short tasks of a slower one.

The last stage runs beside tasks that change queues, so it defers its own changes to them until the next drain. A drain
needs the decision of every entry, and so waits for the end of the slice. The exceptions are a round with more than 1/16
unproven operations, whose undecided amounts would loosen later proofs; a round with an open or an update; and a replay.

Two smaller changes were measured with it. The parser branches on a varint's first byte, because each item's offset depends on the
previous length: 15-20 ns an operation became 8-11. The workers are woken before the slice is parsed; that was not timed alone.

Plans of 128 operations instead of 256 gave 4.58, 3.72 and 3.78 million/s against 4.64, 4.30 and 3.99.

### Results

`bin/benchmark ReplicaBenchmark DIRECTORY WORKERS WORKLOAD 40 30000000 4000 12 adaptive_workers=off`, on tmpfs and eight pinned
cores of an idle AMD EPYC virtual machine, the commits alternately. Figures are millions of transfers/s. All runs of a workload
have the same state hash. `1f9c33a` includes the [graph's third change](graph-layout.md), and was built with a guard in `CatchUp`
for a configuration without sequencers.

| Workload | Commit | One worker | Four workers | Ratio of medians |
|---|---|---|---|---|
| `clearing` | `37c7a68` | 1.68, 2.20, 2.31, 2.18 | 3.37, 4.09, 3.84, 4.04 | 1.8 |
| `clearing` | `1f9c33a` | 2.28, 2.05, 1.81, 2.22 | 4.79, 4.25, 4.64, 4.28 | 2.1 |
| `tight-makers` | `37c7a68` | 1.58, 1.70, 1.71, 1.45 | 2.16, 2.28, 2.59, 2.23 | 1.4 |
| `tight-makers` | `1f9c33a` | 1.68, 1.81, 1.70, 1.72 | 2.41, 2.33, 2.30, 2.32 | 1.4 |

**Four workers still miss the ratio of 2.5.** In the best of three runs with timers, one worker took 438 ns an operation and four
took 215, where the ratio needs 175:

| Part | ns |
|---|---|
| The steps. Their tasks take 458 ns of CPU time, against 347 inline, and keep the workers about 88% busy. | 129 |
| Resolving the legs of decided FX, on the workers | 8 |
| Serial: the relay's results 18, parsing 8, the last round's decisions and the drain 6, the rest 8 | 40 |
| The mean after warm-up, over the best 2 million transfers, to which the rows above belong | 13 |
| Compilation. The first transfers deoptimize the code that opened the accounts, and four threads then share the profile counters. | 25 |

After the first 2 million transfers, the three runs' ratios were 2.1 to 2.3.

Not built at this stage: applying the results that follow a slice in the inbox during its first step, in which the last stage and the
shards are idle. By the timers it would save about 16 ns.

## Results before the slice

### Problem

The node thread parsed a slice, ran its steps, and only then decoded the results that follow it. That made 40 ns of an
operation serial. The slice's checks also saw the previous slice's amounts as undecided, although their results had arrived.

### Design

A slice takes the results that follow it in the inbox. Those for earlier positions are applied first; any for the slice
itself take a second pass after it. With workers, the node thread decodes the results while a worker parses the slice.
The results touch no history in that phase, because the parser reserves records in it. The first step, which had only a round
to decode, then stores their outcomes and resolves their legs.

### Attempts

The variants alternated every six slices in one process on a busy machine. A figure is the change of a slice's time: the median
of a run's pairs, and the range over the runs. It is for four workers on `clearing` unless stated.

| Change | Effect | Runs |
|---|---|---|
| Results first, beside the parser | -7% to -10% | 3 |
| Results first, one worker | -2% to -5%; on `tight-makers` -13% to -14% | 2 each |
| No drain after a round with more than 1/16 unproven operations | `tight-makers`: -4% to -11%. The same without FX: -1% to +2%. | 4; 2 |
| An id task prefetches for a whole round instead of each plan | -2% to +1% | 5 |
| On top of that, two id tasks for each worker | -1% to -4% in all | 5 |
| On top of that, the task loads its plans' hashes and locations in bulk | -2% to -5% in all | 5 |
| Inline execution on a replica with four shards claims a plan's ids in one batch instead of four | -2% to +1% | 5 |
| The parser loads the slice in bulk first | -1%, from -5% to +1%. One worker: +0.5%, so only a worker does it. | 17; 3 |
| Each location is copied next to its id's hash | Nothing; removed | 6 |
| Decided legs are fetched in bulk, on both sides | -0.7%; removed | 11 |
| Legs are resolved in the second step instead of the first | Nothing; removed | 5 |
| A padded cursor for each worker's tasks, and one update of the remaining count for each worker | -0.5%; removed | 11 |
| Spinning for 100 us instead of 10 before yielding | -0.8%; removed | 8 |
| A shorter last round; a shorter first and last round; plans of 170 or 340 operations | Nothing; removed | 8; 8; 3 |
| Four other orders of a worker's tasks | 0% to +3%, though -3% to -5% on `tight-makers` without FX; removed | 3; 2 |
| Two account shards, or two plans of 128, for each worker (separate replicas in one process) | -3% to +1%; +1% to +3%; removed | 2 |
| A shard fetches all four plans' lines at once; a cheaper hash for the volumes; positions are read only for entries | Nothing; removed | 5; 5; 6 |
| No bulk acquisition of a plan's lines; no second load of the accounts | +3% to +5%; -2% to +2%. Both were restored. | 3; 6 |

### Results

`ReplicaBenchmark DIRECTORY WORKERS WORKLOAD 40 30000000 4000 12 adaptive_workers=off`, with the options of `bin/benchmark`, on
tmpfs and eight pinned cores of idle AMD EPYC virtual machines. The two commits of a series ran alternately on one machine.
Figures are millions of transfers/s. All runs of a workload have the same state hash. `7796655` precedes these changes,
`eca6cc9` has those of the first three rows, and `b774cb0` has all that were kept.

| Series | Commit | One worker | Four workers | Ratio of medians |
|---|---|---|---|---|
| 1, `clearing` | `7796655` | 2.22, 2.02, 2.14, 2.10 | 4.55, 4.35, 3.92, 4.01 | 2.0 |
| | `eca6cc9` | 2.39, 2.03, 2.22, 2.11 | 5.19, 5.16, 5.25, 4.93 | 2.4 |
| 2, `clearing` | `7796655` | 2.18, 2.17, 1.79, 1.95, 2.03, 2.08, 2.19 | 4.54, 4.42, 3.57, 4.60, 4.70, 4.37, 4.66 | 2.2 |
| | `b774cb0` | 1.92, 2.31, 1.80, 1.99, 2.29, 2.07, 2.20 | 4.29, 4.38, 4.65, 4.15, 5.07, 4.96, 4.59 | 2.2 |
| 3, `clearing` | `eca6cc9` | | 4.80, 4.89, 4.59, 4.86, 5.56, 4.70, 5.33, 4.79 | |
| | `b774cb0` | | 4.98, 4.76, 4.57, 4.90, 4.66, 5.19, 4.93, 5.56 | |
| 4, `tight-makers` | `7796655` | 1.79, 1.50, 1.47 | 2.35, 2.65, 1.97 | 1.6 |
| | `b774cb0` | 1.85, 1.78, 1.69 | 2.88, 2.71, 2.80 | 1.6 |

Series 1 shows a gain of 24% and series 2 none, so whole runs resolve less than the alternation in one process does. Series 3
checked whether the later commits had lost the gain, and shows no difference. Over all series, four workers went from a median of 4.42
(11 runs of `7796655`) to 4.76 (15 runs of `b774cb0`), and one worker did not change on `clearing`.

**Four workers still miss the ratio of 2.5.** In series 1 they reached about 2.5 after the first 2 million transfers. Compilation
costs either mode 0.1 to 0.3 s, which is a tenth of a run with four workers. It comes in three waves, when the first transfer, the
first queue and the first resolved entry each deoptimize the hot methods. Before the id tasks were split, a worker was idle
for about 170 us of a slice's 730:

| Phase | Idle time, us |
|---|---|
| Parsing and results, which occupy two workers | 39 |
| The first step, in which one shard has most of the legs to resolve | 23 |
| The ends of the other five steps, and the starts of all | 76 |
| The last round's decisions, the publication and the replica's other work | 34 |

On `tight-makers`, the drain that walks the market makers' queues and the publication of their chains are serial, and took
about 125 ns of an operation's 490.

Not built: scheduling tasks by their dependencies instead of in steps, which could remove at most the second and third rows; and
decoding the first round while the rest is parsed, which needs the history to reserve and write records concurrently.

### Wrong guesses

- The drain after a round with many unproven operations was expected to tighten later proofs. It made that round's decisions
  serial, and without it even the workload without FX was no slower.
- Contention on the pool's counters was suspected. A worker starts its first task 1 to 2 us after the caller; the time is lost at the end of a step.

## Where workers do not pay

- Slices below one round, hence the default `parallel_threshold` of 1,024.
- Machines whose cores are busy: at a load average of 80 on 32 cores, four workers ran 0.53 million/s, because every
  barrier waits for a descheduled thread.

No fixed threshold covers the second case, so a replica measures. Of every 512 large slices it runs 16 on workers and 16
inline, and the rest on workers only if their median was at least 10% faster. The slower mode thus gets 3% of the
slices.

## Growth

One run of 220 million transfers on 10 million accounts, without FX, with one worker, a 3 GiB heap and a disk, on a busy
machine with ample page cache: 1.68 million/s over the first 22 million and 1.90 million/s over the last, with no trend
beyond the noise (1.67-2.23). The replica's files held 66 B per operation, the id index and checkpoints included.

## Stages instead of shards

### Problem

On three eight-core machines, each with one node for 40 ledgers, a closed loop reached 620,000 transfers/s. The node thread was
100% busy, 2.5 cores were idle, and the workers took 10% of a core: most slices were below the threshold. Shards cannot help
there, and their proofs did not allow for id checks that complete later.

### Design

A replica has one account table, and one thread at a time runs its checks. Parsing, history records and id claims depend only
on the log, so two workers do them ahead of that thread, through a ring of 16 plans. The running thread prepares any plan that
no worker has taken. A node with several busy ledgers instead gives whole ledgers to its workers. `e8e8101` has the sharded
design with the same storage, and `bac26ee` the stages.

### One replica

`ReplicaBenchmark DIRECTORY WORKERS WORKLOAD 40 30000000 SLICE 10 adaptive_workers=off`, on tmpfs, in millions of transfers/s. Each
column is one eight-core AMD EPYC virtual machine, with the variants alternating. A workload's state hash is the same in all.

| Variant | `clearing`, 4,000 | `clearing`, 1,100 | `tight-makers`, 2,000 |
|---|---|---|---|
| Shards, 1 worker | 1.50, 1.52, 1.65 | 1.74, 1.98, 2.18 | 1.35, 1.50, 1.59 |
| Stages, 1 worker | 1.68, 1.75, 1.82 | 1.93, 2.03, 2.09 | 1.49, 1.51, 1.60 |
| Shards, 3 workers | 2.45, 2.82, 3.00 | 2.90, 3.27, 3.54 | 1.90, 2.14, 2.47 |
| Stages, 3 workers | 2.41, 2.61, 2.88 | 2.60, 2.68, 3.02 | 1.90, 2.03, 2.07 |
| Shards, 7 workers | 3.08, 3.08, 3.14 | 2.93, 3.17, 3.74 | 1.87, 1.93 |

**For one ledger on an idle machine, stages are 5% to 18% slower than shards.** With three workers a run took 28-40 CPU-seconds,
generation included, instead of 37-47. We chose stages for that, for the small cluster, and because they need no proofs.

Further variants, with 8 million transfers of `clearing`:

| Variant | 1 worker, 4,000 | 3 workers, 2,000 | 3 workers, 1,100 |
|---|---|---|---|
| `5cb66c7`: shards, with the earlier history and id index | 1.94, 2.13, 2.62 | 4.11, 4.44, 5.55 | 3.27, 3.48, 3.60 |
| Stages | 2.08, 2.23, 2.25 | 2.58, 2.70, 3.10 | 2.65, 3.01, 3.16 |
| One worker only claims, the other only decodes; removed | | 2.78, 2.82, 2.87 | 2.74, 2.87, 3.03 |
| That, with idle workers polling for 150 us instead of 25; removed | | | 2.99, 2.99, 3.05 |
| Branching varints for ledgers and principals; kept, since it replaced a copy | 1.99, 2.26, 2.37 | | |
| That, and an account's prefetch covers only its record; removed | 2.25, 2.26, 2.43 | 2.67, 2.72, 3.27 | |

None of the last four is outside the noise. The thread that reads accounts keeps about half of the work, which bounds this design
at roughly twice one worker's rate. A ledger that needs more would need shards again, behind the stages.

### Three machines

Closed loop, a window of 40,000, 1 million accounts, in thousands of transfers/s. The columns of a row alternated; the rows ran one
after another on the same machines, and later ones include other changes.

| Version | One ledger process | Two, with two workers each | Three |
|---|---|---|---|
| `f287b9e` with `workers=1`, alternating with the next row | 660, 483 | | |
| `f287b9e`: ledgers side by side | 798, 594, 658 | | |
| `791d049` | 672, 716 | | 932, 1,047 |
| Also waiting slices joined, and background threads under `SCHED_BATCH` | 919, 937 | 991, 1,059 | 1,058, 997 |

At `791d049` the node thread was 99% busy but used 59% of a core. We blamed the wait for the slowest worker; a wall-clock profile
gave that 4-5%. Up to 15% was in `pthread_cond_signal`, waking the history's writer or an id check. We take that to be the woken
thread preempting it, which `SCHED_BATCH` prevents. The two changes of the last row were not timed apart.

### The busiest ledger of a large cluster

At 3 million transfers/s the USD thread spent 15% of its samples waiting for claims. We had guessed that its slices were too small
for the workers, and joined waiting slices for that reason, but ticks of 4 ms made them large enough. The profile showed a one-word
filter of the running cold checks, which was cleared only when none ran, and so never under load. The map lookups behind it were
about 45% of claiming. It is now an array of counts; its gain was not timed alone.
