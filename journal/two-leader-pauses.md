# Two pauses of the leader left batch time behind

**Found by** a model's reading of `GroupClock`.

**How it showed.** In a simulation, the leader paused for 1 s, sent its messages, and paused for 600 ms before the replies arrived. Its next batch was about 600 ms behind, so an expired transfer could commit.
Two earlier tries had not shown it: the second pause must outlast the timeout of 500 ms and be shorter than the first, and the replies must wait in the sockets.

**Cause.** After [a gap](clock-source-jump.md), the leader waits until samples restore its earlier offset. A gap that ended after the timeout replaced that offset with the reduced one, which the old replies reached.

**Fix.** While a gap is unresolved, another keeps the offset, does not count toward the timeout, and requires a new probe. A new timeout for each gap was rejected: after a jump, a leader that pauses
twice a second would never append again.

**Cost.** A leader appends no batch until one message has arrived between two pauses.

**Test.** `SequencerClockTest.twoPausesWithoutASampleBetweenThemDoNotHoldTheTimeBack`.
