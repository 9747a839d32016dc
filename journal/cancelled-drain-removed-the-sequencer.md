# `drain --cancel` reported success, and the sequencer was removed anyway

**Found by** a model testing changes of the sequencers on real processes.

**How it showed.** A drain was cancelled while the spare was still copying the log. The command printed that the sequencer was in service, and it was removed once the spare had caught up.

**Cause.** `RepairChanges.reinstateNode` cleared the mark of the drain, but not the replacement that the leader had begun.

**Fix.** It ends that replacement and removes its learner in the same layout version, or fails if the learner already votes. That also covers a replacement by repair or by `--replaces`.

**Cost.** The spare is used up, because a node that has been a sequencer never takes another role.

**Test.** `SequencerPlacementTest.cancelledDrainKeepsTheSequencerOrFails`.
