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

**What remains.** A drift of the leader that begins while a sequencer is down still moves batch time. No fix exists with two clocks: a leader that starts to run fast
receives the same samples, by its own clocks, as a right leader whose follower starts to run slow, and the right answers differ. The same holds for two sequencers that start with
`trusted_sequencers` and different clocks. An alert now reports the disagreement.

**Cost.** Two more links for each sequencer, with five requests a second on each. The probe is an existing message, which the previous release answers.

**Tests.** `SequencerClockTest.ignoresDriftOfNewLeader` and the tests after it. `ignoresDriftOfLeaderThatBeginsWhileOneSequencerIsDead` is an expected failure.
