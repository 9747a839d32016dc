# Dependent FX transfers are slow after restarts with delayed roots and a lost ledger

**Found by** a model's independent audit on real processes, at 395ce6f6. It saw no wrong answer or loss.

**How it showed.** JPY was lost with 10,000 waiting transfers, and the one-way delay between the roots was 300 ms. Every healthy replica
restarted. Then a replica of each ledger, a root and a sequencer were down for 12 s. In 4 of 11 rounds, the other ledgers fell from 2,500 transfers/s to
30–300. That happened in 0 of 8 rounds without the delay, and in 0 of 4 at d98f370.

**First guess.** The roots' votes of 026b9d2a. That was wrong; the cause is at the end.

**Test.** `DelayedRootsTest.dependentTransfersMeetTheDeadlineWithDelayedRoots` missed a deadline of 3 s, which its control without the delay meets.
300 transfers wait for JPY. The roots restart, then the replicas. A replica of each ledger stays down, and a root crashes as the others start.
Of the 6,464 submissions of the next 4 s, 36 miss the deadline. The test therefore shows long latencies under that trigger, but not the fall in throughput.

| JPY is lost | The roots restart first | Maximum latency with the delay | Without it |
|---|---|---|---|
| Yes | Yes | 5,806 ms | 344 ms |
| Yes | No | 1,404 ms | 188 ms |
| No | Yes | 413 ms | 167 ms |
| No | No | 411 ms | 170 ms |

**Other variants.**

| Variant | Maximum latency after the last fault |
|---|---|
| 48 combinations of the faults and `relay_window_positions`, at 200 two-ledger transfers/s | 906 ms |
| The test's load, with the last crashes 0.2 to 2 s after the replicas' restart | 1,004 ms |
| The test's sequence without repeated ids, and with the replicas down for 4 s instead of 1 s | 1,813 ms |
| The test's sequence with 3,000 waiting transfers and a crashed sequencer | 9,184 ms, or 344 ms without the delay |

**After [two computations for outcomes](two-computations-for-outcomes.md).** The result depends on the phase of the nodes' timers. With eight start delays, the maximum latency was
412, 1,271, 1,580, 2,023, 2,434, 3,207, 3,523 and 4,794 ms. Two builds just before missed the deadline in 7 and in 0 of the 8. The test now tries 28 start delays.

**After [chunk stamps](chunk-stamps.md).** With the root of zone 1 crashed, 91 start delays gave at most 627 ms, which looked like a fix. It was only another schedule:
with the crashed root's zone varied, a later build took 682 to 5,407 ms in nine runs. The test now crashes each zone's root at each start delay.

**Cause.** The restarted replicas execute operations that the restarted roots no longer have, so they fetch each other's verdicts. A round settles only the first few entries of a contended queue.
Its interval doubled to 500 ms, and returned to 10 ms only when the oldest operation was decided, which waits for the lost ledger. The delay between the roots only left more operations undecided at the crash.

| Fix | Maximum latency of the 84 runs | Runs over 1 s |
|---|---|---|
| None | 6,849 ms | 69 |
| One more request after each reply that decides an operation | 2,807 ms | 4 |
| **After such a reply, requests at a doubling interval from 10 ms (chosen)** | 349 ms | 0 |

The first fix stalled when a ledger's request came just before the other ledger had decided: it got nothing new, and waited for the next round. The further requests publish nothing again, and obey the same backoff.
The trigger was not repeated on real processes.
