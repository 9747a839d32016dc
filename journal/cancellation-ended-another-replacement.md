# `remove-node` cancelled the wrong replacement of a sequencer

**Found by** a model testing changes of the sequencers on real processes.

**How it showed.** Both sequencers of a zone had replacements. Removing the healthy one's learner kept the dead one a voter, and the healthy one was removed.

**Cause.** The layout listed learners and leaving voters, but not which replaces which.

**Fix.** From cluster version 5 on, a leaving sequencer has its learner as its substitute, in the map that the other roles already use. Release 3.0.0 rejects such a layout, so at version 4
a cancellation that could mean two replacements is refused.

**Cost.** At version 4, two replacements in one zone cannot be cancelled until one has finished, and either voter may leave first.

**Tests.** `SequencerPlacementTest`: `eachOfTwoLearnersInAZoneReplacesItsOwnVoter` and `ambiguousCancellationIsRefusedAtVersionFour`.
