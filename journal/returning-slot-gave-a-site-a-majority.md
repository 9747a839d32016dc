# A returning slot gave one site a majority of the sequencers

**Found by** a model testing repair on real processes.

**How it showed.** Sequencers 0 and 1 failed in turn, and spares of sites 1 and 0 took their slots. When another spare started in site 0, repair moved slot 0 there although
every voter was healthy. The loss of site 0 then halted the log.

**Cause.** `TargetSelector` allowed a slot's own site without counting the voters of other slots in it. For the same reason, a failed voter went to its own site although another
site had a spare and no voter.

**Fix.** `TargetSelector.selectSequencerHosts` counts the voters of every site alike. It offers a spare that gives its site a majority only if no other exists.

**Cost.** Two slots that have exchanged their sites stay so, since moving either first would give a site a majority.

**Tests.** `RepairPlannerTest`: `slotDoesNotReturnToASiteThatWouldGainAMajority`, `failedSequencerPrefersTheSiteWithoutAVoterToItsZonesSite` and `noSiteGetsAllSequencers`.
