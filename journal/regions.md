# Three regions

**Problem.** At 30 ms between zones, release 905586be had a p50 of 87 ms and a p99 of 131 ms, and nothing planned or documented such a cluster.

**The floor.** A follower commits when it and the leader have synced, half a round trip after the append. So the leader's region has two zones' outcomes after one round trip, and
another region after one and a half. [Chunk stamps](chunk-stamps.md) had already removed the round trip for batch time. Simulated mean latency, one transfer each millisecond:

| Round trip, ms | 0 | 10 | 30 | 80 | 150 | 250 |
|---|---|---|---|---|---|---|
| Leader's region | 3 | 17 | 38 | 90 | 164 | 264 |
| Another | 3 | 19 | 50 | 127 | 233 | 384 |

The leader's region is 5 ms above the others' margin. With no traffic from other regions, no stamp confirms its time, and its own witnesses answer after that timeout. Taking the followers' messages as stamps
would save those 5 ms in the region that is fastest anyway, so it is not built. With the third region down, a non-leader region needs the leader's vote, and takes two round trips.

On one 32-core machine with `simulated_round_trip_millis`, 200,000 transfers/s from three generators, 1 million accounts and tmpfs, 15 s each, with results checked but no replay:

| Round trip, and the stamps' tolerance | p50 and p99 in the leader's region, ms | In the other two |
|---|---|---|
| 30 ms, half a round trip; two runs | 41-43 and 50-59 | 57-59 and 74-80 |
| 30 ms, three quarters, on a later build; one run | 40 and 46 | 56-57 and 70-71 |
| 10 ms, half; one run | 19 and 29 | 24-25 and 36 |

The aim of 55 ms at the median is missed by 2 ms. The wider tolerance was meant to avoid clock rounds, and its gain by itself is within the noise.

**Elections.** The timeout is now at least two measured round trips: the shortest of eight samples, so that a pause is no distance. That alone was not enough. Of two simultaneous candidates one withdraws,
but "simultaneous" was a quarter of the timeout, less than a round trip, so both withdrew or neither. Longest simulated latency when the leader's region fails, one run each:

| Round trip, ms | 30 | 80 | 150 | 250 |
|---|---|---|---|---|
| Crash: with the timeout; and the wider window | 163; 163 | 504; 504 | 1,239; 919 | 3,741 with refusals; 1,523 |
| Cut off: the same | 266; 266 | 1,934; 604 | 1,769; 1,769 | 3,940; 2,493 |

The other timeouts only choose whom to ask next, and caused no refusal up to 250 ms.

| Decision | Options | Choice |
|---|---|---|
| How a client finds its region | A zone in `client.toml`; a comparison of probes; the first of simultaneous handshakes | Handshakes. They need no setting and take three round trips, which magnifies the distance. Probes cannot tell: they go to the leader, so a remote gateway beside it is as fast as the local one. A gateway gets at most one handshake for each client of a failed one. |
| When a gateway omits remote relays | A measured round trip; a setting that `init` writes | The setting. The reason is the price of bytes between regions, which a round trip does not show. |
| Delaying links on one machine | `tc netem`; a proxy for each link; a timer in the receiver | The timer. It needs no privilege and no kernel module. It does not delay connects, and models no congestion window. |
