# A jump of the leader's clock source moved batch time

**Found by** a model's independent test of the core, on real processes.

**How it showed.** The leader's wall clock and monotonic clock jumped an hour forward together. Batch time followed and stayed there, and valid transfers were rejected as `expired`.

**Cause.** Every sample of another clock is extrapolated with the own monotonic clock, which thus had every vote until the next probes returned.

**Fix.** A sequencer updates its `GroupClock` at least every 25 ms. It cannot tell a longer gap from a jump, so no lower bound advances during one of 50 ms or more. That alone would leave the time behind after a pause, and expired
transfers could commit. The leader therefore appends no batch until new samples have restored the time, or 500 ms have passed and a peer has answered a new probe.

**Cost.** After a pause of 50 ms, the next batch waits for a follower's new message, and after a jump for 500 ms. Speed was not measured.

**Tests.** In `SequencerClockTest`: `ignoresJumpOfTheLeadersClockSource`, `pauseOfAllSequencersDoesNotHoldTheTimeBack`.

## Shorter jumps

A jump below 50 ms still moved batch time by that much, until the next probes. A leader that wakes for a chunk cannot tell it from time spent idle.
[A round trip before each batch](clock-rounds.md) fixed it, after two cheaper attempts had failed. The test is `ignoresShortJumpOfTheLeadersClockSource`.

| Attempt | Result |
|---|---|
| Updates every 1 ms, with a wait for samples after a gap of 3 ms | It passed the simulated tests once. By reasoning, a loaded machine has such gaps in every round trip, so the wait might not end. |
| Chunks carry the gateway's monotonic time, and the leader subtracts their delay beyond that gateway's fastest recent message, up to 50 ms | Built, and undone. It cancelled jumps of 4 to 49 ms without any wait. But a model's independent test on real processes slewed one gateway's clock at chrony's default maximum: batch time was 44 to 48 ms behind, and 78 of 78 expired transfers committed. |

With only those two clocks, a late chunk may mean a jump of one or a slow rate of the other. A third clock decides, but only after a round trip. A slewed clock is the more common fault, and a committed expired transfer the worse result.
`ignoresSlewOfAGatewaysClock` covers that case.
