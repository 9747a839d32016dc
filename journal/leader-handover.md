# When the leader hands over

**Problem.** A leader that no gateway could reach kept leading, and nothing committed. One that ran for 20 ms of each 100 ms kept leading too, at a p99 of 90 ms, and 5% packet loss gave 365 ms.
A leader near its disk reserve refused a ledger that a follower would have admitted.

**Cause.** The leader compared the median of its own pings with its followers'. It sent them only when it had committed, so only while it ran and had clients. A median also hides the tenth of the messages that are retransmitted.

| Option | Result |
|---|---|
| Gateways report their latency, and the leader hands over above a limit | Not built. No limit suits both one rack and three regions, and under overload every leader exceeds it. |
| Every voter estimates how it would serve, and the leader compares | **Chosen.** It needs no limit, and names the successor. |
| Both ends measure each round trip, with pings sent when the position advances | In the simulator, the throttled leader still stayed. The followers' positions advance exactly while the leader runs. The intervals are now random, and timed by their own deadline. |
| Add the mean round trip to the gateways, above 10 ms | A throttled gateway made that mean noisy on every voter, and moved the leader in one simulated schedule. Only what exceeds twice the other voter's mean now counts. |
| The mean instead of the median | Not tried alone, because a busy but healthy leader has a higher mean. The mean counts only above 10 ms. |

Reachable gateways are a count, not a penalty on the latency. A penalty for a dead gateway would be the same on every voter, and hide their ratio.

**Oscillation.** A load that slows any leader moves the role once for each voter, and then at doubling intervals from a minute. Such a wait would keep a node with a real fault in the role if it were elected again.
A node therefore keeps comparing itself as a follower, and drops the wait if it is still worse.

**Slow nodes.** Each sequencer probes its own site, where distance explains nothing, and the other sequencers, against their shortest round trip. The first version discarded a node's samples with its link, and never named a throttled node in the simulator, whose links time out.

## On real processes

One machine, shared with other work at a load average of 20 to 90 on 32 cores, with only the first JIT tier. `bench` sent 2,000/s and `bin/audit` recorded 500/s more; it found no violation, and nothing was refused.
The figures are the p99 of each second from the fault on, in ms. Other work alone caused seconds of 50 to 110 ms.

| Fault of the leader | Sequencers | Last formula for the gateways | p99 |
|---|---|---|---|
| No gateway reaches it | 3 | No | 6, 1638, 84, 11, 10 |
| | 5 | No | 9, 1868, 25, 29, 31 |
| | 3 | Yes | 29, 1581, 47, 30, 19 |
| It runs for 20 ms of each 100 ms | 3 | No | 146, 10, 10, 10, 10 |
| | 5 | No | 202, 20, 15, 52, 33 |
| | 3 | Yes | 199, 164, 25, 25, 92 |
| 5% packet loss | 3 | No | 297, 212, 10, 9, 9 |
| | 5 | No | 227, 155, 28, 27, 27 |
| | 3 | Yes | 438, 211, 233, 397, 19 |
| | 3 | Yes | 134, 42, 36, 30, 87 |

Each fault caused one handover. Packet loss took 4 s once, because a second of probes can contain few retransmissions.
A throttled or lossy follower or relay, and 2 s reads on a ledger node, caused no handover and no clear change. With a throttled ledger node, 13 of 38 seconds had a p99 of 53 to 142 ms, which this machine cannot tell from its own noise.
