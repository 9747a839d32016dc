# Delayed chunks were measured as a slow clock

**Found by** a model reviewing the correction of [stamps](chunk-stamps.md) by each gateway's measured offset, and shown in the simulator. No release has the correction.

**Cause.** The offset came from one-way samples. If 32 chunks in succession were delayed by D, the leader added D to that gateway's later stamps, although its clock was right. After the delay had ended,
a jump of the leader's clock by about D agreed with those stamps, and a batch was D ahead. One wrong clock thus broke the bound of 2 ms, which had needed two.

| Option | Verdict |
|---|---|
| Correct only clocks that are ahead | Rejected. Every batch with a chunk from a slow gateway would wait for a round. |
| Drop the offset at the first early stamp | Rejected by reasoning. That stamp may be the one that agrees with the jump. |
| **A negative offset is at least a reading of the gateway's clock minus a time that was confirmed before the request (chosen)** | A delay in either direction only reduces the correction. |

**Cost.** At most one `FETCH_CLOCK` in flight for each gateway, and only after 24 of its stamps have been late in succession. The corrected stamps of a slow clock are late by a further
round and a request's delay. Stamps from a slow clock in another region, or behind a standing queue, therefore still need rounds. The effect on real machines is not measured.

**Test.** `LeaderClockJumpTest.ignoresJumpThatEqualsAnEarlierDelayOfTheChunks` failed for all 16 seeds, and passes for all with the correction disabled.
