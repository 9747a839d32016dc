# Why sequencing takes most of the latency

**Problem.** At 200,000/s the `sequencing` stage took 8.6 ms at p50, of 16.5 ms in all, while the leader's thread was 30% busy.

## What it consists of

The stage has four network hops: gateway to leader, leader to follower, and back through the leader or a relay. On nine four-core
machines at 200,000/s, separate probes ran beside the load:

| Part | p50, ms |
|---|---|
| A round trip between two sequencers' kernels, needed twice | 1.3, 1.9 and 2.3 |
| Write and fsync of 8 KB | 0.3 to 0.6 |
| Half a batch interval, by calculation | 0.5 |
| The stage as measured | 5.3 |

The sum is 3.4 to 5.7 ms, so the stage is at its floor on that network. It is longer where the leader's host is overcommitted: each wake-up
of a virtual core then waits for the host. With 92% of a core in steal time on the leader, the stage took 10.4 ms.

## Options

| Option | Result | Verdict |
|---|---|---|
| Idle-priority spinners keep every core awake, in alternating 10 s periods of two runs | p99 32 to 38 ms, against 21 to 26 without. We infer that the host throttles a machine that uses all of its cores. | No busy waiting |
| No I/O threads, which saves two handoffs a hop; one run each | p50 13.4 against 13.7 ms | Not adopted: TLS handshakes would delay heartbeats |
| Fewer packets, below | No measurable change | Kept, since they only remove packets |
| **A slow leader gives way sooner**, below | p50 18 to 25 ms under the slowest leader, 14 to 17 ms under another on the same machines | Kept |

### Fewer packets

Four variants alternated every 3 s within one run on twelve eight-core machines, and each includes the earlier ones. The cells are the
range of the periods' p50 in ms, on one of two generators.

| Variant | 200,000/s, four periods | 1,900,000/s, five periods |
|---|---|---|
| Before | 15.2 to 16.2 | 27.0 to 31.4 |
| Read rounds share the packets of batches and of their acknowledgements | 14.4 to 16.8 | 29.3 to 31.5 |
| Delayed TCP acknowledgements: 500 for 1,000 one-way messages on loopback, in place of 1,000 | 14.3 to 16.8 | 28.5 to 38.4 |
| The batch interval grows a third as fast (removed) | 15.5 to 17.8 | 28.8 to 31.6 |

**Wrong guess.** A count of the leader's packets suggested that its tunnel was near saturation. It was 57% busy, and the delay came from the host.

### The threshold for a slow leader

The leader was paused every 12 s to force an election, on two sets of sequencers. The ratio is the leader's shorter round trip
divided by the followers' round trip to each other.

| Leader | Periods | Ratio | Clients' p50, ms | p99, ms |
|---|---|---|---|---|
| Not the slowest machine | 7 | 0.5 to 1.1 | 13 to 17 | 23 to 29 |
| Steal time of 62 to 72% | 2 | 1.4 and 1.8 | 15 to 18 | 23 to 46 |
| Steal time of 120% | 1 | 2.3 | 18 to 25 | 36 to 93 |

The old limit, twice the followers' round trip plus 2 ms, caught none of the three. It had been chosen without these pings, on the guess
that leading by itself slows a machine much. The limit is now 1.25 times plus 1 ms, which lies above every healthy period and below the
two slowest.
