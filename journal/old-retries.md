# Old retries, and cold checks during an outage of the archive

## Problem

Old retries ran at 7 to 20% of the rate of new transfers. Each cost a cold check on four replicas of 1.45 ledgers, a scan of
the id buffers on the node thread, and a decision in the graph.

A sequenced operation also cannot be withdrawn. In a simulated outage of ten minutes, two old retries on a busy, well-funded
account had these effects:

| Stalled | Unaffected |
|---|---|
| Balance reads of their accounts, totals and log pages; the decided position, and so the sealing of segments | Fresh transfers on the same accounts, at most 9 ms; reads of other accounts |
| The client's resends, of which 256 waited by the end | A restart after a power loss; the sequencers' log retention |

Accounts with tight funds are worse. A debit that the bounds cannot settle waits, and widens the bounds of its other accounts.

Cluster figures are single runs on three eight-core virtual machines, with 40 ledgers and 1 million accounts. Three sets of
machines were used; the last had up to 1.7 cores of steal time on one.

## Options

| Option | Verdict |
|---|---|
| Cancel a stalled operation through the log | Rejected: a replica may decide it before it sees the cancellation. |
| Refuse old ids once the archive is known to be down | The previous design. The retries that reveal the outage are already sequenced, and a range of unordered ids includes the fresh ones. |
| Check ids ahead of execution on each replica | Not built: it spares the graph, but not the six checks of each retry. |
| **Look the operation up on one replica before sequencing it** | Chosen. A duplicate needs no position, and a failed lookup can be refused. |
| Look up every unordered id, always | Rejected: a round trip for each fresh transfer, and two more reads past the filter. It was done only during an outage, where the gateways' threads went from 26% to 42% busy. It was [adopted later](retry-at-the-start-of-an-outage.md). |
| Release a retry's amounts when its 56-bit key matches | Rejected: after a year at the peak, one fresh id in 27,000 matches. |
| 64-bit digests of deleted records, for the retries that precede the detection of an outage | Built in `fd50e682`, measured below, and reverted: ids must be exact. A member that predicts its position finds two contents with one digest in 2^32 tries, and replicas would then disagree. |

## Results

`RetryBenchmark` with 6 million transfers, as a share of the new ones:

| Original | Before | Random ids, 1,047,000/s | Ordered ids, 946,000/s, with steal time |
|---|---|---|---|
| In the same batch | 68-96% | 81% | 78% |
| Recent | 62-80% | 75% | 65% |
| On local disk, in order | 13-20% | 104% | 39% |
| On local disk, at random | 7-12% | 80% | 31% |

MinIO was paused for 50 s under 200,000 transfers a second, with 256 MiB of local history and 10,000 further old retries:

| Ids | Result |
|---|---|
| Ordered | No fresh transfer or read failed, and totals answered. The sampled p99 was 27 to 60 ms during the outage, and reached 786 ms afterwards, while MinIO shared the load generator's four cores. |
| Random, without digests | The workload's own retries reached the archive before the outage was detected. Totals and over 1% of the reads timed out, and failed transfers grew to 0.5%. |
| Random, with digests; one machine, 20,000/s | Nothing stayed undecided, no read failed, and totals answered. The same run without digests had over 1,100 undecided operations on USD. |

Beside 200,000 old retries a second, a quiet member's p99 was 51 and 55 ms, against 61 before. Only the first second of the first run
was slow (101 ms; then 14 to 24). A second flood in the same processes started at 23 ms, so the warm-up now includes lookups.

## Random ids past the filter

With `heap_mebibytes=3000` and `id_memory_percent=1`, 200,000/s failed from the 33 millionth transfer on. Ledgers outgrow their filters one after
another, so the cost rises for minutes, and machines with steal time run out of CPU. That explains the earlier 200,000/s and 167,000/s. 43% of a ledger node's
samples were in `pread` of cached pages.

| Change | Result |
|---|---|
| None | 144,000-223,000/s, with refusals; the checks' threads had 52% of the node's samples |
| Mapped runs, one wake-up for a search and its match, batches 2 ms apart, a table without entry objects | 200,000/s for 43 million at p99 23 ms; 32% of the samples. The reads alone fell from 43% to 15%. |
| Threads shared among ledgers, because wake-ups were a fifth of the node thread | 200,000/s at p99 48 ms on the machines with steal time, where one replica fell behind. The node thread stayed 78% busy, so no gain is shown. |

A snapshot must still copy 10 B for each unordered id, because every replica needs that index locally.

## What went wrong

| Finding | Change |
|---|---|
| A replica at its limit of lookups looked unreachable, so the gateway sequenced them | The status `BUSY` |
| An FX transfer asked its ledgers in turn, on one replica each: p99 54 to 153 ms during an outage | All ledgers at once, and a second replica after 8 ms: 31 to 85 ms |
| A frame above the queue's limit was refused before any lookup, on every attempt. On real machines that refusal's fence starved one client for 40 s. | While the archive answers, a lookup that cannot wait is skipped. |
| On 1,000 machines, the resends after a leader's handover started lookups, and the same refusal made that a collapse of over 10 s | That change. Lookups also end after 512 consecutive new operations, and their interval grows with the nodes asked; neither was measured there. |
| A sibling's result was applied outside the duty cycle, and a later outcome replaced it | A repeat is finished at once. |

| Planted bug | Failing seeds of 200 | Scripted tests that fail |
|---|---|---|
| A lookup ignores the content | 33 | 1 |
| A sibling's repeat counts as fresh | 27 | 2 |
| A cached absence covers later partitions | 0 | 1 |
