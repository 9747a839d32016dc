# One tree of relays for each zone

Leaves have since become relays of their own; see [relay-sharding.md](relay-sharding.md).

**Problem.** On the test machines a small message costs 50 to 95 us of CPU. An earlier probe of one exchange among 40
one-core machines measured:

| Topology | Round, p50 / p99 | CPU for each ledger machine |
|---|---|---|
| Full mesh | 7.5 / 33 ms | 3.7 to 5.1 ms |
| Through one relay | 5.1 to 7.8 / 13 to 30 ms | 0.5 to 0.8 ms (3.7 to 7.7 ms on the relay) |

A mesh would spend a one-core machine on messages, and its cost grows with the ledger count. So each zone has a relay,
and a ledger node sends and receives one message a tick whatever the number of ledgers.

**The relay may forget anything.** The first design made it reliable: keep each outcome until no replica can name it,
and recover state from peers after a restart. We made the relay best effort instead and added one pull path: a replica or
gateway with an old undecided operation asks the participants directly (`OutcomeRepair`). That path is needed for
recovery anyway. A chain that names a position outside the relay's window gets a placeholder, which bounds treat as
undecided until the chain's own publisher reports the outcome.

**Zones share outcomes, not reads.** Sharing reads triples the relay's input. An outcome is 2 or 3 bytes and unblocks a
zone just as well. With a different ledger's replica down in each zone no zone has all reads, so a relay also asks a
sibling to publish once its own replica is 100 ms behind the fastest.

**Reads need no versions.** We planned an undo chain for each account, at 4 more bytes an account and a write for every
leg, with long walks on hot accounts. Reads pass through the relay anyway, so the relay stamps them with its current
position and they execute in the stream. Only a sibling in another zone can be ahead of that position; it subtracts the
few later transfers, read from its history.

**The tick** is in proportion to the messages of the previous tick, and an idle relay sends at once. The constants, the
merging of reads and the slicing thread came from the measurements in [cluster-latency.md](cluster-latency.md).

## Leaves

**Problem.** With 330 ledger nodes a zone, one relay needed a tick of 40 ms, and acknowledged at most 564,000/s on 1,000
machines. With 46 nodes it was the limit too. The tunnel's cost follows packets, not bytes: a root that passed 26,000
packets a second kept its two tunnel threads at 68% and 57% for 60 MB/s, and at 78% and 63% for 166 MB/s.

| Option | Verdict |
|---|---|
| Several equal relays, each with a share of the ledgers | Not built. Chains would cross relays, and each relay would need its own copy of the log from the sequencer. |
| Ledger nodes forward for their neighbours | Not built. One pause would silence 20 replicas, and the forwarder's core is already needed. |
| Leaves that slice and merge | Not built. The root's thread was not the limit, and the exchange logic would exist twice. |
| Leaves that only multiplex links (chosen) | The root's logic and the ledger nodes' protocol do not change, and the simulator runs it as it is. |

A fallback from a failed leaf to the root was written and removed: after a root's restart it answers before its leaves
do, and would have kept their nodes.

| Cluster | Without leaves | With leaves |
|---|---|---|
| 300 ledgers, 900 ledger nodes | 1,000 machines: 200,000/s at p50 67 ms and p99 182 ms; 564,000/s at most | The same nodes packed on 234 machines, 15 leaves a zone, 16 direct nodes: 1,000,000/s at p50 33 ms and p99 82 ms; tick 4.2 ms |
| Reference machines, 2,000,000/s offered | 1,240,000 and 1,350,000/s acknowledged; 15,500 to 20,600 packets/s out of a root | 3 leaves a zone, 6 direct nodes: all acknowledged; 7,600 to 12,800 packets/s |

The second row is one set of machines, but the run with leaves also touched its heaps at start, and steal time moved
between the roots. The first row compares different machines. A node behind a leaf answers about 6 ms later than a direct one.

**Wrong guess.** We expected leaves to pay only above 64 nodes, since they add two hops. That counted the tick and not
the queue that a burst of 46 packets builds on a root with steal time. Lengthening the tick instead (4.6, 7 and 10 ms,
alternating every 2 s in one run at 1,200,000/s) left the median at 26 ms and lowered a second's p99 from 76 to 62 and 49 ms,
but the cycle of 10 s may have coincided with periodic work on USD, so we do not count that gain.

**An idle root** was 25% busy at 1,000 machines, probably because each report made it visit every node. A tick that sends nothing
now waits 2 us for each node. Its effect was not measured by itself.
