# A leader with a corrected clock followed a follower's drift

**Found by** a model's independent test of the [fix for a drifting clock](drifting-clock.md), which introduced it.

**Symptom.** The leader's clock jumped by 100 ms, a follower was killed, and the leader's clock was corrected. The other follower's clock then
drifted by 1%. Batch time followed it, and after 15 s a valid transfer was rejected as `expired`.

**Cause.** `GroupClock` classifies its own clock only while both peers answer, so it still distrusted the corrected clock.

**Fix.** A node stops following its only peer while its own wall clock has been set to within 50 ms of the group's time, unless it had measured a drift of its
own monotonic clock. A comparison with the peer's bounds was not used, because it would miss a correction that is a few milliseconds off.

**Cost.** A corrected leader that starts to drift while a sequencer is down follows its own clock, as one that never jumped does.

**Test.** `SequencerClockTest.leaderWithCorrectedClockIgnoresDriftOfTheOnlyFollower`.
