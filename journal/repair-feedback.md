# A lagging copy's repair slowed the others

**Found by** the [national-scale runs](national-scale.md#a-lagging-copy), where slow runs took 51 to 72 us a transfer instead of 24, and again on 120 machines: one standby
that had fallen behind kept the `history-outcomes` threads of the ledger nodes at 2.7 cores. A review of the code named the causes.

| Cause | Change |
|---|---|
| Each round went to every copy, and repeated positions that were still in flight. | With over 128 undecided operations, a round goes to two copies, and each has one in flight. All copies and the participants follow after 300 ms without progress, or once the siblings have answered (`RepairSources`). A gateway's first fetch goes to two copies. |
| A replica queued 64 lookups without a deadline or a budget, on a thread of its own. | A later round replaces a waiting one. A node reads at most 10,000 blocks a second for other copies, in pieces that take turns (`RepairLookups`, `LookupBudget`). |
| Gateways shared those 64. | They have their own count, and no budget. |
| Each request made the node thread encode all unwritten blocks. | Outcomes in memory are answered from there. A lookup scans only through its last position. |
| Gateways fetched at 250 ms and replicas at 300 ms, but a relay rerouted at 500 ms. | It reroutes at 150 ms behind the second-fastest copy. `RepairTimeouts` states the order. |
| A copy up to 1 s behind set the ledger's heap allowance and saturation. | Only those within 100 ms of the second replica do. A slower one evicts if it must. |

**Rejected without a run.** A budget of elapsed time would count a slow disk as work, and the simulator could not test it. Replacing a lookup that has started would never reach
the end of a backlog whose oldest operations wait for a lost ledger.

**Cost.** Rerouting makes the other copies publish, and the root compare them. That now starts at a lag of 150 ms instead of 500.

**Tests.** `RepairLookupsTest`, `RepairSourcesTest`, `RepairTimeoutsTest`, `LedgerMonitorTest`, and in `StalledLedgerTest`, `largeBacklogHasOneRequestInFlightToEachSibling` and
`relaysRerouteAroundSlowReplicasInTwoZonesBeforeAnyNodeFetches`.
