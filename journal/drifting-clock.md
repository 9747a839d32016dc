# One drifting clock moved batch time

**Found by** a model's independent test of the sequencers, with one process under `faketime`. The case of a dead peer came from reading the code.

**Symptom.** A follower ran 0.3% fast for 80 s and then led. Batch time was 251 ms ahead, and valid transfers were rejected as `expired`.

**Cause.** Followers exchanged no samples, so the previous median stood in for the third clock. It is extrapolated with the node's own
oscillator, which thus had two of three votes. A leader with a dead follower had the same fault. The time also never stepped below
the node's own clock, because a delayed sample looks like a slow clock; see [batch-time.md](batch-time.md).

**Fix.** Each sequencer probes both peers every 200 ms. A round trip bounds a clock from above, whatever the delay, so the time steps back at once to the median of the upper
bounds. That replaces the step delay of 2 s. While a peer is silent, a node whose clock was the outlier keeps the median within the bounds of the remaining peer.
It ignores a correction of 50 ms at once, because real clocks always differ a little, and a jump of that peer must not move the time.

Learning the rate of the own oscillator was considered and not built: an estimated rate has an error, which accumulates for as long as the peer is down.

**What remained.** A drift of the leader that began while a sequencer was down still moved batch time. We concluded that no fix exists with two clocks, and overlooked
that [other nodes have clocks too](clock-witnesses.md).

**Cost.** Two more links for each sequencer, with five requests a second on each. The probe is an existing message, which the previous release answers.

**Tests.** `SequencerClockTest.ignoresDriftOfNewLeader` and the tests after it.
