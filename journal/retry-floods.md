# Floods of retries, and the cost of age

This follows [ids-outside-the-graph](ids-outside-the-graph.md). All figures are single runs on one 32-core machine with 40 ledgers, 1 million accounts and tmpfs. *Aged* has the meaning given there.

## Problem

Beside three times as many retries, fresh transfers had stalls of 100 to 200 ms, and were refused for the first 4 s of a flood. With archived ordered ids, 80% were refused. An aged cluster reached 37% of a young one's closed-loop rate.

## Floods

| Cause | Change |
|---|---|
| A lookup waited 100 ms for one replica. The stalls were as long as a full collection. | Ask a second replica after 22 ms without any reply |
| Lookups that overflowed were sequenced, and then cost every copy a record read | Sequence them only while their ledgers have no backlog |
| Retries were shed only at a ledger's backlog, although the queue was in the gateway | Also shed them for 100 ms after a looked-up payment was late |
| A call had 2 to 5 lookups, and each pending one got a reply every 20 ms | Send every 0.15 ms for each ledger asked, and reply every 50 ms while only records are pending |
| After 100 ms a third replica repeated the reads of a saturated archive | Wait 1 s in a flood |
| An aged replica cached 4 segments, and reopening them took 11% of all CPU time | Cache up to four times as many small segments. Reopening then took about 1%, in a run with more deleted history. |

These were measured together, so only the last has a figure of its own. `RetryFloodTest` and `GatewayFenceTest` have a test for each of the first three, which fails on the earlier gateway.

| Fresh transfers' p99, in the order of `RetryBenchmark` | First flood | Recent retries | Old, at random | Old, in order |
|---|---|---|---|---|
| Young, 100,000/s beside 300,000 retries/s: before | 22% refused, over 4 s | 164 ms | 87 ms | 17 ms |
| After | 16% refused, over 2 s | 28 ms | 27 ms | 19 ms |
| Aged with MinIO, ordered ids, 30,000/s beside 90,000: before | 80% refused | 481 ms | 428 ms | 164 ms |
| After, with 15 s more for deletions | 6% refused | 65 ms | 99 ms | 83 ms |
| The final code, on ids with digests | 78 ms | 21 ms | 20 ms | 19 ms |

Shedding had a cost: of 90,000 archived retries a second at random, 3,900 were answered, where 55,000 had been with part of their records still local.
The first replica still read the record of every refused retry, and the admitted ones queued behind those reads. A lookup now tells the replica to skip the record. That change has a test, and **no measurement with archived records**.

What binds:

- In the first flood, compilation: C2 takes 21% of all CPU time, and the retries are sequenced until 256 of their results have shown the flood.
- For archived records at random, requests. Each retry needs one from each of two replicas, and MinIO shared the cores.

## Age

| Part of an aged transfer's 54 µs, against 22 µs on a young cluster | Share |
|---|---|
| Searches of cached runs, on four copies | 12% |
| Flushes and merges | 13% |
| Digests, derived twice and merged | 9% |
| Collections | 5%, and 9 to 14% of a node thread's time |
| Verifying and deleting segments | 2% |

CPU time binds, and no part dominates. The other costs rise too, because batches are smaller at a lower rate.

| Change | Gain |
|---|---|
| Merge ranges of up to 48 pages where the budget gave 4 | Flushes and merges take 5.1 µs instead of 6.7; 429,000/s became 457,000/s |
| A young generation of 170 MiB instead of 64 | None: 392,000/s. Not kept. |

That last run also had the `history-outcomes` threads, at 3.8 µs. By the code, they serve `FETCH_OUTCOMES` for a copy or a gateway whose outcomes are overdue. They were not among the busiest threads in the other runs, so they follow a lag and are no cost of age.

The final code reached 474,000/s, or 45% of a young cluster. At 200,000/s, verified runs had a p99 of 35 ms with a directory and 36 ms with MinIO; an unverified one on a quieter host had 22 ms.
Reaching 80% would need nearly all of the table's work to disappear. Prefetching the pages of a whole plan's searches is the next step, and was not built.

Past the filter, a fresh id costs 0.95 to 1.01 reads. While another process dropped the runs from the page cache every 5 ms, the index made 26,000 disk reads a second, on a shared virtual disk that does 51,000 at a depth of 64.

With ordered ids at 200,000/s, the rate was level and the p99 17 ms, but in those 80 s a node's resident memory rose from 357 to 514 MB, and its disk from 106 to 233 MB. In 200 s of a smaller cluster, the live heap varied
between 80 and 133 MB without a trend, and segments stayed at 32 to 46 MB. Only sealed partitions grew, to 48 MB. The workload's retries read them, so they count among the 256 files that a replica keeps. Neither run was long enough to show them being deleted.

## Passing the search for an archived ordered id

Later transfers still wait for that search. The id may be fresh, such as a derived id of an old payment, and its connection's order then matters.

| Option | Verdict |
|---|---|
| Let every later transfer pass, and refuse the id if it proves fresh | Breaks the order of a connection |
| Let only transfers of other accounts pass | Not built: in a flood, one of the pending searches nearly always names a market maker |
| Keep the keys of ordered ids locally | The disk would grow with age. A replica already fetches the partitions that it reads often. |

## Queries that hung

In one audit, 4 of 2,247 status lookups got no answer for 120 s. A call waited for every pending attempt until its deadline, even after other replicas had refused. It now returns the refusal once no quorum is
possible, or after 4 s without an acknowledgment. The test loses the query on an open link. What silenced the replica in the audit is still unknown.

## Wrong guesses

- A paused replica did not reproduce that hang, because its link closes. One case of the first test passed without the fix.
- Ordered ids that followed 12 million random ones of the same principal were retried at 454,000/s, which no archive supplies. Some random ids look like UUIDv7, so the ordered ones presumably counted as unordered and had digests. That run was meant to measure archived retries.
