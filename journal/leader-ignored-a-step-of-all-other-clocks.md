# The leader ignored a step of all other clocks

**Found by** a model testing the [handling of large steps](large-clock-steps.md) on real processes.

**How it showed.** Every clock but the leader's stepped 600 s ahead. Transfers committed with a batch time 600 s behind, and `status` listed no problem.

**Cause.** The leader halted only for a step of its own wall clock. Its peers hid theirs, and witnesses outside the sequencers' range have no vote.

**Fix.** The reply to a term query carries the step that its sender ignores; release 3.0.0 ignores the fields. The leader halts if a peer and four witnesses have made the same step.
That peer must have observed the step while it ran, or share it with most sequencers, so restarting the followers one by one does not resume the log.

**Rejected.** Halting for the witnesses alone needs no message, but lets clocks that are no sequencer's stop the log (`witnessesAloneDoNotMoveTheTime`).

**Cost.** Two more bytes in a reply to a term query. Batches keep the earlier time until the leader's next reading of the clocks, at most 200 ms later.

**Tests.** `SequencerClockTest`: `largeStepOfAllClocksButTheLeadersStopsTheLog` and `restartOfTheSteppedFollowersDoesNotResumeTheLog`.
