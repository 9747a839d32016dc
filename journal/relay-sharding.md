# Relays that each serve their own ledgers

**Problem.** 24 cores held 600,000 transfers/s and 256 cores less than 1,500,000/s. One thread of each root relay handled
every transfer several times, the root sent 100 B for each, and a ledger behind a leaf answered about 6 ms later
([relay-topology.md](relay-topology.md)). `tight-makers` saturated at 924,000/s on the root's thread ([relay-cost.md](relay-cost.md)).

## Design

A message costs 50 to 95 us on the test machines. With N ledger nodes, G gateways and K relays in a zone, a relay handles about
2N/K + 2G messages a round, so more relays soon stop paying: for N = 40 and G = 6, the count is 92, 52, 39 and 32 for K = 1 to 4.

| Question | Options | Choice |
|---|---|---|
| Where is a multi-ledger transfer decided? | Every relay, from an all-to-all exchange; one relay for each position range; the root | The root. The other two spread a chain over several evaluators, and lose the single exchange. |
| How does a commit avoid the hop to the root? | Replicas publish to the root directly, which needs N messages a round there; the gateway joins the relays' merges | The gateway. It also joins merges from different zones. |
| How are commits shortened? | "Everything through position P passed, except these"; explicit ranges | Ranges. With the first, a lost exception would read as a commit. A range is true by itself. |
| How does a relay get the log? | Whole; filtered by the gateway | Filtered. Twelve whole copies at 3,500,000/s would be 1.5 GB/s. |
| Which ledgers does a relay serve? | A fixed list; those whose replicas attach | Those that attach. Substituting for a failed leaf and changing the layout are then one mechanism. |
| How does a read span relays? | Undo from the history; hold the feeds; a common target position ahead of the log | The target. Undo allows 8,192 records, a few milliseconds of USD, and holding would delay transfers. |
| Who feeds standbys? | Siblings; the ledger's relay, every 10 ms | The relay. Catch-up from a sibling had cost USD 30% of a core, and USD's thread is the limit. |

## Twelve machines

Virtual machines with eight cores each, and three more as generators; `clearing` on 3 million accounts. Each cell is one
unverified run of 8 s, as one generator saw it. Steal time moved between 0 and 200% of a core from run to run, so only large steps count.

| Build and layout | 600,000 or 800,000/s: p50, p99 | 1,500,000/s | Higher rates |
|---|---|---|---|
| `5cb66c7`; relay beside the sequencer, one ledger process a machine | 24, 218 ms | 13% refused | 1,470,000 of 2,200,000/s |
| This design, same layout | 20, 138 ms | 18% refused | 1,540,000 of 2,200,000/s |
| Four processes for the quiet ledgers, two gateways a zone | 17, 32 ms | 24% refused | 1,850,000 of 2,200,000/s |
| The same without I/O threads, and with ticks of 2.5 ms | 22, 37 ms | 7% refused | 1,770,000 of 2,200,000/s |
| The third row with touched heaps, and no copy to the relay; highest steal | 27, 66 ms | 12% refused | 1,630,000 of 2,000,000/s |
| **A relay on each ledger machine**, touched heaps | **16, 28 ms** | **22, 47 ms** | **All of 2,000,000/s: 28, 49 ms (FX 51)**; 2,170,000 of 2,600,000/s |

**The redesign gained nothing by itself here.** The root's thread was 40 to 50% busy before and after. Three other limits came first:

1. The node thread of a process with most of the ledgers was 90% busy on a machine that was mostly idle.
2. Heaps on shared machines were not touched at start. Young collections took 130 to 440 ms, on all replicas of a ledger together.
3. A machine's tunnel threads were 60 to 70% busy where it had both the sequencer and the relay.

The design's gain is the layout that it allows. A relay on the ledgers' machine receives their records once and slices them over
loopback. At 800,000/s the median from placement to outcome fell from 9.6 to 2.3 ms.

## The reference cluster

252 cores and four generators; 30 million accounts, or 3 million for `tight-makers`. A zone had ledger machines of 8, 6, 5 and 4 cores with
a relay each, 36 of one core, a sequencer of 5, two gateways of 6 and a standby of 8. Runs lasted 8 to 40 s. Only the first row's
results were compared with the published order, and none was replayed. `5cb66c7` did not run on these machines; its column is from others.

