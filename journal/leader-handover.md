# When the leader hands over

**Problem.** A leader that no gateway could reach kept leading, and nothing committed. One that ran for 20 ms of each 100 ms kept leading too, at a p99 of 90 ms, and 5% packet loss gave 365 ms.
A leader near its disk reserve refused a ledger that a follower would have admitted.

**Cause.** The leader compared the median of its own pings with its followers'. It sent them only when it had committed, so only while it ran and had clients. A median also hides the tenth of the messages that are retransmitted.

| Option | Result |
|---|---|
| Gateways report their latency, and the leader hands over above a limit | Not built. No limit suits both one rack and three regions, and under overload every leader exceeds it. |
| Every voter estimates how it would serve, and the leader compares | **Chosen.** It needs no limit, and names the successor. |
| Both ends measure each round trip, with pings sent when the position advances | In the simulator, the throttled leader still stayed. The followers' positions advance exactly while the leader runs. The intervals are now random, and timed by their own deadline. |
| The mean instead of the median | Not tried alone, because a busy but healthy leader has a higher mean. The mean counts only above 10 ms. |

Reachable gateways are a count, not a penalty on the latency. A penalty for a dead gateway would be the same on every voter, and hide their ratio.

**Oscillation.** A load that slows any leader moves the role once for each voter, and then at doubling intervals from a minute. Such a wait would keep a node with a real fault in the role if it were elected again.
A node therefore keeps comparing itself as a follower, and drops the wait if it is still worse.

**Slow nodes.** Each sequencer probes its own site, where distance explains nothing, and the other sequencers, against their shortest round trip. The first version discarded a node's samples with its link, and never named a throttled node in the simulator, whose links time out.
