# Restarted sequencers adopted one peer's drifted clock

Found by a model testing the [limit on clock steps](large-clock-steps.md), before its release.

## Symptom

One sequencer's clock had drifted 30 s ahead, and the other two restarted together. Batch time was then 29.9 s ahead, or the log halted.

## Cause

A starting sequencer anchored at its running peer's own clock, which follows any drift. All three then showed the wrong time, and the witnesses were too far from it to vote.

## Fix

The reply to a term query also has the distance from that clock to the group's time, and the starting sequencer anchors at the group's time.
Reporting a drifted clock as not anchored was rejected: its samples would no longer count, so it could not confirm a leader's time while the third sequencer is down.

## Test

`SequencerClockTest.restartedSequencersIgnoreTheDriftOfTheRunningOne`. A suspicion that a long pause of the running one has the same effect was not reproduced by `restartedSequencersIgnoreALongPauseOfTheRunningOne`.
