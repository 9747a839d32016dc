# What may wait in a replica's graph

## Repeats

**Problem.** A repeat of an undecided transfer had a decision of its own, linked to the original's. With a ledger stalled, 125 retries
of 2,000 waiting payments reached the limit of 250,000 undecided operations, and their whole ledger stopped.

| Option | Verdict, by reasoning |
|---|---|
| Keep the decisions, but do not count them | Memory is then unbounded. |
| A list of positions for each original, to patch the records later | About 2 bytes a repeat, but still unbounded, and part of every checkpoint |
| Store a constant outcome and the original's position | Chosen. The record is final at once and equal on all replicas. |

The cost moves to readers: a page of the published order reads the original's block for each repeat.

## Credits behind a close

Every check behind an undecided close waits, but gateways refused only debits of a saturated account. The credits piled up until
the ledger counted as saturated. Such an account now refuses everything, and counts at most `max_unsettled_per_account` checks
toward its ledger's limit.

## Cold id checks

A transfer whose id needs a file waits for one more read, and its amounts enter the bounds. If its other checks passed, they are
published only with the id's result, in the short form. An outcome from elsewhere that proves a first use decides it early. A
conflict does not, because the record must name the original.

An update has no amount that bounds could cover. Pausing the input for it would let an archive outage stop the ledger. So any
undecided update is a barrier on its account, as a close already was, and the checks behind it get their limits only when it is
resolved. An opening never waits unless its account exists, and then it has no effect.

## Memory

**Problem.** At 200,000 transfers/s, ledger nodes with 128 MiB ran out of heap. Limits were counts, or at least 16 MiB for each
replica. Limits derived from the heap were not enough; each row is what the next heap dumps showed, on a loaded machine.

| Ledgers on the node | Unbudgeted memory | Remedy |
|---|---|---|
| 4 | The graphs' pools kept their peak sizes: 15 MB against a budget of 8 | Trim them every 100 ms. |
| 4 | Held history blocks, their encodings and the journal's frame: 17 MB | A quarter of the held blocks |
| 40 | Batches of 16 blocks for each replica, with their encodings: 17 MB. Write buffers: 6 MB. | Batches by memory; nothing kept after a write |
| 40 | Messages that wait for the node thread, 8 MB, or that an idle reader retained, 3 MB | Half the limit; local readers |
| 40 | Late outcomes of sparse ledgers: 9 MB | Four bytes each |
| 40 | Concurrent uploads of tails: 17 MB | Queues and buffers that the replicas share |
| 40 | Once ids had outgrown their filters, catch-up slices of up to 1 MiB became cold checks whole: about 28 MB against 8 | The replica names the size of a slice from the log; a relay's backfill comes in 32 KiB; the graph's estimate covers id checks |

We first guessed that one structure dominates. Until the last row, most of it was a small buffer times 40.

Before that row's remedies, two of three ledger nodes died in each run on three eight-core machines. Afterwards such a node holds
200,000/s for about 28 s, until random ids outgrow the filters. It then acknowledges 126,000 to 130,000/s, refuses the rest, and
spends half of its time collecting garbage.
