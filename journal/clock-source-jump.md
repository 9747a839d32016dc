# A jump of the leader's clock source moved batch time

**Found by** a model's independent test of the core, on real processes.

**How it showed.** The leader's wall clock and monotonic clock jumped an hour forward together. Batch time followed and stayed there, and valid transfers were rejected as `expired`.

**Cause.** Every sample of another clock is extrapolated with the own monotonic clock, which thus had every vote until the next probes returned.

**Fix.** A sequencer updates its `GroupClock` at least every 25 ms. It cannot tell a longer gap from a jump, so no lower bound advances during one of 50 ms or more. That alone would leave the time behind after a pause, and expired
transfers could commit. The leader therefore appends no batch until new samples have restored the time, or 500 ms have passed and a peer has answered a new probe.

**Cost.** After a pause of 50 ms, the next batch waits for a follower's new message, and after a jump for 500 ms. Speed was not measured.

**Tests.** In `SequencerClockTest`: `ignoresJumpOfTheLeadersClockSource`, `pauseOfAllSequencersDoesNotHoldTheTimeBack`.

## Jumps below 50 ms

A leader that wakes for a chunk cannot tell such a jump from idle time with any local clock. The gateway's clock can: the chunk seems late by the size of the jump.
Chunks and commands now end with the gateway's monotonic time, and `BatchClock` subtracts their delay beyond that gateway's fastest message of the last 0.5 to 1 s, up to 50 ms.
The result is not before the send, so a client cannot tell it from a prompt arrival and a slower commit.

| Option | Verdict |
|---|---|
| Updates every 1 ms, with a wait for samples after a gap of 3 ms | It passed the simulated tests once. By reasoning, a loaded machine has such gaps in every round trip, so the wait might not end. |
| A round trip to a follower before each batch | Not built: it adds that round trip to every transfer. |
| The followers' wall clocks as the reference | Not built: a small backward step of one would put the time behind. |
| The gateways' monotonic clocks | Chosen. No batch waits, and a wrong gateway can only choose a time within the last 50 ms. |

**Cost.** 8 bytes in each chunk's message, which earlier releases ignore, and one reading of the group's clock for it. Batch time is earlier than before by the chunk's queueing, at most 50 ms. Speed was not measured.

**Tests.** `ignoresShortJumpOfTheLeadersClockSource` and the tests after it, of which `schedulingJitterDelaysNoBatchBeyondThePause` covers a loaded machine.

## Why it stays open

A gateway that connects between a short jump and the next clock probes has no earlier message to compare with, so its chunks still get the moved time. Holding its chunks until those probes
would stop each reconnected gateway for up to 200 ms, and was not built. `ignoresShortJumpJustBeforeAGatewayConnects` is the expected failure.
