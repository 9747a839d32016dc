# The memory layout of the dependency graph

## Problem

A replica keeps a decision and about two entries and queues for every FX transfer until the other ledgers answer. The
aim was to queue and resolve 10,000 transfers in 1 ms on one core, and a cost per leg at 100,000 within twice that at
1,000.

The first layout used about 12 linked objects per transfer and a hash map by position. On 4-core virtual machines it
took 1.2 ms for 10,000 transfers on one pair of accounts and 11 ms spread over accounts, with a cost per leg 7 times
higher at 100,000. A replica with one worker ran 0.89 million transfers/s under G1, 0.75 million under ZGC and 1.1-1.85
million under the parallel collector, because reference stores between pooled objects pay write barriers. FX was about
40% of its time.

## First layout: records linked by id

| Change | Effect |
|---|---|
| Records link by id and are allocated in ring order from a bitmap. Bounds are inlined in the queue. Cursor and chain state exist only for queues with unsettled checks. Decisions are found through chained buckets, pack their participants, and share one buffer of reads. | 100,000 spread transfers: 530 to 400 ns per leg. On one pair: 160 to 90 ns. At 10,000 and in a whole replica, within the noise. These changes were measured together. |
| The accounts of decided entries are prefetched in groups of 128, before their queues are retired | `AccountTable.find` fell from 6.5% of all profile samples to 1.7% |
| The id buffer's tail lines are prefetched with the filter's | `IdBuffer.add` fell from 4.9% of samples to 2.0%, the prefetch included |
| A transfer that has already failed a local check enqueues no amount | Not measured alone; it keeps a rejected overdraft from unsettling a market maker's later debits |
| Margins are capped at 2^23 - 1 | A well-funded account's read takes 4 bytes instead of 8 or 9; not timed |
| Late balance reads are undone in the background, for the requested accounts only, over at most 8,192 records | They had been 11% of the busiest replica's node thread in a cluster; not measured again |

The profiles are single runs on a busy machine.

Flat `long[]` slabs were not built at this stage. By field count they would be about half the size of the present objects, which
matters only once a batch outgrows the cache, and they would turn every field access into offset arithmetic.

### Results

`bin/benchmark GraphBenchmark`, with half the default transfer count, on four pinned cores of an otherwise idle AMD EPYC
virtual machine with the parallel collector. Figures are ns per leg, the median of three runs, before and after.

| Transfers | Spread over accounts | One funded pair | One nearly empty pair |
|---|---|---|---|
| 1,000 | 95 to 78 | 59 to 70 | 82 to 96 |
| 10,000 | 126 to 98 | 68 to 68 | 99 to 102 |
| 100,000 | 433 to 194 | 113 to 81 | 226 to 105 |

The benchmark changed along the way, and both columns use its final form: an account has a queue only while it has
entries, and the graph is drained every 128 inputs, as in a replica. The first row of the attempts used the earlier
form, with permanent queues and a drain for each transfer.

That missed the aim. 10,000 transfers took 1.35 ms on one pair and 1.96 ms spread; single runs on another machine
reached 0.83 and 1.08 ms. The cost per leg at 100,000 was 1.1-1.2 times that at 1,000 on one pair, but 2.5 times when
spread.

## Second layout: sums and a log

### Roofline

A leg needs two comparisons and an addition when it is queued, and two additions when it is resolved. With bounds checks
and the lookup by position, that is about 100 instructions, or 10 ns. The linked records took 70 to 100 ns, with a flat
profile: a decision, two entries and up to two queues, about 400 B, were written for each transfer and read once.

### Design

Almost none of that order is ever used. A leg that has passed its check affects later checks only through the bounds.

- An account with undecided legs has a 32 B record: the sum of debits, the sum of credits, a count and its number. The
  balance stays in the table. Record 0 is all zeros, so evaluation does not branch on whether there is a record.
