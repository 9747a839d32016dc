# A delayed witness left batch time ahead after a jump

**Found by** a change of the log's preallocation, which shifted the simulator's schedule: `ignoresShortJumpAtAnyPointOfABatch` had a batch 3 ms ahead with a zone down.
Over 60 seeds, 14 of 48,000 batches were 3 to 5 ms ahead. The same 14 failed with the [correction of stamps](delayed-chunks-as-a-slow-clock.md) disabled, so the bug is older.

**Cause.** After a jump of the leader's monotonic clock, the group's time falls only to the upper bound of five clocks. With a zone down those are all the right ones, so the slowest
witness decides, and the time stays ahead by the delay of its request. The round that detects the jump subtracts that delay. The next round sees an unchanged peer and confirmed the time as it was.

| Option | Verdict |
|---|---|
| Step down to the majority's lower bound | Rejected by a trace. A witness whose round trip exceeds the jump does not detect it, so there may be no step. |
| Cap the time at the peer's | Rejected by reasoning. One slow peer would hold it back. |
| **If a peer's upper bound contradicts the time, use the highest lower bound among that peer, most sequencers, and half of the clocks that answer (chosen)** | Over 120 seeds, none of 192,000 batches was more than 1 ms ahead or behind. Over 100 further seeds, one of 160,000 was 2 ms ahead. |

**Limit.** For one second after a zone fails, its clocks still vote with their old bounds. A jump in that second can leave the time ahead by a witness's delay, which the bound for four faulty clocks permits.

**Test.** `LeaderClockJumpTest.ignoresJumpWithADeadZoneAndADelayedWitness` failed for 13 of its 16 seeds, with batches up to 14 ms ahead.
