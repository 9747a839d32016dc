# The cost of a transfer outside execution

**Problem.** A closed loop on 32 cores ran at 0.82 of `905586be`, at 25 us of CPU a transfer, with a fifth of the machine idle. Execution and ids took 11 us of that, and all else 14.

**Method.** Rates come from an otherwise idle 32-core AMD EPYC virtual machine, with the [same cluster](cost-of-the-invariants.md) on tmpfs. Its host withheld 0 to 12% of the CPU, and one build varied by
30% with that. Single changes were therefore measured as shares of a profile of all nodes, on a busy machine at 450,000 to 520,000 transfers/s, once before and once after. Closed loops were not verified.

## Result

The builds alternated, with 25 s of warm-up and 10 s measured. `ede9342d` also has the changes to execution and ids, and a second standby. **Twice the rate and half the CPU were not reached.**

| Build | Transfers/s | CPU for a transfer, us | CPU that the host withheld |
|---|---|---|---|
| `905586be` | 865,000; 1,003,000; 1,012,000 | 20.2; 19.3; 20.1 | 15; 6; 0% |
| `ede9342d` | 873,000; 884,000; 1,111,000 | 23.8; 24.8; 21.4 | 9; 5; 0% |
| `io_threads=1` on every node, in that and two earlier builds | 1,154,000; 1,140,000; 1,119,000 | 20.2; 19.2; 19.0 | 0; 2; 0% |

At 200,000/s, one run took 36.4 us with a p50 of 4.4 ms and a p99 of 10.6 ms, after 25 s. One run before these changes took 57.8 us, after only 12 s and under a profiler. The compilers had 3.9 and 10.4 us of those.

Serving links on the node thread is a trade-off. It saves about 6 us at 200,000/s, but nothing at saturation, where it occupies 75% of a root's thread instead of 48%.

## Why a fifth of the machine is idle

| Share of wall time at 1,119,000/s, with 26% of the machine idle | Running | Waiting for a core | Stopped by the collector |
|---|---|---|---|
| The node threads of ledger nodes and standbys | 56 to 61% | 19 to 26% | 2 to 3% |
| A root relay's, with an I/O thread | 39% | 21% | 1% |

The waits are the kernel's run delays in `/proc`. At 200,000/s they are 5%. So the busiest threads are occupied for over 80% of the time, and sleep for much of the rest while their workers finish.
Without workers, that thread ran for 86% of the time and the rate was the same. A window of 200,000 calls instead of 50,000 still left 15% idle.
We infer that the kernel wakes threads on busy cores although others are idle. That is not traced. In effect the rate is 21 to 25 cores divided by the CPU of a transfer, on whichever thread.

## Changes

| Cause | Change | Per mille of all CPU, before and after |
|---|---|---|
| Other zones' balance reads waited behind the replica's backlog. Each then encoded all unwritten blocks on the node thread, and another thread decoded them again. | A read runs after the first slice that reaches it, and scans the blocks in memory. `PlainLegs` skips the transfers of other accounts. | 45; 10 |
| Early syncs charged 128 bytes of heap for a byte of input, against each ledger's own part of the budget. Each sync journaled all undecided blocks. | They count operations and checks, against the node's budget. | 25; 13 |
| Relays, gateways and sequencers handed each message to an I/O thread, although they had two shared cores. | The node thread serves the links between nodes. | With `io_threads=0` at 200,000/s, those roles took 16.7 us instead of 22.7, and p50 was 4.7 ms instead of 5.8. |
| Summaries decoded every leg of every operation. | `PlainLegs` | 33; 29 |
| Every tick sent reads to the other zones' nodes. | Rounds of reads are up to 4 ms apart. | Not measured by itself |
| Sweeps | Every 50 ms instead of 20 | Not measured by itself |
| Marks were a tree, blocks were copied once more, busy accounts had a summary row for each leg, and the digest scan checked each record's ledger. | A list, `WritableBlock`, merged rows, and no check | 5, 3, up to 5 and 3 before; not measured after |

## Cold starts

A restart of a local cluster spent 55% of its CPU in the compilers of 18 JVMs. Local nodes now have about three times the optimizing compiler's thresholds, and less inlining. Other nodes keep the defaults,
because their scratch traffic is sized for those. Each row is one unverified run at 200,000/s with a million accounts, and the first had the busier host.

| Options | A new cluster gets `domestic`: p99 of each second, ms | All nodes are killed: full rate; p99 below 50 ms |
|---|---|---|
| Default | 737, 586, 930, 700, 25, 25 | 19 s; 20 s |
| Later and smaller compilations | 391, 52, 44, 35, 26, 13 | 12 s; 13 s, and one more second at 95 ms |

## Tried and dropped

| Option | Result |
|---|---|
| An index of the accounts of recent records, for reads | 50 to 30 per mille, all of it on the node thread, and no gain in rate. The ranges were long only because the reads waited in the inbox. |
| A time slice of 0.3 ms for node threads and workers | 753,000, 862,000 and 636,000/s against 805,000, 732,000 and 826,000, alternating within one run |
| `SCHED_IDLE` for the archive, the id index and the digests | 984,000/s against 869,000, as means of five alternating periods of 2 s in a run whose rate was still rising. Deferred work also favours it, and it could starve the backup. |
| Messages of 128 KiB instead of 512, to keep them out of the old generation | Kept, but ledger nodes still have a full collection of 100 to 250 ms about every 10 s. |