- An operation whose own checks all passed is 48 B in an append-only log, plus 16 B a leg. The relay's merged read decides
  it there. It gets a `Decision` only if a remote failure, a duplicate, a repair or a checkpoint asks for one, and its
  legs stay in the sums even then.
- An account gets a queue only for an unsettled check, a waiting balance read, or an amount above 2^40. The summed legs
  count as preceding all entries, so new legs are summed again as soon as nothing in the queue reads the balance.
- A chain must list every earlier leg. When one starts, a scan of the log turns that account's summed legs into entries.
  Operations that are 16,384 behind the newest are all converted, so that a stalled ledger's backlog is scanned once.

Two alternatives were rejected on paper. Converting every summed leg at the first read or unsettled check would happen in
every slice, because the workloads read busy accounts. A ring instead of a compacted log would grow without limit behind
one stalled operation.

### Attempts

These are single runs on a busy machine whose speed alternates between two levels, 1.6 times apart. Compared figures are
from the same level.

| Change | Effect |
|---|---|
| Sums and the log | 10,000 spread transfers: 1.9 to 1.2 ms. One funded pair: 1.0 to 0.9 ms. Nearly empty pair: 2.5 to 3.0 ms. |
| The benchmark loads a group's accounts first, as a replica does | 100,000 spread: 26-37 ms to 14-26 ms. This is account lookup, which the aim excludes. |
| Entries hold their interval and their decision's id; a leg is two adjacent longs | 10,000 spread: 0.78 to 0.69 ms. Nearly empty pair: no change. |
| Removing the prefetch of decided entries, because entries had become rare | Failed. On `tight-makers` they are not rare, and a replica fell from 1.14 to 0.88 million/s. Restored. |
| The passed legs of a transfer that has an unsettled check are summed too | With the restored prefetch, `tight-makers`: 0.97 million/s before the redesign, 1.46 after |
| The log is compacted early, while it is nearly empty | 10,000 spread: 0.77 to 0.67 ms. 100,000: 12.6 to 9.8 ms. |
| The sign bit selects the sum; the log stores first checks instead of limits; the benchmark keeps a balance and its tag adjacent | Together 4% |
| A decision remembers its index in the log | Nothing; removed |
| Larger inlining limits; no loop unrolling or predication | Nothing |

### Results

`bin/benchmark GraphBenchmark`, before and after alternately, in ms: the median and range. The benchmark now follows a
replica's path, in which a transfer whose checks pass gets the merged read; before, every transfer got separate reads. It
also checks the balances against serial execution.

Four runs each on a busy machine:

| Transfers | Spread over accounts | One funded pair | One nearly empty pair |
|---|---|---|---|
| 1,000 | 0.109 to 0.063 (0.059-0.117) | 0.093 to 0.054 (0.052-0.099) | 0.127 to 0.174 (0.153-0.301) |
| 10,000 | 1.29 to 0.67 (0.64-0.96) | 0.99 to 0.61 (0.51-0.76) | 1.55 to 1.86 (1.74-2.35) |
| 100,000 | 37.9 to 12.7 (10.9-17.4) | 10.6 to 5.5 (5.3-7.0) | 17.1 to 21.0 (20.1-22.4) |

Three runs each on an idle machine, which stayed at the slower level, without the early compaction and the 4% after it:

| Transfers | Spread over accounts | One funded pair | One nearly empty pair |
|---|---|---|---|
| 1,000 | 0.161 to 0.097 | 0.136 to 0.085 | 0.187 to 0.216 |
| 10,000 | 1.93 to 1.14 (1.05-1.59) | 1.46 to 0.90 (0.86-1.32) | 2.20 to 2.43 |
| 100,000 | 42.5 to 20.1 (16.1-23.2) | 14.8 to 9.4 | 21.8 to 25.9 |

The nearly empty pair got slower, and misses the aim. There every debit is unsettled, so each transfer has a decision and two
entries, and the cursor evaluates it again; the profile is flat. A whole replica on `tight-makers` ran 1.16-1.80
million transfers/s before and 1.12-2.09 after, in three alternating runs on a busy machine, so no change is shown.

