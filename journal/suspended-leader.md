# Batch time was behind after the leader's clocks had stopped

**Found by** a model's independent test of the sequencer, on real processes.

**How it showed.** With one follower paused, the leader stopped for 1 s that its clocks did not count, as in a suspended VM. For up to 200 ms, batch time was 1 s behind, and expired transfers committed.

**Cause.** The leader saw no gap, and extrapolated the silent peer and the witnesses with its own clock until the next probes.

**Fix.** When a peer's clock passes its upper bound by 50 ms, the leader probes the witnesses at once, and appends no batch until four have answered or 500 ms have passed.

**Cost.** A forward jump of a follower's clock delays batches by one round trip, or by 500 ms if three witnesses are down.

**Test.** `SequencerClockTest.ignoresSuspensionOfTheLeader`.

## A chunk before any peer's message

That fix left such a chunk with the old time, because nothing that the leader had read showed the pause. [A round trip before each batch](clock-rounds.md) has replaced it.
The test is `ignoresSuspensionOfTheLeaderThatNoPeerReports`.
