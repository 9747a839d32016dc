# Store changes, rollbacks and restores in the simulator

## Problem

No random seed changed a store, rolled the disks back or restored a cluster. Each defect of those procedures had been found by a scripted test, so none was tested together with crashes, partitions or wrong clocks.

## Options

| Option | Result |
|---|---|
| New faults in `FaultInjector` | Not built. A rollback voids what the clients have seen, so one client history cannot span it, and new draws would shift every regression seed. |
| Procedures after the final audit of a run, each with new traffic and faults | Chosen. The earlier part of a seed is unchanged. A history that continues a rollback or a restore keeps the earlier submissions, without their results. |

## The design before manifests

Seeds 0 to 999 had 255 restores, 64 rollbacks, 60 store changes, 38 returns to an abandoned store and 21 to an earlier one. Six failed.

| Failure | Seeds |
|---|---|
| A node wrote to an abandoned store. The one that was traced had wrong sequencer clocks, a known issue then. | 4 |
| The restore met a damaged segment. The check then copied the store with its injected damage, so these need not be defects; it now copies the undamaged objects. | 2 |

## What the seeds found in the new design

| Defect | Seeds | Fix |
|---|---|---|
| No restored cluster started: the leader announced roots only after two zones had reported, and the replicas needed a root to load their state | 13 of 80 | Until it hears a root, a replica reads the initial manifest |
| A verifier logged a conflict for a proposal of an earlier branch | 5 of 80; one was traced | That is no verdict |
| It did the same for a snapshot whose object was missing for a while | 1 of 400 | The same |

## Mutations

Each row removes one part of the invariant, and runs seeds 0 to 249, a quarter of those in `SimulationTest`. A run stops at its first violation.

| Mutation | Failing seeds | Broken promise |
|---|---|---|
| The publisher accepts any head (`StorePoll.isInLineage`) | 7 | An abandoned store is unchanged |
| A replica writes to a store that lacks the committed manifest (`LedgerRoots.verifyStore`) | 5 | The same |
| `ObjectReader`, and the `Reconciler`'s check of its target, compare no hash | 22 | The archive holds the whole history (12), a healed cluster answers reads (9), replicas agree on a root (1) |

Mutations of the leader's admission check and of the fence [fail too](simulated-divergence.md#mutations-of-all-four-invariants). The random procedures include no layout change, and no restore of a cluster whose own copy is pending.
