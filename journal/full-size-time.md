# Where the time goes on 120 machines

## The questions

One 32-core machine cannot answer these, because its loopback has neither the cost nor the delay of a network.

1. Where do the 50 ms go at 200,000 transfers/s on 120 two-core machines, as `init` plans them?
2. Which numbers of relays, gateways and ledger nodes give the lowest latency and the highest rate there?
3. Which messages and timers remain between that layout and twice the limit?

## Method

120 two-core virtual machines with 8 GiB, two eight-core generators, 40 ledgers, 30 million accounts, `clearing`, default settings, TLS, real fsyncs and no archive. Traffic passes through a tunnel that
uses the machines' cores. A script read each host's `/proc`, its sockets' counters and its node's metrics at both ends of the measured time. No machine was replaced.

**The hosts are contended, and each allocation differs.** In the first, a third of the machines lost 25 to 59% of their CPU time under load. UDP round trips between 42 idle pairs of them had a p50 of 1.6 to 6.1 ms (median 3.1),
and a p99 of 2.6 to 23.5 ms (median 13). Later allocations had a round trip of 2 ms. So compare builds only in the [alternating runs](#old-and-new-on-the-same-machines).

**The limit** is ten one-way hops and one fsync: client, gateway, leader, follower, leader, follower, relay, replica, relay, gateway, client. That is 11 ms at a round trip of 2 ms, and 16 ms at 3 ms.
The rate's limit is USD's thread with a whole core: it ran for 75% of the time at 1,250,000/s, which gives 1,670,000/s.

## Before: `00e4098e`

One unverified run of 30 s at 200,000/s, two minutes after the first load: **p50 64 ms and p99 144 ms** (FX 82 and 171), against a limit of 16 ms. The closed loop reached 495,000/s.

Each cell is p50 and p99 in ms, interpolated in coarse buckets, on the node at that rank by its p99.

| Phase | Limit | Median node | 90th percentile | Last |
|---|---|---|---|---|
| Gateway, until its chunk | 0 | 0.1, 1.7 | 0.2, 6.1 | 0.2, 9.9 |
| Sequencing | 7 | 20, 50 | 25, 85 | 29, 94 |
| Outcome | 6 | 33, 103 | 33, 116 | 34, 128 |
| ... of which a relay's feed | 0 | 0.8, 23 | 1.5, 23 | 1.6, 27 |
| ... execution | 3 | 14, 86 | 19, 94 | 32, 191 |
| Reply | 0 | 2.5, 6.3 | 2.4, 14 | 1.7, 16 |

| Machines | Count | User % | Kernel % | Disk wait % | Withheld % | Idle % | Packets sent/s |
|---|---|---|---|---|---|---|---|
| Root and USD | 3 | 29 | 43 | 0 | 15 | **13** | 8,600 |
| Leaf | 3 | 16 | 37 | 0 | 22 | 25 | 10,600 |
| Sequencer, alone | 3 | 14 | 33 | 4 | 25 | 25 | 5,200 |
| Gateway | 30 | 8 | 19 | 0 | 15 | 58 | 1,600 |
| Other ledger nodes | 60 | 6 | 13 | 0 | 15 | 66 | 1,200 |
| Standby, alone | 19 | 7 | 13 | 0 | 6 | 74 | 1,200 |

**The last were last for more work, and that work was packets.** The JVMs used 23 of 240 cores. A root's thread ran for 34% of the time and waited for a core for 53%. The cluster sent 202,000 packets a second,
one for each transfer. The idle machines waited for those eleven. It also started 46 shadows and handed the leadership over seven times, without a fault.

## The changes

Single unverified runs at 200,000/s, each with all earlier changes. The rows are on different allocations, whose noise exceeds most steps; the linked entries have each change's own counts.

| Added | Machines and accounts | p50 and p99, ms | Packets/s | Closed loop |
|---|---|---|---|---|
| Nothing | 120, 30 million | 64, 144 | 202,000 | 495,000/s |
| [A smaller layout](host-layout.md#links), without I/O threads | 56, 3 million | 37, 100 | 116,000 | 1,085,000/s |
| `init`'s first new plan, the [batch interval](batch-interval.md), [no needless shadows](needless-shadows.md) or [handovers](needless-handovers.md) | 72, 3 million | 36, 78 | | 1,255,000/s |
| [Relay rounds](relay-rounds.md), [corrected stamps](chunk-stamps.md#clocks-that-are-not-synchronized), [retries](retries-outside-the-graph.md) | 120, 30 million | 42, 93 | 94,000 | 1,061,000/s |
| Nine gateways and twelve relays; four runs | 71, 3 million | 27 to 36, 78 to 108 | | 997,000 to 1,262,000/s |
| [Votes by participant](slowest-participant.md), [clients that leave slow gateways](gateway-selection.md), [one thread](threads-on-two-cores.md), [bounded repair](repair-feedback.md) | 120, 30 million | 17, 40 | 141,000 | 1,163,000/s |

**Wrong guess.** We expected fewer packets alone to reach the goal. The fourth row has the fewest and is no faster, because its leader was on a slow machine and sequencing alone took 18 ms.
The last row has more packets, since its faster commits gave shorter batches. What it added mostly routes around slow machines, but its hosts were also quieter: 9% withheld against 14%.

## After: `50bab243`

The last row: **p50 17 ms and p99 40 ms** (FX 19 and 43), against a limit of 11 ms. Balance reads took 21 and 61 ms.

| Phase | Limit | Median node | 90th percentile | Last |
|---|---|---|---|---|
| Gateway, until its chunk | 0 | 0.1, 1.9 | 0.2, 2.0 | 0.1, 2.0 |
| Sequencing | 5 | 6.8, 20 | 7.7, 25 | 8.0, 28 |
| Outcome | 4 | 6.2, 20 | 6.6, 22 | 6.6, 25 |
| ... of which a relay's feed | 0 | 0.1, 1.2 | 0.1, 3.3 | 0.3, 5.0 |
| ... execution | 2 | 2.7, 17 | 7.8, 29 | 3.3, 93 |
| Reply | 0 | 0.8, 2.9 | 0.8, 4.3 | 0.8, 4.6 |

| Machines | Count | User % | Kernel % | Disk wait % | Withheld % | Idle % | Packets sent/s |
|---|---|---|---|---|---|---|---|
| Root | 3 | 15 | 34 | 0 | 8 | 43 | 5,700 |
| Leaf | 9 | 10 | 27 | 0 | 12 | 51 | 5,500 |
| Sequencer | 5 | 11 | 29 | 5 | 7 | 49 | 4,000; the leader 7,300 |
| Gateway | 9 | 11 | 29 | 0 | 9 | 51 | 3,500 |
| USD | 3 | 10 | 11 | 0 | 2 | 78 | 1,000 |
| Other ledger nodes | 24 | 8 | 12 | 0 | 9 | 70 | 1,000 |
| Standby | 18 | 7 | 9 | 0 | 9 | 75 | 700 |
| Spare | 49 | 1 | 2 | 0 | 2 | 95 | 300 |

**Now the machines mostly wait for the network, and the last are slower machines.** The last gateway lost 25% of its CPU time, and the clients had left another altogether. The JVMs use 16 cores.

## Old and new on the same machines

The final code, `0936f0f3`, alternated with `22598a6b` on one later allocation. Each run had a new cluster, in its own build's plan. [Performance](../docs/performance.md#120-small-machines) has the figures:
a p50 of 23 to 27 ms against 50 to 59, and a p99 of 60 to 67 ms against 130 to 338. **The aim of 25 and 50 ms is missed on those hosts,** and the p50 is about 2.3 times its limit.

What binds is the slow machines that nothing routes around. In the second and third runs the three roots lost 31 to 37% of their CPU time on average, and every USD result passes a root.
The leader is at 7,200 packets a second and 59% busy. In the first run the gateways' phases add up to 17.5 ms, which leaves about 6 ms between them and the generators, against a round trip of 2.
A slow leader hands over, but a slow root stays, although 49 spares are idle; moving that role is the next step. In the first 25 s of each run nothing was refused, but single seconds had a p99 of up to 377 ms.

No shadow ran at the sampled times. The first two runs kept their first leader, and the third had one more election, whose log was not kept.
The closed loops refused 0.9%, 3.9% and nothing, mostly for USD's backlog. Why a closed loop overflows a gateway's queue, after the [resends' charge](resends-filled-the-admission-window.md) was fixed, is not known.

## At its limits

One run each, at `50bab243` or `51e4850d`, except the restart, at `2f38fd5d`, and the slow copy, at `0936f0f3`. Only the faults' results were compared with the log.

| Load or fault | Result |
|---|---|
| A new cluster gets 200,000/s | None refused. The seconds' p99 were 70, 36, 29, 31 and 40 ms, and later at most 63. |
| Every node is killed at 200,000/s, and started 2 s later | Refusals ended 19 s after the start. No shadow started. |
| A USD replica is killed for 15 s | None failed; at most 63 ms |
| The leader's zone is killed for 20 s | None failed. One second had a p99 of 307 ms, and the others 59 to 121 ms until 12 s after its return. |
| 600,000/s | 22 and 46 ms (FX 24 and 51). In the warm-up, 12 were refused for waiting checks. |
| 600,000/s, and one USD replica runs for 20 of each 100 ms | None refused. The seconds' p99 were 72 to 164 ms, against 76 to 127 just before. |
| 3,000,000/s offered | 1,917,000/s acknowledged and the rest refused, with no timeout. Most FX was refused, so that is not the same mix. |
| `tight-makers` at 200,000/s, on 3 million new accounts | 24 and 77 ms (FX 38 and 96); it fell to about 50 ms in the last seconds |
| Closed loop | 1,253,000/s. With half the window 1,162,000; with a reroute at 500 ms in place of 150, 1,113,000. |

**What binds the closed loop** is USD's thread, which runs for 75% of the time and waits for a core for 20%: the tunnel, the id index and the compiler share its two cores. A root on a slow machine then falls
behind and skips, its zone repairs from the others, and outcomes reach the replicas later. That makes 100,000 to 190,000 checks a second wait in chains, against 300 at 200,000/s, on the threads that are already full.
Some seconds have a p99 near 1 s and refusals, although the loop is closed. Next would be to keep those checks out of the graph, and to move USD's slices off the root.

Not run here: retry floods, 15,000 event readers, and 1,000 machines, which would say little until 120 hold their aim.
