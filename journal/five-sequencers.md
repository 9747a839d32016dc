# Groups of five, and changes of the voters

**Problem.** With one of three sequencers down, a restart of another halted the log, and the members were fixed, so a dead machine had to return under its old id.

## The restart rule for five

A restarted sequencer of three hears both peers. Hearing all four of five would keep the halt. The other rules were compared in `model/group.pml`, before any code.

| Rule | Result |
|---|---|
| Hear three peers | Loses data. A votes for C, loses its disk, hears three others, and votes again in that term. |
| The same, and a candidate first stores its term on a majority | Rejected by reasoning, not modelled. It is safe with one rollback, but two voters can each store the term and lose it before the other has it, one after the other. It also adds an fsync to each election. |
| Hear three peers, and a candidate asks its voters again on the same links | Loses data with two lost disks, because one of them answers the other with its old term. |
| The same, and only peers whose own terms are confirmed count, unless all four answer | No error. **Chosen.** |

The second request costs one round trip and no write. Its answers show that all voters had the term at one instant. From then on any three confirmed peers include one that has it.
A group of three needs no second request, since the candidate is the only other member of the majority.

A cold start still needs every voter. Four votes of five would be enough if at most one disk were lost, but that would give up the second disk whenever a machine is merely slow to boot.

## Changing the voters

Raft usually applies a configuration when it is appended. Here the voters are those of the committed layout, which already spreads along every link and is ordered before the messages that follow it.
So there is one chain of configurations, and no second mechanism. The model added three rules:

| Wrong guess | What the model showed |
|---|---|
| A replacement can be one step | The majorities {A, C} and {B, D} are disjoint. |
| Old acknowledgements may count after a change | A deposed leader hears of a later layout from a gateway, and commits with the acknowledgement of a former learner. |
| Of four voters, a restarted one needs two peers | Both can be unaware that the group is three again, and that a majority without them has elected a leader. It needs a majority of peers. |

The simulator found a fourth, which is about liveness (seeds 35 and 173 at the time). A leaving voter committed its own removal, and stopped for good. The leader crashed before
it had stored that layout, and restarted sequencers waited for the removed one. A leaving voter now becomes a learner first, and is removed in the next version.

While a replacement runs, the group has four or six voters. With the old one dead, it then tolerates as many further failures as it did before the replacement began.

## Bounds of the model

| Arguments of `group.pml` | States | Seconds |
|---|---|---|
| Five: two terms, two candidates, one restart of any node (in `model/check`) | 1,161,651 | 5 |
| Replacement: two terms, two candidates, one restart (in `model/check`) | 2,178,817 | 9 |
| `-DMAX_RESTARTS=2 -DRESTARTING=24`: two voters lose disks | 17,244,583 | 202 |
| `-DMAX_RESTARTS=2 -DRESTARTING=10`: a candidate and a voter | 11,518,791 | 110 |
| `-DMAX_TERM=3 -DRESTARTING=10` | 8,766,754 | 64 |
| `-DREPLACEMENT -DMAX_RESTARTS=2` | 52,206,670 | 482 |

None has an error. Two restarts of any of five nodes did not finish. The model does not cover a replacement among five, commits on followers among five, or the consent after the loss of a majority; the simulator runs those.

## What five cost

`clearing` at 200,000/s with 300,000 accounts, 40 ledgers, on one 32-core machine and one disk, for 7 s after 14 s. The runs alternated, and were not verified. There are only two of each.

| Sequencers | p50, ms | p99, ms | Sequencers' CPU, µs a transfer | All nodes' CPU | Busiest sequencer thread | Steal |
|---|---|---|---|---|---|---|
| 3 | 8.3 | 22.0 | 7.6 | 56.2 | 48% | 6% |
| 5 | 7.4 | 25.7 | 12.0 | 64.8 | 54% | 2% |
| 3 | 5.8 | 22.9 | 6.3 | 53.4 | 38% | 0% |
| 5 | 5.8 | 21.6 | 9.4 | 51.6 | 43% | 0% |

Five take about half as much sequencer CPU again, which is 6-8% of the cluster's. No difference in latency shows. Capacity, and the cost between regions, were not measured.
`init` therefore plans five once each zone has four hosts, where the second sequencer need not share a ledger node's host. A local cluster keeps three, since one machine gains nothing from five.

## Failures on real processes

Five sequencers at 2,000/s on a busy shared machine, with `bin/audit` recording. It found no violation, and nothing was refused. The figure is the highest p99 of one second, which is about the gap.

| Fault | ms |
|---|---|
| The leader and a follower are killed together | 101; 247 in a second run |
| The leader and a follower are paused together | 134 |
| With one down, a follower restarts | 26 |
| With one down, the leader restarts | 103 |
| The leader is replaced by a new sequencer | 59 |

In the simulator, a sequencer that is elected within a second of its own start admits nothing for the rest of that second, because it waits for the replicas' next reports. That is so for three too.

## The order of concurrent changes

A random test of the repair planner found three of five voters in one zone in 8 of 2,000 runs: growth to five had promoted a zone's new sequencer and its replacement before another zone's learner.
A learner now waits if it would give its zone a majority. `SequencerPlacementTest` then visited every state that commands and steps reach, and found a second case:
removing a learner during a replacement could leave a group of three with two voters in one zone, whose leaving voter then never left. That removal is now refused.

## Early commit

A follower of three commits with its own copy and the leader's. Sending every acknowledgement to every voter would keep that half round trip for five, at 12 more messages a batch; it was not built.
The leader instead tells each follower which entries lack only its copy. That is the old rule for three. For five it saves time when the leader has a neighbour in its own region.
