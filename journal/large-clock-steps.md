# A running cluster followed any step of its clocks

**Found by** a review of the known limits, and shown by a model testing clocks on real processes.

**How it showed.** All three sequencers' clocks jumped an hour ahead for 5 s. Batch time stayed an hour ahead, and a hold and a token with 30 minutes left ended for good.

**Cause.** Batch time was a median of wall clocks. The [proof](limits-of-lost-ledgers-and-clocks.md#a-wrong-majority-of-clocks) that a wrong majority cannot be detected holds
for a cluster that starts. A running one also has its monotonic clocks.

**Fix.** Each sequencer shows its peers a `SteadyClock`, which ignores a step of over 5 s unless the step ends near the group's time. The witnesses move the time only within the range
of the sequencers' clocks, so no number of large steps moves it. A sequencer that starts takes a running peer's time if its own wall clock is far off, and running peers ignore it until then.
A flag in the reply to a term query tells the two kinds apart; release 3.0.0 ignores it. When all sequencers start, the majority of all clocks decides, now also against all three sequencers.

| Option | Verdict, by reasoning |
|---|---|
| The leader limits the step between two batches | A new leader has no monotonic reading of the last batch, and a leader whose machine was suspended would never catch up. |
| A sequencer with a wrong clock shows the group's time | Each sample is late by a message's delay, so three such sequencers would lower each other's time without end. It keeps a fixed offset instead. |
| Continue on the monotonic clocks, whatever the wall clocks show | Those stand still while machines are suspended, and holds would then post after their deadlines. So the leader halts if its own clock and four witnesses' have made the same step. |
| A command for the operator's consent | Not needed: stopping all sequencers and starting them is that consent, and takes seconds. |
| A limit of 1 s | A leap second would halt the log. |

**A mistake.** The first version counted any witness within 5 s of the leader's wall clock as having made its step. One seed gave the leader a clock that was 5.003 s ahead, and the right
witnesses halted the log. A witness must now be nearer to that clock than to the group's time (`stepOfTheLeaderNearTheLimitDoesNotStopTheLog`).

**Cost.** A cluster whose clocks are all corrected by over 5 s, or whose machines are all suspended for that long, admits nothing until its sequencers have all been stopped and started.
Each message between sequencers reads the monotonic clock once more. During a rolling upgrade, a sequencer of release 3.0.0 still shows its wall clock.

**Still possible.** A majority of clocks that is wrong when all sequencers start, that drifts, or that makes many small steps moves the time.

**Tests.** `SequencerClockTest`: `ignoresLargeStepOfAllSequencersAlsoAfterEachHasRestarted`, `largeStepOfAllClocksStopsTheLogUntilTheyReturn`, `followsLargeStepOfAllClocksOnceAllSequencersHaveStopped` and
`witnessesOutvoteSequencersThatAllStartWithWrongClocks`. Two tests that required the log to follow a step of a day now use one of 4 s. The simulator again requires tokens and holds to expire whatever
the clocks show. It stopped checking batch times once two sequencers had had a wrong clock, and now allows 5 s more from then on. Seeds 0 to 999 pass with those checks.
