# The account table

## Problem

The busiest ledger has 10 million accounts. Each should take about 40 B and one cache miss, growth must not pause the
node thread for more than about 1 ms, and checkpoints and queries need snapshots while transfers run.

Figures are from one pinned core of a busy virtual machine (see [the id index](id-index.md)), with 10 million accounts
and uniform access, which is the worst case for the cache.

## Options

| Option | Bytes per account | Update | Longest growth pause |
|---|---|---|---|
| Agrona 2.6.0 `Long2LongHashMap` from number to an index into a preallocated record array; lookups grouped by 128 | 51 | 91-136 ns | 124-1,076 ms |
| **Extendible hashing, records inline**, consecutive numbers | 42 | 54-95 ns | 0.3 ms of CPU for 100 insertions |
| The same, random numbers | 42 | 92-260 ns | |
| The same, multiples of 1,000 | 42 | 127-250 ns | |

The pause decided it. Agrona's row is for consecutive numbers; with sparse numbers this table is no faster than that,
because probes at 77% load run past the prefetched lines. Staying near 40 B also means growing by only about 20% at a
time, so an insertion costs 250-950 ns with its share of the rebuilds.

## Details

- **Fibonacci placement with a fallback.** A mixed hash at this load probes 2.7 slots on average in theory; the
  Fibonacci hash of consecutive numbers rarely goes past the second. With prefetched records, an update took 17 ns for
  consecutive numbers and 70 ns for random ones. Some strides cluster badly, so a segment counts its displacement and
  switches hash above a mean of 2. Thresholds of 1 and 4 could not be told apart in the noise.
- **Staggered growth.** Segments fill at the same rate, so with equal sizes thousands would rebuild within one batch.
  The load after a rebuild is therefore pseudo-random, from 66% to 76%.
- **A separate loop for the loads.** `prefetchAll` computes all addresses first: 28-36 ns per account against 57-59 ns
  for a loop over `prefetch`. Prefetching four cache lines instead of two cut random numbers from about 125 to 85 ns
  and doubled the prefetch cost for consecutive ones, so the table chooses by its measured displacement.
- **Wrong guess: array headers.** Each segment's bounds check looked like a second miss, but segments 36 times larger
  prefetched no faster (33-34 ns against 34-36 ns).
- **Snapshots scan whole segments.** The cursor is then a hash prefix, which splits preserve, so growth needs no
  knowledge of snapshots. One segment takes 130 µs at the median and 250 µs at p99.
- **The state hash is linear in the balance**, so a write adds the difference times a per-account weight. It detects
  divergence and corruption; it is not a cryptographic commitment.
