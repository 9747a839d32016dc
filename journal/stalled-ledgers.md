# Containing a stalled ledger

**Problem.** When a ledger and its standby are both down, the transfers already sequenced on it wait, and their amounts
stay in the bounds of their accounts on other ledgers. Well-funded makers absorb that. A busy customer does not: its
balance is a random walk that keeps returning to zero, where the bounds cannot settle a debit. That debit waits too,
which lowers the lower bound and stalls the next one.

`bin/scenario stalled-ledger` pauses the four replicas of EUR, and adds 8,000 FX transfers on EUR and USD to those that
the load has in flight. The figures below are at 100,000 transfers a second on 10 million accounts, on a 32-core machine
that other work kept at a load average of 50 to 75.

| Rule for refusing an account's debits | Waiting on USD after 1 s | After 20 s | After 100 s | Rate of the transfers that avoid EUR |
|---|---|---|---|---|
| At 2,048 stalled checks (the first design) | 14,460 | 34,813 | not run | 95.9% at 20 s, and falling |
| Also at 16, while the lower bound is near the limit | 12,658 | 13,514 | 15,573 | 99.2% to 100.2% |

The first design met its requirement for the first 10 s, so a short test passed. But the waiting transfers grew by 1,500
a second, and faster over time. At 125,000 stalled checks a ledger refuses every debit, which USD would have reached
within about 80 s.

**The rule.** An account whose first unsettled check has not moved for a second, and which has 16 of them, refuses debits
while its lower bound is closer to its overdraft limit than to its upper bound. Credits still arrive and raise the lower
bound, and then debits resume. A debit that gets through on a stale report and stalls widens the bounds, which raises
the threshold, so the leak limits itself. The rule uses the existing list of saturated accounts, and changes no message.

| Rejected, by reasoning | Why |
|---|---|
| A cap of 16 alone | Stalled checks never leave, so the busiest accounts would refuse debits for the whole outage. The top 1,000 have about a quarter of the customers' debits. |
| Reporting each account's headroom, and comparing amounts at the gateway | It is exact only for one debit per report, and the busiest account has dozens. It still needs a margin. |
| A threshold of one stalled check | An account with one waiting debit would refuse small debits that its bounds settle. |

**Cost.** A debit that the bounds would have settled can be refused as `overloaded`: 0.6% of the transfers that avoid EUR
in the second run.

**Ten minutes.** With 30 million accounts, the waiting transfers on USD went from 12,270 to 19,884, the other transfers
kept 99.5% of their rate or more after the first second, and the log stayed at 160 MiB. Resident memory did not level
off: the sum over the 23 running nodes grew steadily from 18.3 to 26.2 GiB. The first check allowed 10% of growth in the last three minutes and passed this run, so it now allows 2%.

## What grew

We guessed id indexes and heap expansion. Allocation profiles, class histograms and a control without the fault
(`bin/scenario steady-load`) showed five causes:

