# The leader adopted a follower's clock jump

**Found by** a model's independent test of the [fix for a drifting clock](drifting-clock.md), which introduced it.

**Symptom.** The leader's clock was 10 ms behind. One follower was killed, and the other's clock jumped 200 ms ahead. Batch time followed
39 s later, and a valid transfer was rejected as `expired`. A test then showed that a drift of that follower, or a jump below 50 ms, was followed too.

**Cause.** A constant offset above 2 ms counted as evidence that the own clock drifts. The tolerance for a correction also grew
with the time since the last accepted one, so it reached every rejected jump in the end.

**Fix.** The tolerance grows only while the peer gives no bounds. A node distrusts its own clock only if both peers have moved against its monotonic clock
while it was the outlier, or if it is at least 50 ms from them.

**Cost.** A drift is recognized about 2 ms later. A leader with a small constant offset that starts to drift while a sequencer is down now
follows its own clock, as one without an offset does: it receives the same samples as when its follower drifts.

**Tests.** `SequencerClockTest.leaderWithConstantOffsetIgnoresPermanentJumpOfTheOnlyFollower` and `leaderWithInexactClockIgnoresDriftOfTheOnlyFollower`.