Commits `bf93e40` and `22b9268` alternately, three runs each on eight pinned cores of an idle machine, with all of the changes
above. The ratio is taken within each run.

| Measure | Spread over accounts | One funded pair | One nearly empty pair |
|---|---|---|---|
| 10,000 transfers, ms | 1.84 (1.79-2.02) to 1.08 (1.05-1.11) | 1.39 (1.31-1.58) to 0.87 (0.83-0.88) | 2.02 (2.01-2.15) to 2.46 (2.44-2.49) |
| Cost of a leg at 100,000 over that at 1,000 | 1.99 (1.78-2.34) to 1.17 (0.96-1.26) | 1.07 (1.04-1.32) to 1.02 (0.99-1.05) | 1.12 (1.03-1.14) to 1.12 (1.05-1.49) |

## Third change: chains in one pass

### Roofline

The virtual machines have no performance counters, so the compiled code was single-stepped and its instructions counted.
A transfer on a funded pair takes 1,080 instructions, the benchmark's own
included, at 0.08 ns each. One millisecond thus allows about 1,200. A transfer on the nearly empty pair took about 2,300
after the first two attempts below, in batches of 128, and takes 1,590 after the third, with 1,024 transfers queued. About
200 of those are the benchmark's.

### Attempts

Figures are ns per transfer for batches of 10,000, on a busy machine. All variants of a row ran in one process, in class
loaders of their own, and alternated every ten batches. Rows are comparable only within themselves.

| Change | Nearly empty pair | Spread |
|---|---|---|
| A decision settles its own checks if they are at their cursors, and its entries in blocked queues are resolved at once. Before, each link of a chain cost a whole pass over all pools. | 382 to 297 | No change |
| The id allocator reserves a word of its bitmap at a time | 297 to 290 | 131 to 126 |
| Entries link by reference, in a circular list through a sentinel. Replicas and relays run the serial collector, whose barrier is four instructions; an id cost seven to follow. | 156 to 126 | No change |
| The log is one array; an operation with a decision writes half of its record; cheaper margins | 123 to 116 | Within the noise |
| A free list of entries instead of the bitmap | Nothing; removed | |
| Emptied records are collected without a branch and released in a second loop | Nothing; removed | 69 to 74 |
| Half as many buckets, and arrays held in locals; a ring of 1.125 times the ids in use | Nothing; removed | Nothing |

Rejected on paper: leaving unsettled legs in the log, whose order implies each account's queue, and making entries only when
something arrives out of order. It would take about 900 instructions in the benchmark. A replica publishes a chain for every
unsettled check and receives outcomes out of order, so it would make the entries anyway.

### Results

`bin/benchmark GraphBenchmark`, commits `37c7a68` and `1f9c33a` alternately, four runs each on eight pinned cores of an
idle AMD EPYC virtual machine. Figures are ms for 10,000 transfers, from the benchmark's second pass at that size.

| | Spread over accounts | One funded pair | One nearly empty pair |
|---|---|---|---|
| Before | 1.06, 1.02, 1.06, 1.09 | 0.82, 0.85, 0.86, 0.87 | 3.37, 2.48, 2.46, 2.54 |
| After | 1.50, 0.97, 1.01, 1.02 | 1.14, 0.78, 0.82, 0.82 | 1.55, 1.58, 1.58, 1.57 |
| After: cost of a leg at 100,000 over that at 1,000 | 1.0-1.6 | 0.7-1.1 | 0.7-1.1 |

**The nearly empty pair still misses 1 ms, and the spread case is at it.** Instructions bind, and their profile is flat: the
two entries take 500 to append, and 490 to settle and resolve with their decision; evaluation with the decision's creation
takes 380, and the lookups with the remote read 200.

