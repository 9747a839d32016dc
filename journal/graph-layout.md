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

## Attempts

| Change | Effect |
|---|---|
| Records link by id and are allocated in ring order from a bitmap. Bounds are inlined in the queue. Cursor and chain state exist only for queues with unsettled checks. Decisions are found through chained buckets, pack their participants, and share one buffer of reads. | 100,000 spread transfers: 530 to 400 ns per leg. On one pair: 160 to 90 ns. At 10,000 and in a whole replica, within the noise. These changes were measured together. |
| The accounts of decided entries are prefetched in groups of 128, before their queues are retired | `AccountTable.find` fell from 6.5% of all profile samples to 1.7% |
| The id buffer's tail lines are prefetched with the filter's | `IdBuffer.add` fell from 4.9% of samples to 2.0%, the prefetch included |
| A transfer that has already failed a local check enqueues no amount | Not measured alone; it keeps a rejected overdraft from unsettling a market maker's later debits |
| Margins are capped at 2^23 - 1 | A well-funded account's read takes 4 bytes instead of 8 or 9; not timed |
| Late balance reads are undone in the background, for the requested accounts only, over at most 8,192 records | They had been 11% of the busiest replica's node thread in a cluster; not measured again |

The profiles are single runs on a busy machine.

Flat `long[]` slabs were not built. By field count they would be about half the size of the present objects, which
matters only once a batch outgrows the cache, and they would turn every field access into offset arithmetic.

## Results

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

**The aim is not met.** 10,000 transfers take 1.35 ms on one pair and 1.96 ms spread; single runs on another machine
reached 0.83 and 1.08 ms. The cost per leg at 100,000 is 1.1-1.2 times that at 1,000 on one pair, but 2.5 times when
spread.

## Wrong guesses

- The layout was expected to speed up every case. It helps only where the graph leaves the cache. In cache, the profile
  is flat, with no method above 8%, and an id costs an array load that a reference did not.
- FX was 40% of a worker's time, so a whole replica was expected to gain much. One worker went from 1.66-1.77 to
  1.70-1.79 million transfers/s, which is within the noise. Both sides already had the relay's merged reads, which leave
  one short record to apply for each FX transfer, and an idle machine's cache holds two slices' graph in either layout.
- A benchmark that told the replica "all ledgers passed" without waiting for its own reads gave different state hashes
  for different worker counts. It now answers what the replica publishes, and the hashes agree.
