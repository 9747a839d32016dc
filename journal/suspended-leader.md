# Batch time was behind after the leader's clocks had stopped

**Found by** a model's independent test of the sequencer, on real processes.

**How it showed.** With one follower paused, the leader stopped for 1 s that its clocks did not count, as in a suspended VM. For up to 200 ms, batch time was 1 s behind, and expired transfers committed.

**Cause.** The leader saw no gap, and extrapolated the silent peer and the witnesses with its own clock until the next probes.

**Fix.** When a peer's clock passes its upper bound by 50 ms, the leader probes the witnesses at once, and appends no batch until four have answered or 500 ms have passed.

**Cost.** A forward jump of a follower's clock delays batches by one round trip, or by 500 ms if three witnesses are down.

**Test.** `SequencerClockTest.ignoresSuspensionOfTheLeader`.

## Why it stays open

A chunk that the leader handles before any peer's message still gets the old time: nothing that it has read shows the pause. `ignoresSuspensionOfTheLeaderThatNoPeerReports` is the expected failure.
A send time in each chunk could start the same probes. That has not been tried; [using it to correct the time](clock-source-jump.md) failed.
