# Throughput and latency on real machines

**Problem.** The aim was 2,000,000 transfers/s of `clearing` at p99 <= 50 ms. The first run on real machines held
200,000/s at p99 40 ms, and shed load at 1,000,000/s.

**Set-up.** Virtual machines (AMD EPYC, 4 GiB a core) whose traffic passes through a user-space tunnel, with an idle
round trip of about 3 ms. The *small cluster* has 49 machines, with 12 ledger nodes a zone; the *reference cluster* has
120 ledger machines. Each figure below is one run of 10 to 15 s. Hosts were shared: steal time on a sequencer or relay
ranged from 0 to 130% of a core, and two machines of one size differed twofold. Only the large steps are beyond that
noise, and no step was timed alternately, because the effects exist only on these machines.

## Roofline at 2,000,000/s

| Stage | Work | Limit on these machines | Share needed |
|---|---|---|---|
| Gateway | 0.75 us a transfer on its node thread | 6 gateways | 25% |
| Leader | 37 B a transfer, three copies: 222 MB/s | about 450 MB/s out of a machine; one stream 50 to 210 MB/s | 50%; 35 to 150% |
| Sequencer disk | 74 MB/s | 290 MB/s or more into recycled segments | 25% |
| Relay thread | 0.3 us a transfer | one thread | 60% |
| Relay output | 70 B a transfer to the zone and a third of that to standbys: 200 MB/s | about 450 MB/s | 45% |
| USD replica | 840,000 operations/s; 1.0 to 1.3 us inline, 0.7 us of node thread with three workers | one node thread | 60 to 110% |
| USD history | 55 MB/s into new blocks | 100 to 160 MB/s | 35 to 55% |

No stage is at its limit, but a transfer crosses nine hops, and a tail of 50 ms leaves each little queueing.

## Steps, on the small cluster at 1,000,000/s

| Change | Evidence | Its own effect |
|---|---|---|
| Start | | p50 39 ms, p99 193 ms, 0.5% refused |
| Merge passing reads on the relay instead of forwarding each to every participant; varints without branches | Publications were 62% of the relay's thread, at 0.75 us a transfer | Publications 28%; the thread went from 71-86% to 56-69% busy |
| ZGC on sequencers and gateways (same run) | G1 paused the leader for 60 to 90 ms every 2 s, copying its log cache | No pause above 1 ms; p50 30 ms with the row above |
| Reads stay on the fed replica; repair only when the oldest operation is stuck; tick from 50 to 100 us a message; half the I/O threads | Late reads were 11% of USD's thread and caused 200 ms collections; waking I/O threads was 20% of the relay's | No refusals; p50 35 ms, p99 63 to 85 ms |
| Compact graph ([graph-layout.md](graph-layout.md)); Serial collector with pretenuring | USD took 1.5 us an operation; all three replicas paused 130 to 200 ms together, promoting filter pages | 1.0 us; p50 29 to 32 ms, p99 57 to 142 ms |
| **Reno instead of the system's BBR on our sockets** | Nothing was busy, yet the sockets' round trips were 4 to 30 ms | **p50 20 ms, p99 37 ms** |

At 2,000,000/s offered the small cluster then acknowledged 1,780,000 to 1,830,000/s at p50 57 to 60 ms and refused the
rest. Slicing was 39% of the relay's thread, so it moved to a background thread: the busiest relay went from 90% to 69%
and p50 to 34 ms, but throughput stayed at 1,770,000/s. Two standby machines could not keep up, and their catch-up took
30% of a core from USD's first replica.

## On the reference cluster

| Offered | p50 | p99 | Note |
|---|---|---|---|
| 500,000/s | 19-21 ms | 37-42 ms | |
| 800,000/s | 22-25 ms | 43-65 ms | by load generator; one had a slow path |
| 1,000,000/s | 23-30 ms | 48-87 ms | |
| 1,500,000/s | 33-42 ms | 90 ms at best | 1.5 to 5% refused |

