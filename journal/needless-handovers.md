# Healthy leaders handed over under load

**Found by** the run on 120 two-core machines, with 7 handovers in 5 minutes. A second run logged these four:

| When | Leader's round trip to a majority, ms | Successor's, as a follower |
|---|---|---|
| The first load, 10 s after the first election | 12.7 | 3.2 |
| The start of the closed loop | 32.1 | 7.7 |
| 1.2 s later, the successor | 49.6 | 7.1 |
| 0.7 s later, its successor | 33.2 | 13.8 |

**Cause.** The [limit](sequencing-latency.md#the-threshold-for-a-slow-leader) of 1.25 times a follower's round trip was measured on eight-core machines, where leading costs little. On two cores the leader's messages queue behind its own
batches. Each successor was as slow, and also cold.

| Option | Result |
|---|---|
| A fixed margin of 50 ms | Not built. A leader with a fifth of its CPU, or with packet loss, has an excess of only 20 to 40 ms. |
| Compare the shortest round trips | Not built. It misses both of those faults. |
| Excuse a leader whose machine is busy | Not built. Another process on that machine is a reason to hand over. |
| An allowance of 100 ns for each operation per second (the first version) | 20 ms at 200,000/s would keep a leader on a machine with half of its time stolen, which doubles the sequencing stage from 9 to 18 ms. A healthy, warm leader needed no allowance at that rate for two minutes. |
| An allowance by the square of the rate, and more for a rising rate and a cold leader | **Chosen** (`LoadAllowance`). A leader that is really slow lowers the rate, and so loses its allowance. Late timers show a throttled CPU at any rate. |

That closed loop's 543,000/s gets 41 ms, and up to 54 ms more at its start, against excesses of 15 to 41 ms. The constants are estimates from these few samples.

**Cost.** At 200,000/s, a leader that is slower by under 6 ms keeps its role, and by under 100 ms in its first 10 s.

**Tests.** `LoadedLeaderTest` and `LoadAllowanceTest`.