The first pass, which runs the spread case before the compiler has seen an unsettled check, took 0.80 to 1.28 ms. The likely
cause of the difference is that the queue's paths are later inlined into the sums' methods, which are then too large to be inlined
themselves. A test with compiler directives was too noisy to tell.

## Fourth change: hashing on demand

Results mostly arrive in the log's order, yet every operation was hashed by position. A search now tries the last
operation found and its successor, and hashes the operations added since the last miss only if both fail. Out of order, it
costs two more comparisons; that case was not timed.

### Attempts

The variants ran in one process, as above, on a busy machine. Identical variants differed by up to 7% in one process, and
once by 10%, so the rows marked * give the median ratio of 8 or 12 processes and the others that of three.

| Change | Spread | Funded pair | Nearly empty pair |
|---|---|---|---|
| Hashing on demand* | -6% to -7% | -7% to -10% | Within the noise |
| An empty log is neither searched nor scanned* | -1% | -2% | -4% |
| An object for an account's sums, with a reference to its queue, instead of four longs | +7%; removed | +1% | -3% |
| On top of that, allocation by scanning the ring for a free record, without a bitmap | +4%; removed | +2% | +5% |
| A group's sums are prefetched with its accounts* | +2%; removed | +4% | +3% |
| A tag is allocated without a branch* | -2%; removed | +10% | +5% |
| Arrays held in locals while legs are decided and resolved; no pool lookup with one pool* | +1%; removed | -2% | +5% |
| The queue's paths are kept out of line by compiler directives* | -1%; removed | -1% | -1% |
| 40 B an operation, with the bucket links in an array of their own* | 0%; removed | 0% | +2% |
| A null cursor instead of the sentinel, no virtual call in the bounds, no pool lookup with one pool* | -2%; removed | -3% | 0% |

A variant that never sees an unsettled check is 7% faster when spread, all of it in queueing. The directives did not
recover that, so inlining of the queue's paths does not explain it.

### Results

`GraphBenchmark`, commits `fa13b7f` and `80415c1` alternately, four runs each on eight pinned cores of an idle AMD EPYC
virtual machine. Figures are ms for 10,000 transfers, from the second pass at that size.

| | Spread over accounts | One funded pair | One nearly empty pair |
|---|---|---|---|
| Before | 1.00, 1.02, 1.02, 1.02 | 0.83, 0.84, 0.82, 0.83 | 1.65, 1.59, 1.64, 1.56 |
| After | 0.97, 0.92, 0.99, 0.97 | 0.78, 0.71, 0.76, 0.78 | 1.58, 1.56, 1.65, 1.65 |
| After: cost of a leg at 100,000 over that at 1,000 | 1.4-1.5 | 1.0-1.2 | 1.1 |

In the same runs, `ReplicaBenchmark DIR 1 clearing 40 30000000 4000 8 adaptive_workers=off` gave 2.14, 2.04, 2.35 and 1.93
million transfers/s before, and 2.17, 2.18, 2.05 and 2.34 after, with equal state hashes: no change.

**The spread case is 3% under 1 ms, and the nearly empty pair still misses it.** No step of the latter was found to be
unnecessary: a chain needs both entries, evaluation reads the tail's bounds, and settling reads the cursor's.

## Wrong guesses

- Objects were expected to beat the flat records of sums, because they need no bounds checks. When spread they were
  slower, probably because of their 48 B and one more dependent load.
- The layout was expected to speed up every case. It helps only where the graph leaves the cache. In cache, the profile
  is flat, with no method above 8%, and an id costs an array load that a reference did not.
- FX was 40% of a worker's time, so a whole replica was expected to gain much. One worker went from 1.66-1.77 to
  1.70-1.79 million transfers/s, which is within the noise. Both sides already had the relay's merged reads, which leave
  one short record to apply for each FX transfer, and an idle machine's cache holds two slices' graph in either layout.
- A benchmark that told the replica "all ledgers passed" without waiting for its own reads gave different state hashes
  for different worker counts. It now answers what the replica publishes, and the hashes agree.