| Offered | p50, p99 (FX), worst generator | `5cb66c7` |
|---|---|---|
| 200,000/s, with a leaf and then a root paused for 9 s, and two relays on 128 MiB | 13.4, 25 (26) ms | 21, 37 to 41 ms without faults |
| 1,200,000/s, twice | 21, 37 (39) ms; 21, 40 (46) ms | |
| 1,500,000/s, as the first load after a start | 23, 56 (64) ms | 59 ms or more |
| 2,000,000/s, twice | 34, 102 (111) ms; 22, 62 (65) ms | 1.6% refused |
| 2,500,000/s, four times | 27, 73 (79) ms; 43, 434 ms; 28, 145 ms; 5% refused | |
| 3,000,000/s, three times | 2,670,000 to 2,770,000/s acknowledged | |
| `tight-makers`, 800,000 to 1,200,000/s | 18 to 22, 44 to 58 (60 to 70) ms | 29, 62 (76) ms at 800,000/s |
| `tight-makers`, 1,500,000/s, twice | 23, 70 (83) ms; 25, 85 (99) ms | Saturated at 924,000/s |

At 3,000,000/s USD's node thread was 69 to 96% busy, the roots' 44 to 59% and a gateway's 60 to 69%. On `tight-makers` at 1,500,000/s they
were 71 to 87%, 65 to 72% and 42%. An FX transfer of `tight-makers` waits for every ledger of one zone, and collections paused one-core ledger
machines for up to 190 ms. We take that for the cause of its tail, but did not isolate it.

**Ticks do not matter within a factor of two.** Five settings alternated every 2 s within one run: 50, 100 or 200 us a message, 0.5 to 2 ms
between results, and batches every 1 or 2 ms. The seconds' median p50 was 13.8 to 14.6 ms at 200,000/s, and 21.8 to 23.7 ms at 2,000,000/s.
The tick that grows with the replicas' response time was on in all five, and was not measured by itself.

**A collapse.** The first build held 1,600,000/s of `tight-makers` for 10 s, and then fell below 400,000/s. Once outcomes were late, three things fed the backlog:

| Cause | Evidence | Change |
|---|---|---|
| Each repair made a replica republish all its reads, to a root that had them | 1,400,000 links/s, against 1,100,000 in steady state | A relay says what it has evicted, and only that is republished |
| The root's collector copied and promoted the backlog | 2.5 s of pauses in 11 s | A young generation of 400 MiB in place of 128 |
| Operations over 262,144 positions old moved to a hash map | The backlog spanned 1,300,000 positions | The table covers the whole window |

The three were measured only together: 0.1 s of pauses in 11 s, and no collapse in two runs at 1,500,000/s. The rate of 1,600,000/s was not repeated.

**300 ledgers**, packed on 93 ledger machines with 13 relays a zone, acknowledged 1,780,000 of 2,000,000/s. One-core leaves that fell behind
never caught up: gateways stop sending copies to a slow node, and its sequencer then sent the whole log. Sequencers now filter too.
That change has run only in tests.

## The evaluator

The root no longer uses the replicas' graph. A chain is a singly linked queue with bounds at its head, so a link is never removed
from the middle. The slicer's thread creates the operations in position order, each with a mask of ranks for every participant.

`RelayBenchmark` replayed 2,000,000/s on a busy machine. These are the root's node thread in ns a transfer, in three alternating processes:

| Change | `clearing` | `tight-makers` |
|---|---|---|
| The new evaluator | 128, 115, 120 | 444, 397, 436 |
| Records are decoded in groups of 64, whose operations are then loaded in one loop | 114, 113, 92 | 295, 339, 376 |

An earlier prefetch had been slower because it decoded each record twice. On the reference cluster the root's thread took about
170 ns a transfer at 2,770,000/s of `clearing`, messages included, against 250 to 350 ns before on other machines. On `tight-makers` it took 460 ns.

**Wrong guess.** We expected young objects allocated in order to be as good as flat arrays. In steady state the first access to an operation
was still a third of the time, and under a backlog the collector pays for each object. Arrays of longs would halve the bytes and end the copying.
They were [built later](flat-evaluator.md).