**Wrong guess.** Several slow runs were blamed on the host alone. The first load on a new virtual machine also touches its memory for the first time, and had 17 to 19% system time against 12%.

**Failure.** The longer sweep delayed the replicas' reports, because only a sweep computed their progress. `LostLedgerBacklogTest` found it.

## What remains

No function has over 3% of the CPU, and most storage work is done five times.

| Work | Per mille | What would remove it |
|---|---|---|
| The standbys, with their share of the rows below | 250 | One standby instead of two, which [misses](last-copy.md) the requirement for a lost ledger |
| Sockets and TLS | About 150 | Fewer batches, at the cost of latency |
| The compilers, 40 s after the start | 80 | Time |
| The archive | 80 | One hash for an object would save 7, but the names of released id files have the plain SHA-256. Summaries are built twice. |
| Writing and digesting the history | 50 | An FX record has all legs on each of its ledgers, and such records are 70% of the bytes. Only the ledger's own legs would also shrink slices and tails, but ids compare whole operations. |

## The last changes before release 3.0.0

Each cell is one closed loop on tmpfs, unverified, of 8 s after 23 to 25 s. The host withheld CPU time throughout, and that moved the rate more than any change did. So only rows with a similar share compare.

| Build and change | Transfers/s | CPU for a transfer, us | p99, ms | Withheld |
|---|---|---|---|---|
| `b36ebcdc` | 994,000 | 21.9 | 154 | 4% |
| The compiler's default thresholds and inlining | 713,000 | 26.0, of which the compilers 3.3 instead of 1.3 | 192 | 18% |
| Batches 5 ms apart | 821,000 | 24.0, of which the sequencers 1.5 instead of about 1.8 | 187 | 12% |
| Default inlining and an initial heap of 1,500 MiB on ledger nodes | 783,000 | 27.1, of which the compilers 3.9 | 137 | 11% |
| An I/O thread for the relays' links | 834,000 | 24.2 | 154 | 7% |
| All four, under a profiler | 964,000 | 21.9 | 90 | 7% |
| On another host: `905586be` | 930,000 | 19.0 | 138 | 13% |
| `47d0a598`: the larger initial heap, and a batch interval that follows the load | 890,000 | 22.8 | 100 | 11% |
| The same with an I/O thread for every node's links | 981,000 | 20.5 | 80 | 9% |

- **Full collections.** The log of collections showed that they were the heap's growth: the serial collector enlarges the old generation by 15% at a time, each time after a full collection, and on all replicas
  of a ledger together. A local node now starts with 15% of its share of the memory. The collector's share of a node thread's time fell from 2-4% to 1-2%. Its gain in rate by itself is not established.
- **The batch interval** grows from 2 to 5 ms between 16 and 40 MB/s. Its gain in rate by itself is not established either.
- **Links on the node thread are withdrawn**; `1cb075d1` has them, and `io_threads=0` is similar. They lost 4 to 10% of the rate in every comparison, because the node threads bind. They had saved about 6 us at 200,000/s.
- **The compiler's options stay.** An earlier pair of runs had suggested that the defaults gain 10%. Here they more than doubled the compilers' time in the measured seconds.

**Wrong guess.** We expected the full collections on separate machines too. Those nodes start with their whole heap, except one whose `heap_mebibytes` exceeded its share of the host. That one now starts with its share.

## What binds each missed aim

[Performance](../docs/performance.md) has the aims and the figures. The limits are estimates from small benchmarks of this hardware.

| Aim | Resource that binds | Distance from the hardware's limit |
|---|---|---|
| Twice the closed loop, and half the CPU at saturation | The machine's cores. They are 74 to 79% busy, and the ledger node threads run or wait for a core 73 to 85% of the time. | A transfer takes 18 to 22 us against an estimated floor of 2.5 us. With no idle time the rate would be at most 1.35 times as high. No function has over 3%. |
| Half the CPU at 200,000/s | The fixed cost of 500 batches a second on 18 processes: over 30 socket writes each, at 8 us, or 30 us with a wakeup; and the compilers, 20 s after the start | About 30 of 50 us are above the cost at saturation. The batches' writes and wakeups explain only a few of those by this count; the rest was not attributed. |
| One replica on one thread | [Cache misses](engine-hot-path.md#what-binds) on accounts and the id filter, and five further stages of similar size | About 400 ns against 150 ns for the misses alone; the aim allows 200. |
| One replica on eight threads, and so `domestic` on any number of machines | The ledger's node thread, which applies all legs; then the id index's one thread | That thread takes 300 ns, and the index took up to 350 ns in an earlier build; the aim allows 83. |
| The aims on many machines | The busiest ledger's node thread, and the CPU time that the hosts withheld | See [the runs](national-scale.md). |
| A billion accounts | Memory: five copies of 42 GB | The largest machine had 128 GiB. |
| One transfer an HTTP request | Not profiled | 168 us of the gateway's four cores for a request, against about 40 us for two small messages, one with a wakeup |
| A recent statement | [Decoding a block's records](large-ledgers.md#recent-statements) for each entry, on two replicas | 1.4 times the aim; no hardware limit is near. |
| Cold starts and restarts | The compilers of 18 JVMs on one machine | They took 55% of the CPU time of a restart. |
