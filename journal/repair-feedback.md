# A lagging copy's repair slowed the others

**Found by** the [national-scale runs](national-scale.md#a-lagging-copy), where slow runs took 51 to 72 us a transfer instead of 24, and again on 120 machines: one standby
that had fallen behind kept the `history-outcomes` threads of the ledger nodes at 2.7 cores. A review of the code named the causes.

| Cause | Change |
|---|---|
| Each round went to every copy, and repeated positions that were still in flight. | With over 128 undecided operations, a round goes to two copies, and each has one in flight. All copies follow after 300 ms without progress (`RepairSources`). A gateway's first fetch goes to two copies. |
| A replica queued 64 lookups without a deadline or a budget, on a thread of its own. | A later round replaces a waiting one. A node reads at most 10,000 blocks a second for other copies, in pieces that take turns (`RepairLookups`, `LookupBudget`). |
| Gateways shared those 64. | They have their own count, and no budget. |
| Each request made the node thread encode all unwritten blocks. | Outcomes in memory are answered from there. A lookup scans only through its last position. |
| Gateways fetched at 250 ms and replicas at 300 ms, but a relay rerouted at 500 ms. | It reroutes at 150 ms behind the second-fastest copy. `RepairTimeouts` states the order. |
| A copy up to 1 s behind set the ledger's heap allowance and saturation. | Only those within 100 ms of the second replica do. A slower one evicts if it must. |

## Measurements

One 32-core machine that other work overloaded, with 20 ledgers, one ledger node in each zone and two standby nodes. A node was throttled with SIGSTOP and SIGCONT. Each figure is one unverified run.

At 22598a6b and 307,000/s, half of the closed loop, a ledger node that ran for 20 ms of each 100 ms made the others spend 2.1 s in `history-outcomes` within 15 s, and raised their CPU time by 9 to 27%. **Nothing was refused**, so the collapse did not repeat here.

The builds before and after the change then ran at the same time, at 100,000/s and a load average of 160 to 210. Neither refused anything or spent a measurable time in lookups, and the latencies are mostly that machine's noise.

| Case | Before: p50, p99 in ms | After |
|---|---|---|
| No fault | 49, 3,189 | 37, 1,875 |
| A ledger node with 8% of the time | 121, 3,097 | 36, 2,343 |
| A standby node with 8% | 32, 1,549 | 24, 1,391 |
| A ledger node with 20% | 35, 1,170 | 25, 111 |
| The closed loop, transfers/s | 173,000 | 185,000 |

An earlier run of the new build, at 307,000/s while that machine gave a closed loop of only 191,000/s, refused 7% without a fault and 35% with the throttled node.
In the simulator, a replica with 500 undecided transfers and slow siblings sent 2 requests in its first 550 ms, instead of 18. The changes were not measured separately.

**Rejected without a run.** A budget of elapsed time would count a slow disk as work, and the simulator could not test it. Replacing a lookup that has started would never reach
the end of a backlog whose oldest operations wait for a lost ledger.

**Cost.** Rerouting makes the other copies publish, and the root compare them. That now starts at a lag of 150 ms instead of 500.

**Tests.** `RepairLookupsTest`, `RepairSourcesTest`, `RepairTimeoutsTest`, `LedgerMonitorTest`, and in `StalledLedgerTest`, `largeBacklogHasOneRequestInFlightToEachSibling` and
`relaysRerouteAroundSlowReplicasInTwoZonesBeforeAnyNodeFetches`.

## A regression: waiting for the siblings' replies

The first version also asked no participant, and published nothing again, while a request to a sibling was unanswered, for up to 300 ms.
`DelayedRootsTest.dependentTransfersMeetTheDeadlineWithDelayedRoots` then missed its deadline of 3 s. There, one sibling of each replica is down, so only the participants
can decide. In a traced run, a restarted replica asked only its siblings for 310 ms, while its undecided operations grew from 178 to 1,825. Its rounds then needed 5 s for
those [contended queues](chained-fx-with-delayed-roots.md). Why publishing the reads again did not settle them sooner was not established.

| Variant | Maximum latency of the test's 84 schedules | Schedules over 1 s |
|---|---|---|
| The first version | 3,575 ms | 5 |
| A copy with none of the operations sends an empty reply | 4,157 ms | 2 |
| No preference for siblings that are far ahead (a wrong guess, run on 6 schedules) | 3,575 ms | 3 of 6 |
| No `RepairSources`: each round goes to every copy | 635 ms | 0 |
| **The stage does not wait for replies (chosen)** | 422 ms | 0 |

On 159 further schedules, the chosen variant took at most 804 ms. The limits of two copies and of one round in flight remain, and a participant is still asked only about operations that are 300 ms overdue.
**Cost:** a lagging copy may ask two copies of each participant before its siblings' first reply.