| Cause | Evidence | Remedy |
|---|---|---|
| Id filters | 5 B per id on each replica, up to the budget | None at first; see [below](#a-fixed-footprint). |
| Each flush of the id index allocated its buffers in the old generation | 65 MB in 45 s on a node with 19 replicas | The index reuses them. |
| Balance reads that wait for a stalled account, each retaining its whole feed message | One node's live heap went from 166 to 582 MB, and fell when the ledger returned | A read keeps a copy of its own section. The cap on waiting reads bounds the rest. |
| History pages, freed and allocated again every second | 15 MB in 45 s on that node | Keep a few free pages. |
| The first scrub, ten minutes after the start | The control was level apart from its filters until then, and grew by 1.8 GiB after. Its 256 KiB read buffers are pretenured; this was not profiled. | Buffers below the pretenuring threshold |

| Version | Resident MiB at 60 s; 600 s | Filters among that | Growth of the rest in the last 3 minutes |
|---|---|---|---|
| Control, reused index buffers, 50,000/s on seven cores | 10,062; 12,611 (10,789 at 480 s) | 444; 1,208 | 16% |
| Stalled, the same | 12,501; 17,722 | Some nodes did not report | 10% |
| Also copied reads and partial repair rounds | 10,293; 13,756 | 396; 960 | 12.9% |
| Also 8,192 waiting reads instead of 200,000, two kept pages and 128 KiB buffers; 100,000/s on 32 idle cores | 12,956; 15,370 | 586; 1,745 | 1.7% |

The last three changes were measured only together. Memory other than filters still rose by 1.2 GiB in that run, at a
falling rate, while the waiting transfers went from 13,202 to 22,927.

**Repair rounds.** Twice a second every replica asked about all its waiting operations and republished them, which was
nearly half of a node's CPU time. Once the oldest has waited 5 s, a round now asks about the oldest 128, the recent ones
and an eleventh of the others. On seven cores at 50,000/s, p50 during the stall fell from 131 to 13 ms.

## A fixed footprint

That run's check left the filters out, and total memory was still rising. The runs below check the total. They have 30 million
accounts and 16 cores of a machine that ran other work, and each is one run.

| Version | Rate | Resident MiB at 60 s; 420 s; 600 s | Filters | Last 3 minutes: resident; live heap |
|---|---|---|---|---|
| Filters that grow to a small budget (1% of the heap), for 480 s | 100,000/s | 18,097 at 48 s; 18,581 at 480 s | 347 to 361 | 0.8% in the last 144 s; not measured |
| Filters allocated at opening (10%) | 200,000/s | 24,082; 25,687; 25,771 | 3,645 | 0.5%; 0.6% (3,996 to 4,022 MiB in one zone) |
| Also `MinHeapFreeRatio=15`; verified | 200,000/s | 22,129; 23,549; 23,730 | 3,645 | 0.9%; 0.6% (4,035 to 4,060 MiB) |

**Filters.** Ids never expire, so a filter either grows or loses precision. The default budget on this machine is about 20 GiB,
which takes hours to fill. Allocating it at once would burden every local cluster, and a smaller default would slow long
runs. A budget that the operator sets with `id_memory_percent` is therefore allocated at opening, and the scenario sets one.
With the default, filters still grow by 5 B an id up to their budget. A dedicated node's resident memory is constant either way.

**The rest was garbage.** Each checkpoint encodes the waiting transfers, 3.4 MB on USD, and copies them about six times. Those
arrays are pretenured, so the old generation gained 0.4 to 1 MB/s, and filled whatever was committed: 1.7 times the live
data. The lower ratio caps that, and took 2 GiB off the total. It costs a full collection of 80 to 180 ms every two to five minutes on
a node instead of about every seven. Reusing the checkpoint's buffer would remove the cause, and is not built.

**What still grows** is the waiting transfers, from 21,190 to 35,417 on USD at a falling rate, and the reads that wait behind
them. They explain the live heap's 25 MiB, as far as class histograms of three nodes show. A ledger refuses all debits at 125,000
stalled checks, and a replica holds at most about 8,192 waiting reads.

**The first stall recompiles the nodes.** At 200,000/s on those 16 cores, both long runs missed the rate requirement: the other
transfers kept 65% and 61% in the first 10 s, and 99.7% afterwards. We suspected the full repair rounds of the first 5 s. But a
second stall of the same cluster showed no dip, and compiler threads took three of the cores during a first one.
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, which compiles branches that were never taken, left a similar dip.
On 32 cores, `stalled-ledger --duration 20` at `fa13b7f` kept 98.9% in the first 10 s of a first stall, with a gap of 78 ms.

## The return, and memory with default settings

With default settings, memory grew by 5.4% in the last three minutes, and the other ledgers stopped for 5 s when EUR returned. We first suspected
admission, whose charges can last 4.5 s. But the gateways reported a backlog on every other ledger, which grew by one second each second.

| Cause | Evidence | Remedy |
|---|---|---|
| A repair round asked every participant, and each request woke a history thread, even with nothing to look up | Answering took 37% of a node thread that was hardly ever idle | Twelve rounds in thirteen ask only the participants that have sent no read. An empty lookup is skipped. |
| Gateways repeat a waiting balance read each second, and replicas kept every attempt | 173,000 requests on one node after 240 s, and 227,000 after 420 s. Each rescan visited them. | An account whose reads have waited a second takes no more. |
| A node that fell 0.6 s behind found all relays silent, and left its feed. They keep batches for 1.5 s, so all of its replicas had to turn to the log. | USD executed nothing for 4 s while it still reported. Reproduced in the simulator. | The subscription stays until another relay is stable. |
| Id filters grew toward a third of each heap | 339 of the 925 MiB that three minutes added | A local cluster allocates 5% at start. Other clusters reserve their heaps, so their resident memory is constant, and they keep the third. |

The runs below have 18 nodes and the generator on one machine, at 50,000/s. The first three remedies were measured only together.

| Build and machine | Stall; accounts | The others' rate in the first 10 s; in the 10 s from the return | Growth: resident; live heap |
|---|---|---|---|
| Before, eight cores, profiled | 120 s; 1 million | 44%; USD unavailable for 4 s | 2.3%; 3.0% |
| Before, with fixed filters | 600 s; 30 million | 99%; refusals for 6 s | 0.6%; 1.5% |
| After, eight cores, profiled | 120 s; 1 million | 102%; 95% | 1.1%; 1.5% |
| After, eight cores | 300 s; 3 million | 100%; 64%, with a gap of 254 ms | 0.8%; 2.1% |
| After, eight cores | 600 s; 30 million | 99%; 48%, with a gap of 482 ms | 0.2%; 0.9% |
| **`07dafd6e`, 32 cores with other work; every check met** | 600 s; 30 million | 99%; 100%, with a gap of 191 ms | 0.4%; 0.5% |

**The memory check passes because the filters are allocated at start.** With the earlier default, a third of the heap allocated as ids arrive, a stall of
600 s on 1 million accounts grew by 7.2%, and the live heap by 11.4%. A local cluster now outgrows its filters 6.6 times sooner with random ids.
Closed loops of 60 s on 32 cores, alternately, gave 799,000, 842,000 and 1,079,000/s before, and 827,000, 869,000 and 904,000/s after. Their p99 was 51, 99
and 52 ms before, and 112, 102 and 107 ms after. The smaller budget also means smaller id buffers and more flushes, which may be the cause; we did not confirm it.

**Eight cores still dip.** They had no idle time for 9 s after the return. Compiler threads took about 40%, because the return takes new branches in
all 18 JVMs. From the fourth second on, sealing and archiving the segments that the stall had held back took about 20%. A ledger node's thread then got
an eighth of a core. Lower priorities for those threads were not tried. `07dafd6e` also compiles less, and did not run on eight cores.

## A stopping gateway

A rolling restart refused 8.4% of 50,000 transfers a second, with a gap of 3.3 s. We suspected the admission of lagging
ledgers, but the logs showed two gateways taking exactly their drain timeout of 3 s. A stopping gateway refused
transfers but still took reads, so it was never idle, and its clients had no reason to leave. It now refuses both. At
200,000 a second on an idle machine, a rolling restart then refused 0.4%, with a gap of 234 ms.

## Replicas that return when every balance is low

One run of `bin/scenario low-balances` on a busy machine had a gap of 1.3 s and refused 343,545 transfers, which we
attributed to the return of three paused replicas. That did not reproduce. On seven cores at 60,000/s we got a gap of
1.8 s and 214,268 refusals, but all in the first 23 s after a cold start, and none at the return. The scenario had not
noticed that its reference rate was a sixth of the offered one.

Scenarios now warm up the JIT compilers with a closed loop, and check the rate before the fault. With that, and no
change to the nodes, a pause of 100 s had a gap of 31 ms and no refusal. On 32 idle cores at 200,000/s the gap was 40 ms.