At 1,500,000/s no node thread but one slow USD machine's was above 60%. Sequencing took about 10 ms (the oldest unplaced
chunk was 5 ms old on average), and no fsync exceeded 15 ms. The round trip from a relay to its replicas was 5 to 14 ms,
because each tick's 700 KB queues in the tunnel. The limit that binds is therefore queueing in the network, summed over
the hops, and not CPU or the single sequencer group. For that reason we did not build separate replication of chunks.

| Tried at 1,500,000/s | Result |
|---|---|
| Touching the heap at start, and a tick of 60 us a message | Collections fell from up to 374 ms to 16 ms; p50 and p99 did not change. Not adopted, since it slows a restart. |
| Replacing the slow USD machine | The new one was as slow. |
| Moving the leader off a host with 89% steal | p50 from 40 to 34 ms. |

## On 1,000 machines

We expected a relay's tick of 33 ms for 330 nodes to dominate latency, and shortened it to 16 ms beforehand, without a
rehearsal. That was wrong. Each relay then sent 27,000 to 31,000 packets a second, the tunnel took 2.5 cores, and
replicas kept changing relays, which we attribute to missed heartbeats. A cold start at 1,000,000/s collapsed, and even
100,000/s had a p50 of 287 ms. With a tick of 40 ms (17,500 packets a second) the cluster acknowledged 564,000/s, so the
shortening was removed. That led to the [relay tree](relay-topology.md#leaves).

## Timing each stage

The conclusion above, that queueing in the network binds, was inferred from idle threads, and was mostly wrong. Temporary
histograms on the gateway (arrival to placement, placement to outcome), the relay (batch to publication) and the node
loop showed a gateway p99 of 27 ms where the clients saw 50. Rows are single runs of 20 to 70 s.

| Finding | Evidence | Change | Its own effect |
|---|---|---|---|
| The client's sockets still used BBR | `ss -ti` on a generator | Reno there too | Not isolated: the next run was at another rate |
| The generator's heap grew into untouched pages | Its send lag reached 65 ms, from the seventh second on | A working heap of fixed size, touched at start | 1,300,000/s on the small cluster: p99 61 to 35 ms, lag 4 ms |
| The leader's host was overcommitted | Steal of 120 to 200% of a core, against 28% on the next leader | Moved by hand here; `RoundTripMonitor` now does it | Arrival to placement 17 to 7.4 ms at p50, 32 to 15 ms at p99 |
| Collections copied into untouched pages | 60 to 290 ms on replicas, 100 ms on relays | `AlwaysPreTouch` on dedicated machines | At most 32 ms in the next run. The earlier verdict of "no change" was hidden by the rows above. |
| Pings to all ledger nodes left in one burst | With 990 nodes, placement had a p99 of 35 ms | Ten links to a phase | 17 ms |
| The root's packet rate | [relay-topology.md](relay-topology.md) | Leaves | 1,350,000/s to the 2,000,000/s offered |
| USD's node thread, at 73 to 90% | [graph-layout.md](graph-layout.md), [worker-threads.md](worker-threads.md) | Pending sums, flat plans | 49 to 57% at 2,000,000/s, on other machines |

Ticks were compared inside one run, by changing them every 2 s on all nodes, so that steal time hit each setting alike.
On the small cluster at 1,300,000/s, a relay tick of 1.2, 2.5 or 4 ms, gateway and result ticks of 3 ms, and a batch
interval of 2.5 ms all gave a gateway p50 of 30 to 34 ms and a p99 of 52 to 56 ms. Fewer packets and a longer wait cancel,
so the defaults stayed.

For the slow leader we considered trying each sequencer in turn, which costs a gap even when all are equal, and reading steal
time, which misses a slow network. Comparing the leader's round trips with the followers' needs neither. In the runs
that set its threshold we measured placement times, not the pings themselves.

**It has not yet fired on real machines, and it missed one slow leader.** With steal of 108%, that leader carried 820,000/s
for 17 s and stayed. Followers' round trips are 3 to 7 ms under load, so the threshold is about 12 ms; we have no pings from
that run. Only the simulator shows a transfer.

## At 2,000,000/s, with one stream

| Machines | Acknowledged | Latency | What bound it |
|---|---|---|---|
| 269 cores, 20 s, unverified; zone 2 was catching up | All | p50 31 ms, p99 88 ms; 49 ms at the gateways in a typical 2 s | Leader output 234 MB/s; placement p99 23 ms |
| 256 cores, 12 s, leader with 62% steal | 1,760,000/s | p50 47 ms | One follower's stream fell behind |
| The same machines, leader with 16% steal, 60 s, verified | 1,870,000/s | p50 36 ms; 46 to 96 ms at p99 in the seconds without refusals | Shedding; we did not record which stage asked for it |

USD's node thread was 43 to 65% busy in the last run, the roots' 58 to 63% and the leader's 32%. The leader sent 227 MB/s
with its tunnel threads at 70% and 58%. Every follower and root needs one stream of 75 MB/s, and in four runs a follower that had
fallen behind received only 31 to 66 MB/s, in full-size packets. So the likely limit is one stream between two of these machines.

**A follower feeding the leader's relay** (`leader_busy_bytes_per_second`) cut the leader's output from 196 to 117 MB/s and
gained nothing: 1,700,000/s against 1,760,000/s, with another leader and a follower that was still catching up. With one
slow follower, the other fed all three relays, and the cluster acknowledged 1,380,000/s at p50 266 ms. It was removed again.

## Where 2,000,000/s stands

With [chunk replication](chunk-replication.md) and the workers' pipeline, at `31bba16`, the reference cluster acknowledged all of
2,000,000/s for 60 s at p99 55 ms (FX 64). The leader sent 3 MB/s. What remains was observed in shorter runs on those machines:

| Limit | Evidence |
|---|---|
| USD's node thread | 57 to 62% busy at 1,700,000/s and 60 to 95% at 2,000,000/s on two of three machines, with the peaks during id merges. Every refusal that we attributed named USD. |
| The root's stream to USD | One root sent only 69 to 79 MB/s in a plain TCP test, against 95 to 203 for the others. Its USD replica lost the feed, and then never caught up from its siblings: one request at a time gave it 1.1 to 1.7 million positions a second. Replacing that root ended the refusals. |
| Steal time on gateways | At 1,700,000/s, generators on gateways with 58 and 100% steal saw p99 57 ms, and the others 38 ms. No other zone can hide a slow gateway. Without I/O threads those two gave 47 ms in the next run, but steal had moved too. |
| A burst every 2 s | A second's p99 alternated, as in 36, 50, 35, 54 ms. In one 100 ms of every 2 s, a ledger node with 13 links sent 600 extra packets, about four for each machine of the cluster. We infer the tunnel's own keepalives. The clusters of 46 machines showed no such pattern. |

We first suspected the links' pings, the relays' collections and the generator's progress line for that period.

On a third set of machines, with four leaves a zone and 44 to 62% steal on two sequencers, 1,500,000/s had a p99 of 53 ms at
`be88a92`. We did not separate the machines from the commit or the leaves.

`tight-makers` saturated at 924,000/s, and we recorded no node's load in that run. At 350,000/s on two-core machines, a root's thread
took about 0.8 us of CPU a transfer with a flat profile, which would fill it near 1,200,000/s.

Generators stalled for 60 to 280 ms in most runs at 2,000,000/s. Their collections started at 938 MB of a touched heap of 1 GiB. With a soft
limit of 768 MiB, the largest send lag on the next clusters was 15 ms.

## Wrong guesses

- The relay was estimated at 80 ns a transfer and measured at 750. On these machines a cache miss costs over 100 ns, a
  thread wake-up about 25 us, and the first touch of memory 4 ms a megabyte.
- Object pools were meant to avoid the collector. Relinking pooled objects paid G1's barrier and halved the replica.
- Pretenuring fixed one pause and caused another: 4 MiB catch-up replies became old garbage. They now reuse a buffer.
- More machines were expected to be faster. Twelve ledger nodes a zone gave a shorter tick and a lower p99 than forty.

## What we would try next

A replica that catches up should fetch from several siblings at once. An FX record goes whole to each participant, which is 45 of the relay's 70 bytes a transfer. Sending only the local legs
and a digest would halve that, but the id check could then no longer compare stored records. Two relays a zone, each
with half the ledgers, would halve each burst at the cost of one more hop for FX.
