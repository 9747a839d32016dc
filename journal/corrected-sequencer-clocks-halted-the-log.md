# Correcting the sequencers' clocks halted the log

**Found by** a model testing the [handling of large steps](large-clock-steps.md) on real processes.

**How it showed.** The three sequencers' clocks drifted 9 s behind and were corrected. With every clock right, the log halted with "most clocks have stepped by 9 s".

**Cause.** A witness near the leader's new wall clock counted as having stepped, although it had never moved.

**Fix.** A witness is *steady* once this sequencer has seen it near the group's time, until it makes a large step. A sequencer follows a large step that ends at four steady witnesses.

| Option | Verdict, by reasoning |
|---|---|
| Do not count unmoved witnesses, and keep ignoring the step | The log would run 9 s behind nine right clocks. |
| Follow witnesses that have not stepped recently | A wrong time that reaches the witnesses first, and a sequencer later, would enter the log. |

**Still possible.** A leader that started, or paused for over 5 s, after the drift has no steady witnesses. If no other sequencer follows the correction, the log halts as for a step of most clocks.

**Tests.** `SequencerClockTest`: `followsCorrectionOfDriftedSequencers` and `largeStepToWitnessesThatSteppedEarlierIsNoCorrection`.
