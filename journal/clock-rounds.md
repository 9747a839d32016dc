# Batch time followed the leader's monotonic clock between probes

**Found by** models' independent tests of the sequencer, on real processes: a [short jump](clock-source-jump.md), a [slew](slewed-leader-clock.md) and a [suspension](suspended-leader.md).

**Cause.** All three have the same one. For up to 200 ms, every other clock is extrapolated with the leader's monotonic clock. Each earlier fix recognized one symptom, and left the cases without it.

**Fix.** A chunk waits for a round trip that starts after its arrival (`ClockRounds`). The batch gets the time of that request, if the reply shows the peer's offset unchanged. A jump after the request thus changes
nothing, and one too small for the reply to show has passed by the time of the reply. Otherwise the batch waits for the witnesses, and gets the corrected time. No message changes, so earlier releases confirm too.

A token command must follow the pending chunks, which under load never all have their time. New chunks are therefore held until it is appended. Layout changes no longer append the pending chunks first.

| Wrong guess | What showed it |
|---|---|
| Only peers need to confirm, since nothing commits without one. | The leader no longer wrote while both followers stalled, and two fault tests lost their uncommitted entries. After 5 ms, a witness now confirms too. |
| The ledgers of a new log can be created one round later. | The sequencers reported ready at position 0, which failed five tests. |
| The bounds of an offset should widen with age, like the witnesses'. | A short jump then put the time 3 ms ahead. Ordinary drift now costs one round of the witnesses every 2 ms of drift. |
| An unchanged offset shows that the time was right. | It shows only that no clock has moved. In a model's independent test, a 67 ms pause left the time up to 23 ms behind, and 8 of 80 expired transfers committed: a [pause](clock-source-jump.md) counted as resolved within 25 ms. The reply now raises the time too, and a pause needs the witnesses' new answers. |
| Every reply answers the oldest request. | It does on a real link. The warm-up's links dropped messages and stayed open, and now hold them. |

**Cost.** Every transfer waits one more round trip to the nearer follower; see [the measurements](cost-of-the-fixes.md). Each batch adds four small messages.

**Tests.** Six expected failures of `SequencerClockTest` pass unchanged. `ignoresShortJumpAtAnyPointOfABatch`, `pauseOfTheLeaderDoesNotHoldTheTimeBack` and `tokenCommandCommitsDuringAStreamOfChunks` are new.
