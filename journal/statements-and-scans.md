# Statements, scans and the published order

## Problem

Queries must be answered at one position by any replica, on histories of billions of records and ledgers of ten million
accounts, without adding work to a transfer.

## Statements

| Option | Verdict |
|---|---|
| Each record points to its accounts' previous records and stores their balances | About 28 more bytes a transfer and 6 more an account, on the hot path. The balance is not known when the record is written. Not built. |
| A sorted store keyed by account and position | Two more index inserts for every transfer. Not built. |
| Scan the history for each page | At the measured 27-71 ns a record, 27-71 s for each billion records. |
| A summary file for each segment, built in the background as segments fill | Building takes 0.1-0.35 s a segment, which at 2,000,000 transfers a second is up to a whole core. |
| The same, built by the first statement that needs it | **Chosen.** It costs nothing on replicas that serve no statements. The price is a slow first statement. |

A summary holds each account's net amount as well as its record offsets, so a time range skips earlier segments without
reading their records. Summaries took 4.0 MB for each 32 MiB segment of `clearing` traffic, and 7.1 MB for openings.

The first version scanned the newest, unsummarized segment for every page that reached it. That was the worst gap in
the first timing, because it made the most common statement, that of a quiet account, cost a whole scan: 39, 61 and
62 ms in three single requests. The scan now leaves a Bloom filter for each 256 KiB, and on the same data the median of
100 requests is 4.8 ms (these skip the sequencer's round trip, about 5 ms, which the former included).
Smaller segments would have had a similar effect, but
multiply the files that every statement opens.

## Accounts and totals at a position

Keeping old versions would cost memory and a write for every leg. A replica instead captures its current accounts
copy-on-write and undoes later operations from the history, so any replica answers for any position, and a cache is only
an optimization. Sorting one array of ten million 32-byte rows would take 320 MB and as much again for scratch space.
The snapshot is instead kept as varint-encoded sorted runs of 65,536 accounts, about 10 bytes an account, and each page
merges the runs.

## The published order

Asking each ledger for "the next N records" leaves unused remainders that must be cached or fetched again. Positions
are dense, so the gateway asks every ledger for the same range instead, and only an operation's first participant sends
it. Each record is then sent once, and the merge is an array indexed by position. A page costs a round trip to every
ledger, so log pages hold 100,000 records, not the 10,000 of other pages.

## Hedging

A fixed hedge delay cannot tell a paused replica from one that is sorting ten million accounts, and would run every long
query on all replicas. A replica therefore reports progress while it computes, but not while it waits for a position.

## Measurements

`bin/benchmark QueryBenchmark DIRECTORY/client.toml` on local clusters that `hexmoor bench` had filled: one gateway, no
standby, TLS, one 32-core AMD EPYC machine. The machine was heavily shared (load average 50-100), which puts a floor of
4-8 ms under any request. Each figure is one run, except where a range gives three.

| Query | 5,162 accounts, 30,254 operations in the log | 1.0M accounts, 8.5M operations | 10.0M accounts, 14.4M operations |
|---|---|---|---|
| Published order, records a second | (one page, cold) | 3.2M | 2.8M-6.3M |
| Lookup, median | 5.6 ms | 3.9 ms | 5.1-15.9 ms |
| Totals | 131 ms (cold) | 138 ms | 495-587 ms |
| First page of accounts | 135 ms (cold) | 553 ms | 1.5-3.1 s |
| The same at the median transfer's position | 50 ms | 1.1 s | 3.0-3.8 s |
| Later pages of 10,000 accounts, median | | 6.7 ms | 6.6-10.6 ms |
| First statement on a replica, all pages | 41 ms | 3.2 s (9 summaries) | 1.5-2.1 s (12 summaries) |
| That statement again | 13 ms | 5.1 ms | 4.8 ms |
| Page of 1,000 entries of the busiest account, median | 28 ms | 5.1 ms | |

With 300 ledgers on two nodes a zone, the published order streamed at 2.1M records a second.

## Open

- The first statement on a replica reads its whole history: about an hour for 500 GB at the rates above, in pages that
  return a cursor and no entries. Building summaries while a node is idle would hide most of that.
- A statement without a cursor opens every summary, 32 files for each GiB of history. A second level that merges
  summaries would remove this. It has not been measured beyond 12 summaries.
- A query for accounts at an old position runs its undo to the end even if the caller has timed out.
