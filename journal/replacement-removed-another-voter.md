# The replacement of a dead sequencer removed a live one of another zone

**Found by** a model testing changes of the sequencers on real processes.

**How it showed.** Of five sequencers, one had a replacement that was not started yet. Another died and was replaced, and the leader removed the healthy one.

**Cause.** `SequencerPlacement.findSurplusVoter` ranked the leaving voters only by the sizes of their zones.

**Fix.** It prefers a zone with more leaving voters than learners, and within a zone the voter whose [recorded substitute](cancellation-ended-another-replacement.md) has become a voter.

**Tests.** `SequencerPlacementTest`: `promotionRemovesAVoterOfItsOwnZone` and `eachOfTwoLearnersInAZoneReplacesItsOwnVoter`.
