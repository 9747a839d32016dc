# Automatic repair

## Problem

A dead machine stayed dead, even beside an idle one. With a zone down, one more lost ledger node stopped its ledgers although their standby was ready. A zone was both a
place and a vote, so nothing could be rebuilt while a whole one was down.

## A zone and its site

About fifty places use a node's zone, and almost all mean the computation: votes, routes and retention. The zone therefore stayed, and the site is the new field, which only
placement, link delays and `status` read. A spare takes the zone of the node that it replaces.

These options for reusing machines were compared on paper.

| Option | Why not |
|---|---|
| Remove a replaced node, as `remove-node` does | A returning site has no node left to move back to, and each outage of a region consumes its whole size in spares twice. |
| A replaced node becomes a spare again | An index would change its zone. Peers cache a node's role by index and may skip versions, so one machine could vote for two zones. |
| A new index for each role of a machine | A certificate names the id, so a link could not tell two incarnations apart. |
| **A role and a zone are assigned once; a replaced node idles, and serves only that slot again** | A used spare cannot help another zone. Chosen, because no receiver needed a new case. |

One operation, "replace a node with an unused one", then covers failure, drain and return. Moves follow from it.

## A majority in one site

The first planner took any site's spare for a dead sequencer. With three regions, one dead machine then left two of three voters in one region, although its own region was up. Those two
are a majority, so the repair had lowered the regions that must store a commit from two to one, without a warning. A drain did the same with no failure at all. The random seeds passed, because none destroys
a site's disks after a repair.

| Option | Result |
|---|---|
| Count sites in the commit rule | The substitute could not stand in for the other region's sequencer, so one more machine halts the log. Not built. |
| Never give a site a majority | After the loss of a region, one more machine halts the log. Not built. |
| **Only for a silent sequencer, and between regions only while its whole region is down** | Chosen. Within one region, a second dead machine was judged likelier than the permanent loss of a zone, so the repair proceeds there. `status` warns in both cases. |

## Starting a role

The heap, the collector and the threads depend on the role, so swapping the logic inside the spare's JVM would have left a ledger node with a gateway's collector and 4 GiB. An exit
needs a supervisor, which a local cluster lacks. The process calls `execve` instead. A relay does so too when its zone's root changes, because its subscription and its cached chunks depend on being a leaf.

## Silence

Every sequencer counts silence, so a new leader continues the delay. Any message counts, and only quiet nodes are probed. A leader that alone cannot reach a site would replace it, and its successor
would move it back, so a majority must agree.

A ledger without a majority is repaired after 5 s, but only onto unused nodes. Loading a rebuild onto the nodes of healthy ledgers, for what is usually a restart, would break the promise that those keep their rate.

## A standby in the majority

The simplest rule admits a ledger with any replica and any standby. It would end "a ledger that loses its majority is refused" for every cluster with a standby. A standby therefore counts only in place of a zone whose
root is silent. Retention ignores it, so the log keeps everything until two replicas have it.

## A stuck move

A zone with a move counts as durable only as far as both nodes, so a dead target pinned the log once another replica was down. Counting the source alone was rejected: each sequencer drops segments by itself, and one that
does not hear the target could drop what the leader believes the move to be covered by. The leader cancels the move instead, through the log.

## What failed

| Found by | Defect | Fix |
|---|---|---|
| The first run on real processes | A spare that restarted as a ledger node refused its own key: the check compared the stored node with the file's, including its ledgers. The simulator has no keys. | The transport gets the file's node. |
| 2 of 120 seeds | The only gateway was replaced, and clients knew no other, also after it had returned. | A returning gateway gets its work back, and `client.toml` lists the spares beside a single gateway. |
| 1 of 260 seeds | A former spare with an emptied disk started as a spare and was ready at once. The next sequencer's disk was emptied, as the runbook allows, and the log lost its majority. | An idle node is ready only once most sequencers have confirmed its layout. |
| `RepairTest` | A returning site's spare became stable one sample before its old relay, and was consumed. | The return waits for the preferred node. |
| Reading | A gateway with an older layout could send a new root the copy of a chunk for a leaf, without multi-ledger records. | A copy says whether it has them. |

## Measurements

One run each, on real processes of one machine that other work saturated (a load average near 70 on 32 cores), with C1 only. The cluster had four ledgers on one node a zone, two standbys, three spares a zone and a delay of 5 s.
`bin/audit` recorded 500 operations a second on 10,000 accounts, and found no violation in any run that it finished. Nodes were ended with SIGKILL. Large ledgers and peak load were not measured; a copy's time grows with the ledger.

| Failure | Every working node is ready, after the delay | Longest gap |
|---|---|---|
| A ledger node | 7.3 s | 83 ms |
| A standby | 5.4 s | 61 ms |
| A root | 2.5 s | 54 ms |
| A gateway | 9.0 s | 107 ms |
| The leader | 5.7 s | 214 ms |
| The leader's whole site, two runs | 12.1 and 16.5 s | 186 and 311 ms |
| After that repair, the leader, a ledger node, a root or a gateway | | 140, 60, 106 and 86 ms |
| The site returns, and gets its slots back | 19.8 s | 132 ms |
| A zone with repair paused, and then a ledger node of another | | 136 and 135 ms |
| Every replica and standby, with their disks | 12.8 s | 12.2 s |

The audit of the first site run did not finish, because `cluster start` took the exit of the replaced sequencer for a failure; that is fixed.
