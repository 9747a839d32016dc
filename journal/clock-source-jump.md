# A jump of the leader's clock source moved batch time

**Found by** a model's independent test of the core, on real processes.

**How it showed.** The leader's wall clock and monotonic clock jumped an hour forward together. Batch time followed and stayed there, and valid transfers were rejected as `expired`.

**Cause.** Every sample of another clock is extrapolated with the own monotonic clock, which thus had every vote until the next probes returned.

**Fix.** A sequencer updates its `GroupClock` at least every 25 ms. It cannot tell a longer gap from a jump, so no lower bound advances during one of 50 ms or more. That alone would leave the time behind after a pause, and expired
transfers could commit. The leader therefore appends no batch until new samples have restored the time, or 500 ms have passed and a peer has answered a new probe.

**Cost.** After a pause of 50 ms, the next batch waits for a follower's new message, and after a jump for 500 ms. Speed was not measured.

**Tests.** In `SequencerClockTest`: `ignoresJumpOfTheLeadersClockSource`, `pauseOfAllSequencersDoesNotHoldTheTimeBack`.

## Why it stays open

A jump below 50 ms still moves batch time by that much, until the next probes. A leader that wakes for a chunk cannot tell it from time spent idle. Only a round trip before every batch could,
or no extrapolation, which would leave every batch time behind by up to a heartbeat. Neither was built. `ignoresShortJumpOfTheLeadersClockSource` is the expected failure.
