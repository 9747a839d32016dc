# A site's loss lost acknowledged transfers after a repair

**Found by** a model testing repair on real processes. It was a known issue without a test.

**How it showed.** Repair gave a dead sequencer's slot to a spare in site 0, which then had two of the three voters. With the third paused, 100 transfers were acknowledged.
Site 0 was lost with its disks, and after `recover` the log ended at position 6 of 106.

**Cause.** A commit counted voters. That no site has a majority was a rule of the placement, which repair broke on purpose.

**Fix.** `Members.findQuorumValue` is the one place that counts, for commits on the leader and the followers, reads, check-quorum and elections. A quorum is a majority with
voters in two sites. No change of the layout may put all voters in one site.

| Option | Verdict |
|---|---|
| Never give a site a majority | Not enough: release 3.0.0 has made such layouts. It also leaves two voters, of which neither may fail, where a repair leaves three, of which one may not. |
| Count sites for commits only | Rejected by reasoning. A leader that reaches only its own site would keep its role, while another voter could commit. |
| Let one site commit changes of the layout, so that repair can replace the lone voter | Not built. Such an entry commits the batches before it, so publishing would need a second commit index on every sequencer. |
| **Count sites in every quorum (chosen)** | |

Counting all voters' sites is not enough. While the lone voter of a site is replaced, the old one can be the second site for the entry that demotes it, and the
new one may lack the log. So the voter that is about to leave counts as no site. `model/check` has this group, with the loss of the larger site: no error in 3,019,721 states, and
a lost entry without either rule.

**Cost.** With three sequencers after a repair into another site, the log stops when the voter outside the larger site fails, until it or an empty disk starts under its id. Before,
the larger site continued alone. `hexmoor_raft_tolerated_failures` is 0 in that state. Five sequencers that repair has placed three and two still survive any one failure.
A commit in that state crosses to another site, as it does in any other. A cluster whose voters release 3.0.0 has all moved to one site admits nothing until one is replaced in another.
Each computation of a quorum has one more loop over the voters, without allocation.

**Tests.** `RepairTest.siteWithAMajorityOfTheSequencersAcknowledgesNothingAloneAndItsLossLosesNothing`, and `MembersTest` for every subset of groups of three to six. The simulator's
durability check counts sites. The script that found the bug can no longer set its case up, because the 100 transfers are not acknowledged. With them sent before the pause, site 0 acknowledged no further one, and all were there after its loss and `recover`.
