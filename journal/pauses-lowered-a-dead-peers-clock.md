# Two slow clocks and an earlier pause let a hold post after its deadline

**Found by** a model testing clocks on real processes.

**How it showed.** With one sequencer dead, the other two paused for 20 s, and later stepped back by an hour. Batch time then lagged by 20.0 s although six witnesses were right.

**Cause.** A gap in a sequencer's run may be a jump of its monotonic clock, so `GroupClock` subtracts it from each peer's sample. A dead peer never replaced its sample, so the
gaps added up. That sample was the limit up to which the witnesses could correct the time.

**Fix.** The subtraction is undone once the gap has turned out to be a pause, and until then the witnesses may correct the time up to the sample without it. A step of this size is also
[ignored now](large-clock-steps.md).

**Cost.** None that is known.

**Test.** `SequencerClockTest.earlierPauseDoesNotLetTwoSlowSequencersHoldTheTimeBack`, with a step of a day and with one of 4 s, which only this fix covers.
