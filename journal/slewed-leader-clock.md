# The witnesses voted for the leader's slewed clock

**Found by** a model's independent test of the sequencer, on real processes.

**How it showed.** With the leader's clock slowed by 8.3%, batch time was 14 ms behind. With four witnesses down too, the error grew by 80 ms a second, and expired transfers committed.

**Cause.** The [witnesses'](clock-witnesses.md) bounds are extrapolated with the leader's monotonic clock and allowed for only 0.4% of drift. They thus followed that clock, and overruled both peers.

**Fix.** A witness's bounds also widen at the rate at which its last reply had left them. A witness that has been silent for 1 s has no vote while both peers contradict the own clock.
Counting it for the median was tried: sequencers that start with two wrong clocks then admitted transfers without the witnesses.

**Cost.** With four witnesses down, the log halts once the leader's clock is 1 s wrong, as it already did if they had never answered.

**Test.** `SequencerClockTest.ignoresSlowSlewOfTheLeadersClock`.

## Between two probes

On a loaded machine, the slow slew still put batch time up to 8 ms behind. The start of a slow slew, and a fast slew, moved it by up to 17 ms until the next probes.
[A round trip before each batch](clock-rounds.md) ended both. The tests are `ignoresTheStartOfASlewOfTheLeadersClock` and `ignoresFastSlewOfTheLeadersClock`.
