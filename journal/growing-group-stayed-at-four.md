# One zone's loss halted the log while three sequencers grew to five

**Found by** a model testing changes of the sequencers on real processes.

**How it showed.** Of two added sequencers, only the one in zone 0 was started. Zone 0 then failed, and no leader was elected although three of five later ran.

**Cause.** The leader promoted each learner as soon as it had caught up. The group then stayed at four voters, two of them in one zone, for as long as the other learner took.

**Fix.** `SequencerPlacement.findNextPromotion` creates a group of four or six only if the step that ends it is possible too: a demotion, or the promotion of another learner that has caught up.

**Still possible.** Such a group exists for the one commit between the two steps. Avoiding that takes joint consensus, which is not built.

**Test.** `SequencerReplacementTest.growingGroupSurvivesAZoneWhileOneLearnerIsMissing`.
